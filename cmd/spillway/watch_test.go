package main

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestWatch(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	token := d.requireCommand("token", testChannel)
	testutil.RequireSuccess(t, os.WriteFile(d.getPath("viewer.token"), []byte("\ufeff"+token+"\r\n"), 0o600))
	remote := "--steering home=" + d.config.Regions[0].Steering[0].ViewerAddress + " --region HOME --token-file viewer.token"

	for _, flags := range []string{"", "--transport HTTPS", "--transport https --token-file viewer.token --duration 1m", remote, "--from 4s --max-bitrate 100kbps"} {
		output := d.requireCommand(strings.Fields("watch final --json --segments 2 --output media " + flags)...)
		written, segmentCount := []byte(d.readFile("media")), 0
		for line := range strings.Lines(output) {
			var event struct {
				Length int
				Digest media.Digest
			}
			if json.Unmarshal([]byte(line), &event) != nil || event.Length == 0 {
				continue
			}
			if len(written) < event.Length || media.ComputeDigest(written[:event.Length]) != event.Digest {
				t.Fatalf("watch %s: the output file lacks the segment of %s", flags, line)
			}
			written, segmentCount = written[event.Length:], segmentCount+1
		}
		if segmentCount != 2 || len(written) != 0 {
			t.Errorf("watch %s wrote %d further bytes, and printed:\n%s", flags, len(written), output)
		}
	}

	for arguments, expected := range map[string]struct {
		exitCode int
		output   string
	}{
		"absent --duration 100ms":                       {exitFailure, "no segment arrived"},
		"final --from 3h":                               {exitFailure, "outside the replay window"},
		"other " + remote:                               {exitFailure, "does not cover the channel"},
		"final --output missing/media":                  {exitFailure, "missing/media"},
		"a/b":                                           {exitUsage, `"a/b"`},
		"final --from -1s":                              {exitUsage, "-1s"},
		"final --replay-for 1s":                         {exitUsage, "--from"},
		"final --to 1m":                                 {exitUsage, "--from"},
		"final --from 1m --to 2m":                       {exitUsage, "earlier --from"},
		"final --from 1m --to 2027-01-07T20:31:00Z":     {exitUsage, "both durations"},
		"final --from 2m --to 1m --replay-for 1s":       {exitUsage, "excludes --replay-for"},
		"final --transport quic":                        {exitUsage, `"quic"`},
		"final --steering 127.0.0.1:1":                  {exitUsage, "--token-file"},
		"final --ca-file viewer.token":                  {exitUsage, "no PEM certificate"},
		"final --token-file /dev/null":                  {exitUsage, "--token-file /dev/null is empty"},
		"final --token-file spillway.yaml":              {exitUsage, "token"},
		"final --steering ,  --token-file viewer.token": {exitUsage, "no usable steering address"},
	} {
		if output, exitCode := d.runCommand(strings.Fields("watch " + arguments)...); exitCode != expected.exitCode || !strings.Contains(output, expected.output) {
			t.Errorf("spillway watch %s: expected %+v, got exit code %d and output %.300q", arguments, expected, exitCode, output)
		}
	}
}
