package steering

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/protocol/overflow"
)

func TestProbeErrorOmitsTheSignedURL(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := sendProbe(ctx, new(http.Client), &overflow.CDN{Address: "127.0.0.1:0"}); err == nil || strings.Contains(err.Error(), "/hls/") {
		t.Errorf("got error %v, expected one without the URL", err)
	}
}
