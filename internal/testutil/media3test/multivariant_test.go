package media3test

import (
	"strings"
	"testing"
)

const validPlaylist = `#EXTM3U
#EXT-X-CONTENT-STEERING:SERVER-URI="steering.json",PATHWAY-ID="a"
#EXT-X-MEDIA:TYPE=CLOSED-CAPTIONS,GROUP-ID="cc",NAME="Captions",INSTREAM-ID="CC1"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio-a",NAME="English",URI="/a/audio.m3u8"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio-b",NAME="English",URI="/b/audio.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=100,AUDIO="audio-a",PATHWAY-ID="a"
/a/0.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=100,AUDIO="audio-b",PATHWAY-ID="b"
/b/0.m3u8
`

func TestEachRuleRejectsItsViolation(t *testing.T) {
	if err := CheckMultivariant(validPlaylist); err != nil {
		t.Fatal(err)
	}
	for expected, replacement := range map[string][2]string{
		"two variants have the URL": {"/b/0.m3u8", "https://join.test/a/0.m3u8"},
		"no URI follows":            {"/b/0.m3u8", ""},
		"belongs to two pathways":   {`AUDIO="audio-b"`, `AUDIO="audio-a"`},
		"has the pathways":          {`"audio-b",NAME="English"`, `"audio-b",NAME="Spanish"`},
		"two URLs on pathway a":     {`PATHWAY-ID="b"`, `PATHWAY-ID="a"`},
		"initial pathway c":         {`json",PATHWAY-ID="a"`, `json",PATHWAY-ID="c"`},
		"NAME is missing":           {`"Captions"`, `""`},
		"INSTREAM-ID is missing":    {`,INSTREAM-ID="CC1"`, ""},
		"BANDWIDTH must match":      {"BANDWIDTH=100", "BANDWIDTH=3000000000"},
		"at most one":               {"#EXTM3U\n", "#EXTM3U\n#EXT-X-CONTENT-STEERING:SERVER-URI=\"other.json\"\n"},
	} {
		if err := CheckMultivariant(strings.Replace(validPlaylist, replacement[0], replacement[1], 1)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("with %q for %q: error %v, expected %q", replacement[1], replacement[0], err, expected)
		}
	}
}
