package localhls

import (
	"fmt"
	"testing"
)

func TestTagsOfEntriesThatNoPlaylistHasListedMoveToTheNext(t *testing.T) {
	for _, unlistsEntries := range []bool{false, true} {
		window := NewWindow(LiveListedCount)
		window.AddSegment(Segment{Sequence: 1}).Tags = "#CUE:1\n"
		window.BuildPlaylist(MediaPlaylistName)
		var expected, actual string
		for sequence := uint64(2); sequence <= 10; sequence++ {
			if unlistsEntries && sequence == 10 {
				window.UnlistEntries()
			}
			tag := fmt.Sprintf("#CUE:%d\n", sequence)
			segment := Segment{Sequence: sequence}
			segment.Tags = tag
			window.AddSegment(segment)
			expected += tag
		}
		for _, item := range window.BuildPlaylist(MediaPlaylistName).Items {
			actual += item.Tags
		}
		if actual != expected {
			t.Errorf("unlistsEntries %t: got the tags %q, expected %q", unlistsEntries, actual, expected)
		}
	}
}
