package edge

import (
	"bytes"
	"io"
	"log/slog"
	"net/netip"
	"strconv"
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/edge/audience"
	"github.com/bolero-sports/spillway/internal/node/telemetry"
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
	if _, droppedCount := logRecords(config.SessionLogSettings{Sample: 1}, make([]audience.Record, sessionLogQueueLength+5)...); droppedCount != 5 {
		t.Errorf("%d records were dropped, expected 5", droppedCount)
	}
}

func TestSessionLogCountsRecordsThatTheOutputRefuses(t *testing.T) {
	_, output := io.Pipe()
	output.Close()
	log := newSessionLog(telemetry.NewLogger(output, slog.LevelInfo), func() *config.SessionLogSettings { return &config.SessionLogSettings{Sample: 1} })
	log.addRecord(&audience.Record{})
	log.flushRecords()
	if droppedCount := log.droppedCount.Load(); droppedCount != 1 {
		t.Errorf("%d records were dropped, expected 1", droppedCount)
	}
}
