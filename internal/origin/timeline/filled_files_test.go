package timeline

import (
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

func TestFilledAudioKeepsTheTimesOfItsGap(t *testing.T) {
	state, _ := newReservedState(t, CommandVersion)
	entry := newTimedEntry(1, 2)
	file := media.File{Length: entry.Tracks[0].Length, StartOffset: 5 * time.Millisecond, Duration: entry.Duration - 16*time.Millisecond, Keys: "#EXT-X-KEY\n"}
	entry.Tracks[0].Files = []media.File{file}
	applyUpload(state, entry, upload.ChannelStatus{})
	expected := []media.File{{Length: file.Length, Duration: entry.Duration, Keys: file.Keys}}
	if files := state.Channels["match"].Entries[1].Tracks[0].Files; !slices.Equal(files, expected) {
		t.Errorf("the filled track has the files %+v, expected %+v", files, expected)
	}
}
