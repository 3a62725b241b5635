package hlsformat

import (
	"regexp"
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
)

func TestChromiumGetsADiscontinuityAfterAGapInMPEGTS(t *testing.T) {
	withTag, withoutTag := "7. GAP 8. "+strings.Repeat("DISCONTINUITY ", 11)+"9.", "7. GAP 8. 9."
	for name, test := range map[string]struct {
		changePlaylist func(playlist *MediaPlaylist, gap *media.Entry)
		expected       string
	}{
		"gap in video and audio": {func(*MediaPlaylist, *media.Entry) {}, withTag},
		"audio gap in the next entry": {func(playlist *MediaPlaylist, gap *media.Entry) {
			gap.Tracks[0].IsDeferred, playlist.Entries[2].Tracks[0].Files = true, []media.File{{}, {Length: 6}}
		}, withTag},
		"multiplexed audio": {func(playlist *MediaPlaylist, gap *media.Entry) { gap.Tracks, playlist.Entries[2].Tracks = nil, nil }, withTag},
		"late files": {func(_ *MediaPlaylist, gap *media.Entry) {
			gap.Renditions[0], gap.Tracks[0].Rendition = media.Rendition{Length: 1, Late: true}, media.Rendition{Length: 1, Late: true}
		}, withTag},
		"discontinuity of the encoder": {func(playlist *MediaPlaylist, _ *media.Entry) { playlist.Entries[2].Discontinuity = 1 }, "7. GAP 8. DISCONTINUITY 9."},
		"gap in video alone":           {func(_ *MediaPlaylist, gap *media.Entry) { gap.Tracks[0].Length = 1 }, withoutTag},
		"audio in other entries":       {func(_ *MediaPlaylist, gap *media.Entry) { gap.Tracks[0].IsDeferred = true }, withoutTag},
		"fMP4":                         {func(playlist *MediaPlaylist, _ *media.Entry) { playlist.Entries[2].Container = media.ContainerFMP4 }, withoutTag},
		"another player":               {func(playlist *MediaPlaylist, _ *media.Entry) { playlist.Profile = ProfilePlain }, withoutTag},
		"audio playlist": {func(playlist *MediaPlaylist, gap *media.Entry) {
			playlist.Track.TrackID = presentation.FormatTrackID(&gap.Tracks[0])
		}, withoutTag},
		"substitute for the gap": {func(playlist *MediaPlaylist, gap *media.Entry) {
			gap.Renditions, playlist.Track.RenditionIndex, playlist.Substitutes = []media.Rendition{{Length: 1}, {}}, 1, []uint8{1, 0, 1}
		}, "7. 8. 9."},
	} {
		playlist := MediaPlaylist{Presentation: presentation.New(listEntriesWithAudio()), Kind: LivePlaylist, Options: Options{Profile: ProfileChromium}}
		for _, entry := range playlist.Entries {
			entry.Container, entry.Renditions[0].InitLength = media.ContainerMPEGTS, 0
			entry.Tracks[0].Kind, entry.Tracks[0].InitLength = media.TrackAudio, 0
		}
		gap := playlist.Entries[1]
		gap.Renditions[0].Length, gap.Tracks[0].Length = 0, 0
		test.changePlaylist(&playlist, gap)
		words := regexp.MustCompile(`(?m)GAP|DISCONTINUITY$|\b[7-9]\.\b`).FindAllString(string(playlist.Render()), -1)
		if listing := strings.Join(words, " "); listing != test.expected {
			t.Errorf("%s: got %q, expected %q", name, listing, test.expected)
		}
	}
}

func TestChromiumSeesANewDiscontinuityNumberWhenAnEarlierGapLeaves(t *testing.T) {
	countDiscontinuities := func(recent []*media.Entry) int {
		return strings.Count(string((&MediaPlaylist{Presentation: presentation.SelectLive(recent), Kind: LivePlaylist, Options: Options{Profile: ProfileChromium}}).Render()), "#EXT-X-DISCONTINUITY\n")
	}
	withRestart := listEntriesWithGaps(2)
	withRestart[8].Discontinuity, withRestart[9].Discontinuity = 1, 1
	for name, entries := range map[string][]*media.Entry{"second gap": listEntriesWithGaps(2, 8), "restart": withRestart} {
		if count := countDiscontinuities(entries); count == countDiscontinuities(entries[:8]) {
			t.Errorf("%s: the playlists before and after it both have %d discontinuities", name, count)
		}
	}
}
