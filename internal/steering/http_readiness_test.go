package steering_test

import (
	"crypto/tls"
	"net/http"
	"testing"

	"github.com/bolero-sports/spillway/internal/node/nodetest"
	"github.com/bolero-sports/spillway/internal/steering"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestViewerPortIsNotReadyWithoutAShield(t *testing.T) {
	t.Parallel()
	deployment := nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 1, SteeringCount: 1, EdgeCount: 1})
	target := deployment.Start("steering-1", steering.Run).WaitUntilReady()
	startReportingEdge(deployment, "edge-1", 0)
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	defer client.CloseIdleConnections()
	for _, method := range []string{http.MethodGet, http.MethodHead, http.MethodOptions} {
		testutil.WaitUntil(t, "the health check fails with "+method, func() bool {
			status, _ := testutil.SendRequest(client, testutil.RequireValue(http.NewRequest(method, "https://"+target.GetNode().ViewerAddress+"/readyz", nil)))
			return status == http.StatusServiceUnavailable
		})
	}
}

func TestUnknownFileIsNotReportedAsAnInvalidToken(t *testing.T) {
	t.Parallel()
	deployment := nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 1, SteeringCount: 1, EdgeCount: 1})
	target := deployment.Start("steering-1", steering.Run).WaitUntilReady()
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	defer client.CloseIdleConnections()
	for path, expected := range map[string]int{"final/manifest.f4m": http.StatusNotFound, "final/master.m3u8": http.StatusNotFound, "final/index.m3u8": http.StatusForbidden} {
		request := testutil.RequireValue(http.NewRequest(http.MethodGet, "https://"+target.GetNode().ViewerAddress+"/hls/token/"+path, nil))
		if status, body := testutil.SendRequest(client, request); status != expected {
			t.Errorf("%s got status %d and %q, expected %d", path, status, body, expected)
		}
	}
}
