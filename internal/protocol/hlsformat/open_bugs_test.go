package hlsformat

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestAudioPlaylistOfAScriptPlayerDoesNotEndWithAGap(t *testing.T) {
	testutil.ExpectFailure(t, "shaka-fails-at-audio-gap", `ends with a gap`, func() error {
		entries := listEntriesWithAudio()
		playlist := MediaPlaylist{Presentation: presentation.New(entries), Track: presentation.Track{TrackID: presentation.FormatTrackID(&entries[0].Tracks[0])}, Kind: LivePlaylist, Options: Options{Profile: ProfileScript}}
		entries[1].Tracks, entries[2].Tracks = nil, nil
		if text := playlist.Render(); strings.Contains(string(text), "#EXT-X-GAP") {
			return errors.New("the audio playlist ends with a gap, at which Shaka Player reports error 1011")
		}
		return nil
	})
}

// listEntriesWithGaps returns MPEG-TS entries from 0 to 9, of which those with gapSequences are gaps.
func listEntriesWithGaps(gapSequences ...uint64) (entries []*media.Entry) {
	for sequence := range uint64(10) {
		entry := &media.Entry{Sequence: sequence, Duration: time.Second, TargetDuration: time.Second, Container: media.ContainerMPEGTS, Renditions: []media.Rendition{{Length: 188}}}
		if slices.Contains(gapSequences, sequence) {
			entry.Renditions[0].Length = 0
		}
		entries = append(entries, entry)
	}
	return entries
}

func TestPlaylistOfChromiumDoesNotBeginWithAGap(t *testing.T) {
	playlist := NewLivePlaylist(listEntriesWithGaps(4), presentation.Track{}, ProfileChromium)
	if firstTags, _, _ := strings.Cut(string(playlist.Render()), "#EXTINF"); strings.Contains(firstTags, "#EXT-X-GAP") || !strings.Contains(firstTags, "MEDIA-SEQUENCE:5\n") {
		t.Errorf("the playlist begins with\n%s\nexpected the segment after the gap", firstTags)
	}
}

func TestMultivariantPlaylistFollowsTheRulesOfHLS(t *testing.T) {
	// The segments have 2 Mbit/s.
	renditions := []media.Rendition{{Bitrate: 1e6, Codecs: "hvc1.1.6.L93", Length: 500_000}}
	entry := &media.Entry{Duration: 2 * time.Second, TargetDuration: 2 * time.Second, Container: media.ContainerMPEGTS, Renditions: renditions}
	playlist := Multivariant{Ticket: "T", Edges: pathwayEdges, Renditions: renditions, Recent: []*media.Entry{entry, entry, entry}}
	playlist.SetPlayer(PlayerScript)
	text := string(playlist.Render())
	testutil.ExpectFailure(t, "bandwidth-is-below-peak", `BANDWIDTH is below`, func() error {
		if strings.Contains(text, ":BANDWIDTH=1250000,") {
			return errors.New("BANDWIDTH is below the peak bitrate")
		}
		return nil
	})
	if count := strings.Count(text, "#EXT-X-CONTENT-STEERING"); count != 1 || !strings.Contains(text, `",PATHWAY-ID="`) {
		t.Errorf("a ladder with only HEVC has %d steering tags, expected one with PATHWAY-ID", count)
	}
	playlist.Renditions = append([]media.Rendition{{Bitrate: 5e5, Codecs: "avc1.64001f", Length: 100_000}}, renditions...)
	testutil.ExpectFailure(t, "steering-tag-is-repeated", `appears twice`, func() error {
		if strings.Count(string(playlist.Render()), "#EXT-X-CONTENT-STEERING") == 2 {
			return errors.New("EXT-X-CONTENT-STEERING appears twice")
		}
		return nil
	})
}

// Shaka Player puts each segment at its date, unless a discontinuity precedes it, and ends at the sum of the durations.
func TestShakaPlayerReachesTheEndOfAnFMP4ReplayWithAnOutage(t *testing.T) {
	entries := listEntriesWithAudio()
	entries[2].ProgramTime = entries[2].ProgramTime.Add(12 * time.Second)
	playlist := MediaPlaylist{Presentation: presentation.New(entries), Kind: ReplayPlaylist, Options: Options{Profile: ProfileScript, HadEndedAtJoin: true}}
	playlist.MarkEnded()
	text := string(playlist.Render())
	testutil.ExpectFailure(t, "shaka-cuts-ended-replay-after-outage", `step by 12s`, func() error {
		if strings.Contains(text, "T00:00:16.000Z\n#EXT-X-CUE-IN\n#EXTINF:2.000,\n8.m4s\n#EXT-X-PROGRAM-DATE-TIME:1970-01-01T00:00:30.000Z") {
			return errors.New("the dates step by 12s without a discontinuity")
		}
		return nil
	})
}

func TestDeltaUpdateOfAScriptPlayerOmitsSkippedDiscontinuities(t *testing.T) {
	entries := listEntriesWithGaps()
	for _, entry := range entries[1:] {
		entry.Discontinuity = 1
	}
	playlist := MediaPlaylist{Presentation: presentation.New(entries), Kind: ReplayPlaylist, Options: Options{Profile: ProfileScript}}
	playlist.OffersDelta, playlist.IsDelta = true, true
	head, _, hasSkip := strings.Cut(string(playlist.Render()), "#EXT-X-SKIP:SKIPPED-SEGMENTS=3\n")
	if !hasSkip {
		t.Fatalf("expected 3 skipped segments in\n%s", head)
	}
	testutil.ExpectFailure(t, "delta-update-keeps-discontinuities", `precedes EXT-X-SKIP`, func() error {
		if strings.Contains(head, "#EXT-X-DISCONTINUITY\n") {
			return errors.New("the discontinuity of a skipped segment precedes EXT-X-SKIP")
		}
		return nil
	})
}

func TestEndedReplayOfAScriptPlayerHasTheSavedAudioDurations(t *testing.T) {
	entries := listEntriesWithAudio()
	// The audio overlaps by 3 ms, as after filler.
	entries[2].ProgramTime = entries[2].ProgramTime.Add(-3 * time.Millisecond)
	playlist := MediaPlaylist{Presentation: presentation.New(entries), Track: presentation.Track{TrackID: presentation.FormatTrackID(&entries[0].Tracks[0])}, Kind: ReplayPlaylist, Options: Options{Profile: ProfileScript}}
	playlist.MarkEnded()
	testutil.ExpectFailure(t, "ended-replay-alters-audio-duration", `2 of 3 files`, func() error {
		if count := strings.Count(string(playlist.Render()), "#EXTINF:2.000,"); count != len(entries) {
			return fmt.Errorf("%d of %d files have their duration of 2 s", count, len(entries))
		}
		return nil
	})
}
