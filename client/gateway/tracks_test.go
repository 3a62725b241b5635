package gateway

import (
	"net/http"
	"testing"

	"github.com/bolero-sports/spillway/client"
)

func newSegmentWithAudio(sequence uint64, container client.Container, name string, isMultiplexed bool) client.Segment {
	segment := newSegment(sequence)
	if segment.Container = container; container == client.ContainerFMP4 {
		segment.InitLength = 1
	}
	segment.Tracks = []client.Track{{
		Kind: client.TrackAudio, Name: name, IsSelected: true, IsMultiplexed: isMultiplexed,
		Container: client.ContainerMPEGTS, Data: []byte("audio"), Files: []client.File{{Length: 5, Duration: segment.Duration}},
	}}
	return segment
}

func TestAudioThatIsNotMultiplexedKeepsOnePlaylistUnderAnyName(t *testing.T) {
	f := startFixture(t, client.Options{}, []any{newSegmentWithAudio(1, client.ContainerFMP4, "", false), newSegmentWithAudio(2, client.ContainerFMP4, "high", false)})
	f.expectFile("index.m3u8", http.StatusOK, `URI="0/audio-00000000.m3u8"`)
	f.expectFile("0/audio-00000000.m3u8?_HLS_msn=1", http.StatusOK, "audio-00000000-2-0.ts")
}

func TestChangeOfFormatEndsThePlaybackWithItsReason(t *testing.T) {
	for reason, script := range map[string][]any{
		"no longer fMP4":           {newSegmentWithAudio(1, client.ContainerFMP4, "", true), newSegment(2)},
		"no longer has a playlist": {newSegmentWithAudio(1, client.ContainerMPEGTS, "", true), newSegment(2)},
		"now needs a playlist":     {newSegment(1), newSegmentWithAudio(2, client.ContainerMPEGTS, "", false)},
	} {
		t.Run(reason, func(t *testing.T) {
			f := startFixture(t, client.Options{}, script[:1])
			f.expectFile("index.m3u8", http.StatusOK, "")
			(<-f.streams).events <- script[1]
			f.expectFile("0/media.m3u8?_HLS_msn=1", http.StatusGone, reason)
		})
	}
}

func TestMultivariantPlaylistHasCaptionsAndVideoRange(t *testing.T) {
	segment := newSegment(1)
	segment.Attributes, segment.Tracks = `SUBTITLES="s",CLOSED-CAPTIONS="cc",VIDEO-RANGE=PQ`, []client.Track{{Kind: client.TrackCaptions, Language: "es", IsEmbedded: true, Attributes: `INSTREAM-ID="CC3"`}}
	f := startFixture(t, client.Options{}, []any{segment})
	f.expectFile("index.m3u8?subtitles=es", http.StatusOK, `DEFAULT=YES,INSTREAM-ID="CC3"
#EXT-X-STREAM-INF:BANDWIDTH=1000000,CLOSED-CAPTIONS="captions",VIDEO-RANGE=PQ`)
}

func TestAudioOfARemainderPrecedesTheSplice(t *testing.T) {
	for container, expected := range map[client.Container][2]string{
		client.ContainerMPEGTS: {"0/audio-00000000.m3u8", "audio-00000000-2-0.ts"}, client.ContainerFMP4: {"0/media.m3u8", "2.m4s"},
	} {
		t.Run(string(container), func(t *testing.T) {
			skip := client.Skip{First: 2, Last: 2, Reason: client.SkipGap, Remainder: new(newSegmentWithAudio(2, container, "", true))}
			f := startFixture(t, client.Options{}, []any{newSegmentWithAudio(1, container, "", true), skip, newSegmentWithAudio(3, container, "", true)})
			f.expectFile("index.m3u8", http.StatusOK, "")
			f.expectFile(expected[0]+"?_HLS_msn=2", http.StatusOK, expected[1]+"\n#EXT-X-SPILLWAY-SKIP:FIRST=2")
		})
	}
}
