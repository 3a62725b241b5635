package check_test

import (
	"testing"

	"github.com/bolero-sports/spillway/test/campaign/check"
	"github.com/bolero-sports/spillway/test/campaign/record"
)

func TestSubtitles(t *testing.T) {
	deliverSubtitles := func(language, digest string) func(*record.Record) {
		return func(run *record.Record) {
			run.Uploads[3].Tracks = []record.Track{{Language: "fr", Rendition: record.Rendition{Length: 1, Digest: "cues"}}}
			run.Sessions[0].Subtitles, run.Sessions[0].Events[3].SubtitleDigest = language, digest
		}
	}
	runRecordCases(t, []recordCase{
		{"selected", deliverSubtitles("fr", "cues"), nil},
		{"missing", deliverSubtitles("fr", ""), []string{check.Integrity}},
		{"not selected", deliverSubtitles("", "cues"), []string{check.Integrity}},
	})
}
