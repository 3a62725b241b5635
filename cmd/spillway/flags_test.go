package main

import (
	"errors"
	"testing"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestMistypedCommandLinesAreUsageErrors(t *testing.T) {
	w := newBenchWorkspace(t, smallScenario)
	w.expectFailure(exitUsage, `unknown command "hsl"`, "bench", "peer", "hsl")
	w.expectFailure(exitUsage, "Usage: spillway watch CHANNEL", "watch")
	w.expectFailure(exitUsage, "write one with `spillway init`", "status")
	w.expectFailure(exitUsage, `such as 20ms, 1.5s or 2h, got "2d"`, "token", "final", "--lifetime", "2d")
	w.expectFailure(exitUsage, `got "x"`, "bench", "peer", "egress", "--parts", "Peer, Flood,x")
	w.expectFailure(exitUsage, "--token-file needs --listen", "publish", "--channel", "final", "--token-file", "ingest.token")
	w.expectFailure(exitUsage, "--channel cannot be used with --listen", "publish", "--channel", "final", "--listen", "127.0.0.1:0")
	w.expectFailure(exitUsage, "got 2 for 1", "publish", "--channel", "final,other", "--pull", "http://origin.test/master.m3u8")
	w.expectFailure(exitUsage, "must be an HTTP or HTTPS URL", "publish", "--channel", "final", "--pull", "master.m3u8")
	w.expectFailure(exitUsage, "missing.url", "publish", "--channel", "final", "--pull", "@missing.url")
	w.expectFailure(exitUsage, "--stop-timeout must not be negative, got -1s", "cluster", "--stop-timeout", "-1s")
	w.expectFailure(exitUsage, "--rounds must be positive, got 0", "bench", "peer", "core", "--rounds", "0")
	w.expectFailure(exitUsage, "--segments must not be negative, got -1", "watch", "final", "--segments", "-1")
	w.requireCommand("init", "--hosts", "127.0.0.1")
	w.requireCommand("token", "final", "--lifetime", "30 M")
	w.expectFailure(exitUsage, "--timeout must be positive, got 0s", "restart", "--timeout", "0")
}

func TestIngestUsesClearTextOnlyOnALoopbackOrPrivateAddressUnlessAllowed(t *testing.T) {
	for _, c := range []struct {
		flags     listenFlags
		variable  string
		isRefused bool
	}{
		{listenFlags{address: ":8080"}, "", true},
		{listenFlags{address: "[::]:8080"}, "", true},
		{listenFlags{address: "192.0.2.1:8080"}, "0", true},
		{listenFlags{address: "192.0.2.1:8080"}, "1", false},
		{listenFlags{address: "192.0.2.1:8080", certificatePath: "ingest.pem"}, "", false},
		{listenFlags{address: "0.0.0.0:8080"}, "", true},
		{listenFlags{address: "10.0.0.1:8080"}, "", false},
		{listenFlags{address: "127.0.0.1:8080"}, "", false},
		{listenFlags{address: "[::1]:8080"}, "", false},
		{listenFlags{address: "localhost:8080"}, "", false},
	} {
		t.Setenv(clearTextVariable, c.variable)
		if err := c.flags.checkSource(newPublishCommand()); (err != nil) != c.isRefused {
			t.Errorf("%+v got the error %v", c, err)
		}
	}
}

// A refusal would stop the released deployments whose encoders use a private network.
func TestIngestOnAPrivateAddressNeedsTLSOrConsent(t *testing.T) {
	t.Setenv(clearTextVariable, "")
	testutil.ExpectFailure(t, "private-ingest-is-clear-text", "clear text", func() error {
		if flags := (listenFlags{address: "10.0.0.1:8080"}); flags.checkSource(newPublishCommand()) == nil {
			return errors.New("the publisher listens on 10.0.0.1 in clear text")
		}
		return nil
	})
}
