package edge

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidwall/gjson"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/edge/audience"
	"github.com/bolero-sports/spillway/internal/node/telemetry"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func logRecords(settings config.SessionLogSettings, records ...audience.Record) (output string, droppedCount uint64) {
	var buffer bytes.Buffer
	log := newSessionLog(telemetry.NewLogger(&buffer, slog.LevelInfo), func() *config.SessionLogSettings { return &settings })
	for _, record := range records {
		log.addRecord(&record)
	}
	log.flushRecords()
	return buffer.String(), log.droppedCount.Load()
}

func TestSessionLogTruncatesAddressesAndKeepsSubjectsAsText(t *testing.T) {
	output, _ := logRecords(config.NewDefault().Edge.SessionLog,
		audience.Record{Subject: "fan\n\"7", Address: netip.MustParseAddr("192.0.2.77")},
		audience.Record{Subject: "token:8", Address: netip.MustParseAddr("2001:db8:1:2::77")})
	for _, expected := range []string{`"subject":"token:8"`, `"subject":"fan\n\"7"`, `"network":"192.0.2.0/24"`, `"network":"2001:db8:1::/48"`} {
		if !strings.Contains(output, expected) {
			t.Errorf("the log lacks %s:\n%s", expected, output)
		}
	}
}

func TestSessionLogSamplesAllOrNoneOfTheSessionsOfATokenWithoutSubject(t *testing.T) {
	loggedCount := 0
	for index := range 200 {
		records := slices.Repeat([]audience.Record{{Subject: "token:" + strconv.Itoa(index)}}, 2)
		records[1].ID[0] = 0xff
		output, _ := logRecords(config.SessionLogSettings{Sample: 0.5}, records...)
		if lineCount := strings.Count(output, "\n"); lineCount == 1 {
			t.Fatalf("1 of the 2 sessions of %s was logged", records[0].Subject)
		} else if lineCount > 0 {
			loggedCount++
		}
	}
	if loggedCount < 70 || loggedCount > 130 {
		t.Errorf("%d of 200 subjects were logged, expected about 100", loggedCount)
	}
}

func TestSessionLogSamplesAllOrNoneOfASubjectsSessions(t *testing.T) {
	var records []audience.Record
	for index := range 3000 {
		records = append(records, audience.Record{Subject: "fan-" + strconv.Itoa(index/3)})
	}
	output, _ := logRecords(config.SessionLogSettings{Sample: 0.1}, records...)
	if lineCount := strings.Count(output, "\n"); lineCount < 210 || lineCount > 390 {
		t.Errorf("%d of 3000 sessions were logged, expected about 300", lineCount)
	}
	for _, record := range records {
		if count := strings.Count(output, strconv.Quote(record.Subject)); count%3 != 0 {
			t.Fatalf("%d of the 3 sessions of %s were logged", count, record.Subject)
		}
	}
}

func TestSessionLogCountsWhatItDrops(t *testing.T) {
	output, droppedCount := logRecords(config.SessionLogSettings{Sample: 1}, slices.Repeat([]audience.Record{{EndReason: "closed", NewBytes: 7}}, sessionLogQueueLength+5)...)
	if droppedCount != 5 || !strings.HasSuffix(output, `"record_count":5,"byte_count":35}`+"\n") {
		t.Errorf("%d records were dropped and the log ends with %s, expected 5 and a report of their 35 bytes", droppedCount, output[len(output)-200:])
	}
}

func TestSessionLogCountsRecordsThatTheOutputRefuses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, output := io.Pipe()
		output.Close()
		log := newSessionLog(telemetry.NewLogger(output, slog.LevelInfo), func() *config.SessionLogSettings { return &config.SessionLogSettings{Sample: 1} })
		log.addRecord(&audience.Record{})
		log.flushRecords()
		if droppedCount := log.droppedCount.Load(); droppedCount != 1 {
			t.Errorf("%d records were dropped, expected 1", droppedCount)
		}
	})
}

