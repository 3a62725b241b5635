package ingest

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/media"
)

func TestLadderKeepsSixteenVariantsWithAllTheirAudioGroups(t *testing.T) {
	text, codecs := "#EXTM3U\n", map[string]string{"atmos": "ec-3", "stereo": "mp4a.40.2", "dolby": "ac-3", "a,b": "opus"}
	for _, group := range []string{"atmos", "stereo", "dolby", "stereo", "a,b"} {
		if !strings.Contains(text, group+".m3u8") {
			text += fmt.Sprintf("#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=%q,NAME=\"en\",URI=\"%[1]s.m3u8\"\n", group)
		}
		for index := range media.MaxRenditionCount {
			text += fmt.Sprintf("#EXT-X-STREAM-INF:BANDWIDTH=%d,CODECS=\"%s,%s\",AUDIO=%q,VIDEO-RANGE=SDR\n%d.m3u8\n",
				100_000*(1+index)+len(group), []string{"hvc1.1.6.L93", "avc1.640028"}[index%2], codecs[group], group, index)
		}
	}
	for name, body := range map[string]string{"clean": text, "CRLF": strings.ReplaceAll(text, "\n", "\r\n")} {
		parsed, omissions := parseLadder("final", upload{path: "master.m3u8", body: []byte(body)})
		if len(parsed.Variants) != media.MaxRenditionCount || len(parsed.Alternates) != 3 || parsed.Alternates[0].Codecs != "ec-3" || parsed.Alternates[2].Codecs != "ac-3" {
			t.Fatalf("%s: unexpected ladder %+v", name, parsed)
		}
		for index, listed := range parsed.Variants {
			if !slices.Equal(listed.listAudioGroups(), []string{"stereo", "atmos", "dolby"}) || listed.Bitrate != int64(100_000*(1+index)+len("stereo")) || !strings.HasPrefix(listed.Attributes, "VIDEO-RANGE=SDR,") {
				t.Errorf("%s: variant %d is %+v, expected the bitrate of the AAC group, and that group first", name, index, listed)
			}
		}
		if len(omissions) == 0 || slices.ContainsFunc(omissions, func(omission string) bool { return !strings.Contains(omission, `"a,b"`) }) {
			t.Errorf("%s: the omissions are %q, expected only the group with a comma", name, omissions)
		}
	}
}
