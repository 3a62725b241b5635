// Package video_test plays real video from ffmpeg through a release build: in
// Chromium, in ffmpeg and through `spillway watch`.
package video_test

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/bolero-sports/spillway/internal/bench/video"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/testutil/browsertest"

	// The tests run these in another executable. Importing them makes `go test` notice changes.
	_ "github.com/bolero-sports/spillway/internal/edge"
	_ "github.com/bolero-sports/spillway/internal/operations/watch"
	_ "github.com/bolero-sports/spillway/internal/origin"
	_ "github.com/bolero-sports/spillway/internal/publisher/ingest"
	_ "github.com/bolero-sports/spillway/internal/shield"
	_ "github.com/bolero-sports/spillway/internal/steering"
)

const (
	repositoryRoot = "../.."
	siteDirectory  = repositoryRoot + "/web/dist/site"
)

// renditions are small enough to encode and decode beside a cluster on two cores.
var renditions = []media.Rendition{
	{Width: 128, Height: 72, Bitrate: 100_000},
	{Width: 192, Height: 108, Bitrate: 200_000},
	{Width: 256, Height: 144, Bitrate: 400_000},
	{Width: 320, Height: 180, Bitrate: 800_000},
	{Width: 448, Height: 252, Bitrate: 1_600_000},
}

var topHeight = renditions[len(renditions)-1].Height

var containers = map[string]media.Container{"ts": media.ContainerMPEGTS, "fmp4": media.ContainerFMP4}

// executablePath is valid after buildExecutable.
var executablePath string

var buildExecutable = sync.OnceValues(func() ([]byte, error) {
	return exec.Command("go", "build", "-C", repositoryRoot, "-tags", "release", "-o", executablePath, "./cmd/spillway").CombinedOutput()
})

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "spillway-video-")
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	defer os.RemoveAll(directory)
	executablePath = filepath.Join(directory, "spillway")
	m.Run()
}

// coresPerTest is three times what a test needs. An encoder or a browser that waits for a core causes stalls of its own.
const coresPerTest = 6

// encoderNiceness keeps ffmpeg in real time while other tests saturate the cores. Its late segments would count as the player's stalls.
const encoderNiceness = -10

var runningTests = make(chan struct{}, max(runtime.GOMAXPROCS(0)/coresPerTest, 1))

// reserveCores runs t beside as many other tests as the machine has cores for.
// Subtests of t must not call t.Parallel, because the tests that wait here count against -parallel.
func reserveCores(t *testing.T) {
	t.Helper()
	t.Parallel()
	runningTests <- struct{}{}
	t.Cleanup(func() { <-runningTests })
}

// deployment is a video.Deployment with an HTTPS client that trusts it.
type deployment struct {
	*video.Deployment
	container media.Container
	t         *testing.T
	client    *http.Client
}

func requireLibrary(t *testing.T) {
	t.Helper()
	if _, err := os.Stat(siteDirectory); err != nil {
		testutil.SkipOutsideCI(t, "the browser player is not built; run `npm ci && npm run build`")
	}
}

func startDeployment(t *testing.T, container media.Container, edgeCount int, capacity units.Rate, maxViewers int) *deployment {
	t.Helper()
	return startDeploymentWithOptions(t, video.Options{EdgeCount: edgeCount, EdgeCapacity: capacity, MaxViewers: maxViewers, Container: container})
}

func startDeploymentWithOptions(t *testing.T, options video.Options) *deployment {
	t.Helper()
	browsertest.FindChromium(t)
	testutil.SkipWithoutPrograms(t, "ffmpeg")
	requireLibrary(t)
	if output, err := buildExecutable(); err != nil {
		t.Fatalf("build: %v\n%s", err, output)
	}
	options.Cluster.Executable, options.Renditions, options.LogOutput = cmp.Or(options.Cluster.Executable, executablePath), renditions, t.Output()
	options.EncoderNiceness = encoderNiceness
	started, err := video.Start(t.Context(), options)
	testutil.RequireSuccess(t, err)
	t.Cleanup(func() {
		for _, crash := range started.ListCrashes() {
			t.Error(crash)
		}
		testutil.RequireSuccess(t, started.Close())
	})
	authorities, err := started.GetSecrets().ReadTrustedAuthorities()
	testutil.RequireSuccess(t, err)
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authorities}}}
	t.Cleanup(client.CloseIdleConnections)
	return &deployment{Deployment: started, t: t, client: client, container: options.Container}
}

// fetchURL returns an error for any status but 200.
func (d *deployment) fetchURL(url string) ([]byte, http.Header, error) {
	response, err := d.client.Get(url)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("GET %s: status %s: %s", url, response.Status, body)
	}
	return body, response.Header, err
}

// fetchWithCacheControl fails the test unless the response has the expected Cache-Control header.
func (d *deployment) fetchWithCacheControl(url, expected string) []byte {
	d.t.Helper()
	body, header, err := d.fetchURL(url)
	testutil.RequireSuccess(d.t, err)
	if actual := header.Get("Cache-Control"); actual != expected {
		d.t.Errorf("GET %s: Cache-Control %q, expected %q", url, actual, expected)
	}
	return body
}

// listSavedEntries returns the origin's timeline, whose first sequence number is 1.
func (d *deployment) listSavedEntries() []*media.Entry {
	d.t.Helper()
	entries, err := d.ListSavedEntries(d.t.Context())
	testutil.RequireSuccess(d.t, err)
	return entries
}

// waitForSavedEntry allows for a replica that applies an entry after the one that feeds the edges.
func (d *deployment) waitForSavedEntry(sequence uint64) *media.Entry {
	d.t.Helper()
	var entries []*media.Entry
	testutil.WaitUntil(d.t, fmt.Sprintf("the origin lists segment %d", sequence), func() bool {
		entries = d.listSavedEntries()
		return uint64(len(entries)) >= sequence
	})
	return entries[sequence-1]
}

func listURIs(playlist []byte) (uris []string) {
	for line := range strings.Lines(string(playlist)) {
		if !strings.HasPrefix(line, "#") {
			uris = append(uris, strings.TrimSpace(line))
		}
	}
	return uris
}

// runProgram returns the standard output of a program that must succeed.
func runProgram(t *testing.T, name string, arguments ...string) []byte {
	t.Helper()
	command := exec.CommandContext(t.Context(), name, arguments...)
	var messages bytes.Buffer
	command.Stderr = &messages
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s", command, err, &messages)
	}
	return output
}
