package main

import (
	"net"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestUnlistedEdgeJoinsAndLeaves(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	d := startDeployment(t)
	host := d.config.ListNodes()[0].GetHost()
	entry := config.EdgeNode{Name: "cloud-1", Address: net.JoinHostPort(host, "7490"), ViewerAddress: net.JoinHostPort(host, "8490")}
	firstEdge := regexp.MustCompile(`(?m)^ *- ([^\n]*name: ` + d.config.Regions[0].Edges[0].Name + `)`).FindStringSubmatch(d.readFile("spillway.yaml"))
	line := strings.TrimSuffix(firstEdge[0], firstEdge[1]) +
		"{name: cloud-1, address: '" + entry.Address + "', viewer_address: '" + entry.ViewerAddress + "', capacity: 1Gbps, max_viewers: 50}\n"
	testutil.RequireSuccess(t, os.WriteFile(d.getPath("cloud.yaml"), []byte(strings.Replace(d.readFile("spillway.yaml"), firstEdge[0], line+firstEdge[0], 1)), 0o600))
	healthAddress := net.JoinHostPort(host, "7491")
	added := d.startCommand("edge", "--name", entry.Name, "--config", "cloud.yaml", "--health-address", healthAddress)

	var output string
	testutil.WaitUntil(t, "status lists cloud-1", func() bool {
		output, _ = d.runCommand("status")
		return regexp.MustCompile(`cloud-1 +edge +\S+ +ready .*unlisted`).MatchString(output)
	})
	if strings.Contains(output, "another configuration") {
		t.Errorf("an edge's own entry counts as another configuration:\n%s", output)
	}
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: d.newViewerTLSConfig()}}
	defer httpClient.CloseIdleConnections()
	expectProbes := func(path string, expected int) {
		for _, base := range []string{"http://" + healthAddress, "https://" + entry.ViewerAddress} {
			testutil.WaitUntil(t, base+path+" answers "+http.StatusText(expected), func() bool {
				status, _ := sendRequest(t, httpClient, http.MethodGet, base+path)
				return status == expected
			})
		}
	}
	expectProbes(node.ReadinessPath, http.StatusOK)

	d.requireCommand("drain", "edge-1", "edge-2", "edge-3")
	viewer := d.startViewer()
	viewer.waitForSegment()
	testutil.WaitUntil(t, "the viewer is on cloud-1", func() bool { return viewer.edgeAddress.Load() == entry.ViewerAddress })
	d.requireCommand("reload", entry.Name)
	d.requireCommand("drain", "edge", "--cancel")
	d.requireCommand("drain", entry.Name)
	expectProbes(node.ReadinessPath, http.StatusServiceUnavailable)
	expectProbes(node.HealthPath, http.StatusOK)

	testutil.RequireSuccess(t, added.Stop(time.Minute))
	testutil.WaitUntil(t, "status omits cloud-1", func() bool {
		output, exitCode := d.runCommand("status")
		return exitCode == exitSuccess && !strings.Contains(output, entry.Name)
	})
	viewer.waitForSegment()
}
