package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/edge"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

func TestReloadRefusesACapacityThatEvictsTheViewers(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	viewer := d.startViewer()
	viewer.waitForSegment()
	// If its first edge answers late, a second one admits the viewer too, until the viewer closes that session.
	testutil.WaitUntil(t, "only one edge has the viewer", func() bool {
		count := 0
		for _, name := range []string{"edge-1", "edge-2", "edge-3"} {
			var details edge.Status
			testutil.RequireSuccess(t, json.Unmarshal(d.getStatus(name).Details, &details))
			count += details.ViewerCount
		}
		return count == 1
	})
	d.writeConfig(regexp.MustCompile(`capacity: \w+`).ReplaceAllString(d.readFile("spillway.yaml"), "capacity: 10kbps"))
	output, exitCode := d.runCommand("reload")
	if exitCode != exitFailure || !strings.Contains(output, "would evict 1 of 1 viewers") || !strings.Contains(output, "capacity 10kbps") {
		t.Errorf("expected a refusal that names the capacity, got exit code %d and %q", exitCode, output)
	}
	if output := d.requireCommand("status", "edge", "--wait", "1m"); !strings.Contains(output, "this machine's file: edge-1, edge-2, edge-3") {
		t.Errorf("expected the previous configuration on all edges, got:\n%s", output)
	}
	viewer.waitForSegment()
	d.requireCommand("reload", "--force")
	if status := d.getStatus("edge-1"); status.ConfigDigest == 0 || status.HasOtherConfig {
		t.Errorf("after reload --force, edge-1 has the configuration %s, expected that of the file", status.ConfigDigest)
	}
}

func TestReloadRevertsNodesThatLoseTheStream(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	d := startDeployment(t)
	viewer, original := d.startViewer(), d.readFile("spillway.yaml")
	viewer.waitForSegment()
	for _, replica := range d.config.Origins {
		d.replaceInConfig(replica.Address, strings.Replace(replica.Address, ":71", ":61", 1))
	}
	output, exitCode := d.runCommand("reload", "shield")
	if exitCode != exitFailure || !strings.Contains(output, "stopped after 1 of") || !strings.Contains(output, "because shield-1") {
		t.Errorf("expected a stop at shield-1, got exit code %d and %q", exitCode, output)
	}
	d.writeConfig("\ufeff# The same values.\r\n" + strings.ReplaceAll(original, "\n", "\r\n"))
	if output := d.requireCommand("status", "--wait", "1m"); strings.Contains(output, "another configuration") {
		t.Errorf("expected the original configuration on all nodes, got:\n%s", output)
	}
	viewer.waitForSegment()
}

func TestReloadRevertsKeysThatDenyEveryPlayer(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	d := startDeployment(t)
	directory := d.joinPinnedPlayers(1)[0]
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: d.newViewerTLSConfig()}}
	defer httpClient.CloseIdleConnections()
	fetchPlaylist := func() error {
		playlistURL := "https://" + d.config.Regions[0].Edges[0].ViewerAddress + directory + "live.m3u8"
		_, err := httpcall.FetchBody(httpClient, testutil.RequireValue(http.NewRequestWithContext(t.Context(), http.MethodGet, playlistURL, nil)), 1<<20)
		return err
	}
	testutil.WaitUntil(t, "edge-1 serves the player", func() bool { return fetchPlaylist() == nil })
	for _, step := range []string{"add", "promote", "retire"} {
		d.requireCommand("secrets", "rotate", "ticket", step)
	}
	d.replaceInConfig("log_level: debug", "log_level: info") // With few viewers, only a changed file is watched.
	testutil.ExpectFailure(t, "reload-misses-late-harm", `the player's next request fails: .*40[13]`, func() error {
		if output, exitCode := d.runCommand("reload", "edge-1"); strings.Contains(output, "no longer") {
			t.Skipf("a busy machine has delayed the edge's feed: %s", output)
		} else if exitCode != exitSuccess {
			return nil
		}
		if err := fetchPlaylist(); err != nil {
			return fmt.Errorf("the reload has succeeded, and the player's next request fails: %w", err)
		}
		return nil
	})
}
