package hls

import (
	"testing"
	"testing/synctest"

	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/media"
)

func TestReplayKeepsItsNumbersWhenLaterEndsExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := feedtest.NewSource()
		appendStream(source, media.ContainerMPEGTS, 1)
		multivariant := startEdgeWithCDN(t, source).getPlacedPlaylist("replay=4s", 0)
		for range 6 {
			appendStream(source, media.ContainerMPEGTS, 1)
		}
		source.ExpireBefore(testChannel, 25)
		// This edge has never listed the six ends.
		edge := startEdgeWithCDN(t, source)
		const expected = "MEDIA-SEQUENCE:19 25.ts 26.ts 27.ts ENDLIST"
		expectListing(t, edge.getText(edge.issueTicket(), findReplayTarget(multivariant)), "OFFSET=-40.006 "+expected)
		expectListing(t, edge.sendPull(findPullPath(multivariant)).Body.String(), expected)
	})
}
