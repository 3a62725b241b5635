package video_test

import (
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/video"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/steering/player"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// openLimitedPage returns a page that plays over transport, with tokens of subject for one session.
func (d *deployment) openLimitedPage(subject, transport string) *playerPage {
	mintToken := func(audience auth.Audience) string {
		return testutil.RequireValue(auth.MintToken(testutil.RequireValue(d.GetSecrets().ReadTokenKeys())[0], auth.Claims{
			Audience: audience, Subject: subject, Channels: []string{video.Channel}, ExpiresAt: time.Now().Add(time.Hour), Limits: auth.Limits{MaxSessions: 1},
		}))
	}
	url := player.FormatURL(d.getSteeringHost(), mintToken(auth.AudienceHLS), video.Channel)
	page := d.openApplication(url+"&transport="+transport+"&udp_token="+mintToken(auth.AudienceUDP), "")
	page.WaitUntil(`player.getStatus().transport === "` + transport + `"`)
	page.waitUntilPlaying(0, 1)
	return page
}

func TestPageShowsTheSessionLimitAndARevocation(t *testing.T) {
	t.Parallel()
	for ownerTransport, excessTransport := range map[string]string{"hls": "webtransport", "webtransport": "hls"} {
		t.Run(ownerTransport, func(t *testing.T) {
			reserveCores(t)
			d := startDeployment(t, media.ContainerFMP4, 2, units.Gbps, 100)
			owner := d.openLimitedPage("account", ownerTransport)
			startTime := time.Now()
			d.openLimitedPage("account", excessTransport).waitForMessage("as many screens")
			t.Logf("the second page showed the limit %v after its browser started", time.Since(startTime))
			owner.waitUntilPlaying(0, 1)
			startTime = time.Now()
			runProgram(t, executablePath, "revoke", "--config", d.GetConfigPath(), "account")
			owner.waitForMessage("revoked")
			t.Logf("the first page showed the revocation after %v", time.Since(startTime))
		})
	}
}
