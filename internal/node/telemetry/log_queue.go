package telemetry

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"sync"
	"time"
)

const (
	// maxQueuedBytes holds the records of all sessions of a large edge that end at once.
	maxQueuedBytes = 16 << 20
	// flushTimeout bounds the time for which a blocked log delays the exit of a process.
	flushTimeout  = 3 * time.Second
	retryInterval = 250 * time.Millisecond
)

var errLogQueueFull = errors.New("the log queue is full")

// LogQueue is an io.Writer that never blocks, so a caller may log while it holds a lock. Each Write is one line.
// Lines beyond maxQueuedBytes are dropped, and a later line states their count.
type LogQueue struct {
	output io.Writer

	mutex sync.Mutex
	lines [][]byte
	// queuedBytes includes the lines that writeLines has taken and not yet written.
	queuedBytes  int
	droppedCount int
	// drained is nil unless writeLines runs, which closes it.
	drained chan struct{}
}

// NewLogQueue returns a queue in front of output. Call Flush before the process exits.
func NewLogQueue(output io.Writer) *LogQueue { return &LogQueue{output: output} }

// Write queues line, or returns an error if it has dropped it.
func (q *LogQueue) Write(line []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.writeLines()
	}
	if q.queuedBytes+len(line) > maxQueuedBytes {
		q.droppedCount++
		return 0, errLogQueueFull
	}
	q.lines = append(q.lines, bytes.Clone(line))
	q.queuedBytes += len(line)
	return len(line), nil
}

// Flush waits until the queue is empty, for at most flushTimeout.
func (q *LogQueue) Flush() {
	ctx, cancel := context.WithTimeout(context.Background(), flushTimeout)
	defer cancel()
	q.WaitUntilEmpty(ctx)
}

// WaitUntilEmpty returns when all lines are written, or ctx is done.
func (q *LogQueue) WaitUntilEmpty(ctx context.Context) {
	q.mutex.Lock()
	drained := q.drained
	q.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-ctx.Done():
		}
	}
}

// writeLines writes until the queue is empty. Each line has its own Write, because several processes may share the output.
func (q *LogQueue) writeLines() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.lines) > 0 || q.droppedCount > 0 {
		lines, byteCount, droppedCount := q.lines, q.queuedBytes, q.droppedCount
		q.lines, q.droppedCount = nil, 0
		q.mutex.Unlock()
		for _, line := range lines {
			q.writeLine(line)
		}
		if droppedCount > 0 {
			NewLogger(q.output, slog.LevelWarn).Warn("dropped log lines, because their reader is too slow", "line_count", droppedCount)
		}
		q.mutex.Lock()
		q.queuedBytes -= byteCount
	}
	close(q.drained)
	q.drained = nil
}

// writeLine waits for a full disk or a restarting reader as for a slow one, so that no line is lost without being counted.
func (q *LogQueue) writeLine(line []byte) {
	for {
		length, err := q.output.Write(line)
		if err == nil {
			return
		}
		line = line[length:]
		time.Sleep(retryInterval)
	}
}
