package origin

import (
	"context"
	"fmt"
	"time"

	"github.com/bolero-sports/spillway/internal/origin/replica"
)

// maxQueuedRecordCount is reached only if the disk hangs for seconds under load.
const maxQueuedRecordCount = 4096

// logQueue holds the records that are not yet synced.
type logQueue struct {
	records    []*replica.Record
	writeError error
	wakeup     chan struct{}
}

func newLogQueue() logQueue { return logQueue{wakeup: make(chan struct{}, 1)} }

func (q *logQueue) checkWritable() error {
	if q.writeError == nil && len(q.records) >= maxQueuedRecordCount {
		return fmt.Errorf("%d log records are waiting for the disk", len(q.records))
	}
	return q.writeError
}

// WriteRecord implements replica.Host.
func (s *server) WriteRecord(record *replica.Record) {
	s.logQueue.records = append(s.logQueue.records, record)
	select {
	case s.logQueue.wakeup <- struct{}{}:
	default:
	}
}

// writeLog syncs all queued records at once, so that concurrent uploads share a sync.
func (s *server) writeLog(ctx context.Context) {
	var retry <-chan time.Time
	for {
		select {
		case <-s.logQueue.wakeup:
		case <-retry:
		case <-ctx.Done():
			return
		}
		var records []*replica.Record
		s.updateReplica(func() { records = s.logQueue.records })
		if len(records) == 0 {
			continue
		}
		err := s.storage.Log.WriteRecords(records)
		if err != nil {
			retry = time.After(maintenanceInterval)
		}
		s.updateReplica(func() { s.finishLogWrite(len(records), err) })
	}
}

func (s *server) finishLogWrite(recordCount int, err error) {
	if err != nil && s.logQueue.writeError == nil {
		s.env.Logger.Error("log write failed; the replica pauses until it succeeds", "error", err)
	}
	s.logQueue.writeError = err
	if err == nil {
		clear(s.logQueue.records[:recordCount])
		s.logQueue.records = s.logQueue.records[recordCount:]
		s.replica.HandleRecordsSynced(recordCount)
	}
}
