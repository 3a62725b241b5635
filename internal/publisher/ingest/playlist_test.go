package ingest

import (
	"slices"
	"strings"
	"testing"
)

func TestMediaPlaylistListsUploadPaths(t *testing.T) {
	for name, testCase := range map[string]struct {
		lines    string
		expected [][2]string
	}{
		"-hls_time 0.5":                     {"#EXT-X-TARGETDURATION:0\n#EXTINF:0.5,\n0.ts", [][2]string{{"low/0.ts", ""}}},
		"-hls_start_number_source datetime": {"#EXT-X-MEDIA-SEQUENCE:20270106092251\n#EXTINF:2,\n1.ts\n", [][2]string{{"low/1.ts", ""}}},
		"CRLF and blank lines":              {"\r\n#EXTINF:0,\r\n\r\n../2.ts?a=b\r\n", [][2]string{{"2.ts", ""}}},
		"percent encoding":                  {"#EXTINF:2,\ncup%20final.ts\n", [][2]string{{"low/cup final.ts", ""}}},
		"-strftime with colons": {
			"#EXTINF:2,\ncup-10:20:30.ts\n#EXTINF:2,\ncup_10:20:32.ts?a=b\n",
			[][2]string{{"low/cup-10:20:30.ts", ""}, {"low/cup_10:20:32.ts", ""}},
		},
		"absolute URIs": {
			"#EXTINF:2,\nhttp://host.test/token/T/ingest/final/a/3.ts\n#EXTINF:2,\n/ingest/final/4.ts\n",
			[][2]string{{"a/3.ts", ""}, {"4.ts", ""}},
		},
		"two initialization sections": {
			"#EXT-X-MAP:URI=\"a.mp4\"\n#EXTINF:2,\n5.m4s\n#EXT-X-KEY:METHOD=NONE\n#EXT-X-MAP:URI=\"b.mp4\"\n#EXTINF:2,\n6.m4s\n",
			[][2]string{{"low/5.m4s", "low/a.mp4"}, {"low/6.m4s", "low/b.mp4"}},
		},
	} {
		parsed, err := parseMediaPlaylist(upload{path: "low/index.m3u8", body: []byte("#EXTM3U\n" + testCase.lines)})
		var segments [][2]string
		for _, listed := range parsed.segments {
			segments = append(segments, [2]string{listed.path, listed.initPath})
		}
		if err != nil || !slices.Equal(segments, testCase.expected) {
			t.Errorf("%s: got %v and error %v, expected %v", name, segments, err, testCase.expected)
		}
	}
}

func TestUnusableKeysAndByteRangesAreRefused(t *testing.T) {
	for tag, expected := range map[string]string{
		`#EXT-X-KEY:METHOD=AES-128,URI="key"`:                                       "absolute URI of a key server",
		`#EXT-X-KEY:METHOD=AES-128,URI="http://host.test/token/T/ingest/final/key"`: "absolute URI of a key server",
		`#EXT-X-KEY:METHOD=SAMPLE-AES,URI="data:` + strings.Repeat("a", 9000) + `"`: "at most 8192 bytes",
		`#EXT-X-KEY:METHOD=AES-256,URI="https://keys.test/1"`:                       `must be "AES-128", got "AES-256"`,
		`#EXT-X-KEY:METHOD=aes-128,URI="https://keys.test/1"`:                       `must be "AES-128", got "aes-128"`,
		"#EXT-X-BYTERANGE:188@0":                                                    `segment "0.ts" must be a whole file`,
	} {
		_, err := parseMediaPlaylist(upload{path: "index.m3u8", body: []byte("#EXTM3U\n#EXTINF:2,\n" + tag + "\n0.ts\n")})
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: got error %v, expected %q", tag, err, expected)
		}
	}
}

func TestPlaylistWithCRLineEndingsIsRefused(t *testing.T) {
	_, err := parseMediaPlaylist(upload{path: "index.m3u8", body: []byte("#EXTM3U\r#EXTINF:2,\r0.ts\r")})
	if err == nil || !strings.Contains(err.Error(), "LF or CRLF") {
		t.Errorf("got error %v, expected one that names the line endings", err)
	}
}
