package telemetry

import (
	"bytes"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// blockedOutput blocks each Write until unblocked is closed.
type blockedOutput struct {
	buffer    bytes.Buffer
	unblocked chan struct{}
}

func (o *blockedOutput) Write(line []byte) (int, error) {
	<-o.unblocked
	return o.buffer.Write(line)
}

func TestLogQueueDropsAndCountsLinesInsteadOfBlocking(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineLength, excessCount = 1024, 7
		output := &blockedOutput{unblocked: make(chan struct{})}
		queue := NewLogQueue(output)
		var expected strings.Builder
		for index := range maxQueuedBytes/lineLength + excessCount {
			line := fmt.Appendf(nil, "%*d\n", lineLength-1, index)
			if _, err := queue.Write(line); err == nil {
				expected.Write(line)
			}
		}
		startTime := time.Now()
		if queue.Flush(); time.Since(startTime) != flushTimeout {
			t.Errorf("Flush of a blocked output took %v, expected %v", time.Since(startTime), flushTimeout)
		}

		close(output.unblocked)
		queue.Flush()
		fmt.Fprintln(queue, "later line")
		queue.Flush()
		rest, hasLines := strings.CutPrefix(output.buffer.String(), expected.String())
		if !hasLines || expected.Len() != maxQueuedBytes {
			t.Fatalf("the queue accepted %d bytes, expected %d; the output has them in order: %t", expected.Len(), maxQueuedBytes, hasLines)
		}
		if !strings.HasSuffix(rest, fmt.Sprintf("\"line_count\":%d}\nlater line\n", excessCount)) {
			t.Errorf("the output ends with %q, expected the count of %d dropped lines and the later line", rest, excessCount)
		}
	})
}

// fullDisk accepts freeLength bytes in each write, and fails if there are more.
type fullDisk struct {
	buffer     bytes.Buffer
	freeLength int
}

func (d *fullDisk) Write(data []byte) (int, error) {
	length, _ := d.buffer.Write(data[:min(len(data), d.freeLength)])
	if length < len(data) {
		return length, syscall.ENOSPC
	}
	return length, nil
}

func TestLogQueueContinuesAFailedWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		output := &fullDisk{freeLength: 4}
		queue := NewLogQueue(output)
		fmt.Fprintln(queue, "first line")
		fmt.Fprintln(queue, "second line")
		if queue.Flush(); output.buffer.String() != "first line\nsecond line\n" {
			t.Errorf("got %q, expected each line once", output.buffer.String())
		}
	})
}
