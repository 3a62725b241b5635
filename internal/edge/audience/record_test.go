package audience

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
)

func TestUnadmittedResponseHasOneRecordInEachInterval(t *testing.T) {
	var records []string
	ids, isLogFull := map[[16]byte]bool{}, false
	collector := &Collector{HandleRecord: func(record *Record) bool {
		if !isLogFull {
			records, ids[record.ID] = append(records, fmt.Sprintf("%d: %d %d %s", record.Sequence, record.SentBytes, record.NewBytes, record.EndReason)), true
		}
		return !isLogFull
	}}
	collector.RecordInterval.Store(int64(10 * time.Second))
	collector.OpenUnadmittedResponse(0, &auth.Ticket{}).RecordBytes(time.Minute, 0, true)
	response, pendingLength := collector.OpenUnadmittedResponse(0, &auth.Ticket{}), int64(0)
	for second := range 36 {
		isLogFull = second == 20
		if pendingLength += 100; response.RecordBytes(time.Duration(second)*time.Second, pendingLength, second == 35) {
			pendingLength = 0
		}
	}
	if expected := []string{"1: 1100 1100 ", "2: 3100 2000 ", "3: 3600 500 not_admitted"}; !slices.Equal(records, expected) || len(ids) != 1 {
		t.Errorf("got the records %q with %d IDs, expected %q with one", records, len(ids), expected)
	}
}