// recoveringOutput refuses each write before recoveryTime.
type recoveringOutput struct {
	buffer       bytes.Buffer
	recoveryTime time.Time
}

func (o *recoveringOutput) Write(line []byte) (int, error) {
	if time.Now().Before(o.recoveryTime) {
		return 0, io.ErrShortWrite
	}
	return o.buffer.Write(line)
}

func TestSessionLogHasEachByteOnceAfterAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sessionCount, intervalCount = maxQueuedProgressCount / 8, 14
		output := &recoveringOutput{recoveryTime: time.Now().Add(12 * time.Minute)}
		log := newSessionLog(telemetry.NewLogger(output, slog.LevelError), func() *config.SessionLogSettings { return &config.SessionLogSettings{Sample: 1} })
		go log.writeRecords(t.Context())
		collector := audience.Collector{HandleRecord: log.addRecord}
		collector.RecordInterval.Store(int64(time.Minute))
		sessions := make([]*audience.Session, sessionCount)
		for index := range sessions {
			sessions[index] = collector.OpenSession(0, &auth.Ticket{}, wire.PlayerNative)
		}
		for now := 30 * time.Second; now <= intervalCount*time.Minute; now += 30 * time.Second {
			time.Sleep(30 * time.Second)
			for _, session := range sessions {
				if session.SentBytes.Add(500); now < intervalCount*time.Minute {
					session.RecordProgress(now)
				} else {
					session.Close(now, "closed")
				}
			}
		}
		synctest.Wait()
		totals, sequences := map[string]int64{}, map[string]int64{}
		for line := range strings.Lines(output.buffer.String()) {
			fields := gjson.GetMany(line, "record_id", "sequence", "interval_bytes_sent", "bytes_sent")
			id := fields[0].Str
			totals[id], sequences[id] = totals[id]+fields[2].Int(), sequences[id]+1
			if fields[1].Int() != sequences[id] || fields[3].Int() != totals[id] {
				t.Fatalf("got %s, expected sequence %d and a total of %d bytes", line, sequences[id], totals[id])
			}
		}
		for id, total := range totals {
			if total != 1000*intervalCount || sequences[id] < 8 || sequences[id] >= intervalCount {
				t.Fatalf("a session has %d bytes in %d records, expected %d in records of which the outage has merged some", total, sequences[id], 1000*intervalCount)
			}
		}
		if len(totals) != sessionCount || log.droppedCount.Load() != 0 {
			t.Errorf("got %d sessions and %d dropped records, expected %d and 0", len(totals), log.droppedCount.Load(), sessionCount)
		}
	})
}

// A crash is the absence of any further call. See journal/bug-crash-loses-billed-bytes.md.
func TestRecordsHaveTheBytesOfASessionUpToACrash(t *testing.T) {
	var recordedBytes int64
	collector := audience.Collector{HandleRecord: func(record *audience.Record) bool {
		recordedBytes = record.SentBytes
		return true
	}}
	collector.RecordInterval.Store(int64(time.Minute))
	session := collector.OpenSession(0, &auth.Ticket{}, wire.PlayerNative)
	var maxMissingBytes int64
	for now := time.Second; now <= 5*time.Minute; now += time.Second {
		sentBytes := session.SentBytes.Add(1000)
		session.RecordProgress(now)
		maxMissingBytes = max(maxMissingBytes, sentBytes-recordedBytes)
	}
	if maxMissingBytes > 60_000 {
		t.Errorf("a crash can lose %d bytes, expected at most one interval's 60000", maxMissingBytes)
	}
	testutil.ExpectFailure(t, "crash-loses-billed-bytes", "can lose", func() error {
		if maxMissingBytes > 1000 {
			return fmt.Errorf("a crash can lose %d bytes of a session with 1000 a second", maxMissingBytes)
		}
		return nil
	})
}
