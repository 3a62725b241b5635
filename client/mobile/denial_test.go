package mobile

import (
	"testing"

	"github.com/bolero-sports/spillway/client"
)

func TestDeniedEventHasTheReason(t *testing.T) {
	for err, expected := range map[error]string{client.ErrRevoked: "revoked", client.ErrSessionLimit: "session_limit", client.ErrExpiredToken: ""} {
		if event := convertError(err); event.Kind != KindDenied || event.Reason != expected || event.Detail != err.Error() {
			t.Errorf("%v gives %+v, expected the reason %q", err, event, expected)
		}
	}
}
