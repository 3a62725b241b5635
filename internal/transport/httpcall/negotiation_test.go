package httpcall

import (
	"net/http"
	"strings"
	"testing"
)

func TestEncodingFollowsTheWeightsOfAcceptEncoding(t *testing.T) {
	for lines, expected := range map[string]string{
		"": "", "identity": "", "deflate": "", "notgzip": "", "gzip;q=0": "", "gzip ; Q=0.000": "", "*;q=0": "", "gzip;q=high": "", "gzip;q=0.5, identity": "",
		"gzip": "gzip", "GZIP": "gzip", "x-gzip": "gzip", "deflate\ngzip": "gzip", "br;q=0, *": "gzip", "gzip;q=1.0, br;q=0.9": "gzip", "gzip;q=0.1": "gzip",
		"*": "br", "gzip, deflate, br": "br", "br;q=1.0,gzip;q=0.8,*;q=0.1": "br",
	} {
		if actual := SelectEncoding(http.Header{"Accept-Encoding": strings.Split(lines, "\n")}, "br", "gzip"); actual != expected {
			t.Errorf("Accept-Encoding %q selects %q, expected %q", lines, actual, expected)
		}
	}
}
