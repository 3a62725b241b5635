package hlsformat

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestTargetDurationNeverChanges(t *testing.T) {
	testutil.ExpectFailure(t, "target-duration-changes", func() error {
		entries := listEntriesWithAudio()
		entries[2].Duration = 4 * time.Second
		if !strings.Contains(string((&MediaPlaylist{Entries: entries}).Render()), "TARGETDURATION:2\n") {
			return errors.New("a long segment has changed EXT-X-TARGETDURATION")
		}
		return nil
	})
}

func TestAudioPlaylistOfAScriptPlayerDoesNotEndWithAGap(t *testing.T) {
	testutil.ExpectFailure(t, "shaka-fails-at-audio-gap", func() error {
		entries := listEntriesWithAudio()
		playlist := MediaPlaylist{Entries: entries, Stream: Stream{TrackID: FormatTrackID(&entries[0].Tracks[0])}, Kind: LivePlaylist, DefersFirstGap: true}
		entries[1].Tracks, entries[2].Tracks = nil, nil
		if text := playlist.Render(); strings.Contains(string(text), "#EXT-X-GAP") {
			return errors.New("the audio playlist ends with a gap, at which Shaka Player reports error 1011")
		}
		return nil
	})
}
