package pull

import (
	"net/url"
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestRenumberedSegmentsKeepTheirIVsAndDates(t *testing.T) {
	const key = `#EXT-X-KEY:METHOD=AES-128,URI="https://keys.test/1"`
	lines := strings.Fields("#EXTM3U #EXT-X-MEDIA-SEQUENCE:254 " + key + " #EXT-X-PROGRAM-DATE-TIME:2030-01-01T00:00:00.000+0000 #EXTINF:2, a.ts #EXTINF:2, b.ts #EXTINF:2, c.ts")
	playlist := testutil.RequireValue(parseMediaPlaylist(resource{address: testutil.RequireValue(url.Parse("http://origin.test/"))}, lines))
	expected := "#EXTM3U #EXT-X-MEDIA-SEQUENCE:0 " + key + " #EXT-X-PROGRAM-DATE-TIME:2030-01-01T00:00:02Z " +
		"#EXTINF:2, " + key + ",IV=0x000000000000000000000000000000FF run1/0.ts #EXTINF:2, " + key + ",IV=0x00000000000000000000000000000100 run1/1.ts "
	if actual := strings.ReplaceAll(string(localNames{Generation: 1}.renderPlaylist(playlist, 2, 1)), "\n", " "); actual != expected {
		t.Errorf("got the playlist\n%s\nexpected\n%s", actual, expected)
	}
}
