package ingest

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media/remux"
)

func TestCuesAreCutAtTheSlotsBoundaries(t *testing.T) {
	// The map puts the file's time 0 at 10 s of the video.
	const header = "\uFEFFWEBVTT\r\nX-TIMESTAMP-MAP=MPEGTS:900000,LOCAL:00:00:00.000\r\n\r\n"
	const spanning = "00:01.000 --> 00:03.000\r\nspanning\r\n\r\n"
	var queue textQueue
	var segments []string
	for index, upload := range []string{
		spanning + "00:04.500 --> 00:05.000\r\nearly\r\n", spanning, "", "00:05.200 --> 00:05.900\r\nlate\r\n", "",
	} {
		start := 10*time.Second + time.Duration(index)*2*time.Second
		queue.addText(time.Time{}, remux.ParseWebVTT([]byte(header+upload), start), nil)
		segment, _ := queue.encodeCues(queue.takeCues(&slot{start: start, duration: 2 * time.Second}))
		var words []string
		for _, cue := range remux.ParseWebVTT(segment, start).Cues {
			words = append(words, strings.Fields(cue.Payload)[3])
		}
		if segments = append(segments, strings.Join(words, " ")); !strings.HasPrefix(string(segment), "WEBVTT\nX-TIMESTAMP-MAP") {
			t.Errorf("segment %d is %q, expected the encoder's header", index, segment)
		}
	}
	if expected := []string{"spanning", "spanning", "early", "late", ""}; !slices.Equal(segments, expected) {
		t.Errorf("the segments have the cues %q, expected %q", segments, expected)
	}
}
