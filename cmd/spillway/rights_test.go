package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/system/process"
	"github.com/bolero-sports/spillway/internal/system/wait"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

var rightsTransports = []string{"udp", "https", "hls"}

// rightsDeployment runs each node as a process that a test can kill.
type rightsDeployment struct {
	*testDeployment
	nodes map[string]*process.Process
}

func startRightsDeployment(t *testing.T) *rightsDeployment {
	testutil.SkipIfShort(t)
	t.Parallel()
	d := &rightsDeployment{initDeployment(t), map[string]*process.Process{}}
	for _, entry := range d.config.ListNodes() {
		d.startNode(entry.Name)
	}
	d.requireCommand("status", "--wait", "1m")
	d.startCommand("publish", "--channel", testChannel, "--renditions", "100kbps", "--history", "6s")
	return d
}

func (d *rightsDeployment) startNode(name string) {
	entry, _ := d.config.FindNode(name)
	d.nodes[name] = d.startKillableNode(string(entry.Role), name)
}

// deniableViewer plays until a server denies it.
type deniableViewer struct {
	t            testing.TB
	name         string
	segmentCount atomic.Int64
	// endReason is the code of the denial, or the text of another final error.
	endReason atomic.Value
}

func (d *rightsDeployment) newHLSClient(localAddress string) *http.Client {
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(localAddress)}}
	return &http.Client{Transport: &http.Transport{TLSClientConfig: d.newViewerTLSConfig(), DialContext: dialer.DialContext}}
}

// fetchURIs returns the absolute URIs in the playlist at location.
func fetchURIs(ctx context.Context, httpClient *http.Client, location string) (uris []string, err error) {
	body, err := httpcall.OpenURL(ctx, httpClient, location)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	text, err := io.ReadAll(body)
	for _, line := range regexp.MustCompile(`(?m)^[^#\s]\S*$`).FindAllString(string(text), -1) {
		if uri, err := testutil.RequireValue(url.Parse(location)).Parse(line); err == nil {
			uris = append(uris, uri.String())
		}
	}
	return uris, err
}

func getDenialCode(err error) string {
	if status, hasStatus := errors.AsType[*httpcall.StatusError](err); hasStatus && status.StatusCode == http.StatusForbidden {
		return status.Header.Get(wire.DenialHeader)
	}
	denial, _ := errors.AsType[client.DenialError](err)
	return denial.GetCode()
}

func (d *rightsDeployment) joinHLS(httpClient *http.Client, token string) (playlistURLs []string, err error) {
	testutil.WaitUntil(d.t, "steering places or denies the viewer", func() bool {
		playlistURLs, err = fetchURIs(d.t.Context(), httpClient, hlsformat.FormatJoinURL(d.config.Regions[0].Steering[0].ViewerAddress, token, testChannel)+"?start=edge")
		return err == nil || getDenialCode(err) != ""
	})
	return playlistURLs, err
}

// playHLS takes the next pathway after any error, as a stock player does. It returns once all pathways in turn have denied it.
func (v *deniableViewer) playHLS(httpClient *http.Client, playlistURLs []string) error {
	ctx, lastURL := v.t.Context(), ""
	for index, denialCount := 0, 0; wait.Sleep(ctx, 250*time.Millisecond) == nil; {
		segmentURLs, err := fetchURIs(ctx, httpClient, playlistURLs[index%len(playlistURLs)])
		if err == nil && segmentURLs[len(segmentURLs)-1] != lastURL {
			lastURL = segmentURLs[len(segmentURLs)-1]
			if _, err = fetchURIs(ctx, httpClient, lastURL); err == nil {
				v.segmentCount.Add(1)
			}
		}
		if err != nil {
			index++
		}
		if denialCount++; getDenialCode(err) == "" {
			denialCount = 0
		} else if denialCount == len(playlistURLs) {
			return err
		}
	}
	return ctx.Err()
}

func (d *rightsDeployment) startDeniableViewer(transport string, tokenFlags ...string) *deniableViewer {
	v := &deniableViewer{t: d.t, name: fmt.Sprint(transport, tokenFlags)}
	var play func() error
	if transport == "hls" {
		httpClient := d.newHLSClient("127.0.0.1")
		playlistURLs, err := d.joinHLS(httpClient, d.requireCommand(append([]string{"token", testChannel, "--protocol", "hls"}, tokenFlags...)...))
		if err != nil {
			v.endReason.Store(getDenialCode(err))
			return v
		}
		play = func() error { return v.playHLS(httpClient, playlistURLs) }
	} else {
		stream := d.openStream(d.requireCommand(append([]string{"token", testChannel}, tokenFlags...)...), client.Transport(transport))
		play = func() error {
			for {
				event, err := stream.ReadEvent(d.t.Context())
				if err != nil {
					return err
				} else if _, isSegment := event.(client.Segment); isSegment {
					v.segmentCount.Add(1)
				}
			}
		}
	}
	go func() {
		if err := play(); getDenialCode(err) != "" {
			v.endReason.Store(getDenialCode(err))
		} else {
			v.endReason.Store(err.Error())
		}
	}()
	return v
}

// startOnEachTransport gives each viewer the subject that subjectFormat makes of its transport.
func (d *rightsDeployment) startOnEachTransport(subjectFormat string, tokenFlags ...string) (viewers []*deniableViewer) {
	for _, transport := range rightsTransports {
		viewers = append(viewers, d.startDeniableViewer(transport, append([]string{"--subject", strings.ReplaceAll(subjectFormat, "%s", transport)}, tokenFlags...)...))
	}
	return viewers
}

func expectSegments(count int64, viewers ...*deniableViewer) {
	var targets []int64
	for _, v := range viewers {
		targets = append(targets, v.segmentCount.Load()+count)
	}
	for index, v := range viewers {
		v.t.Helper()
		testutil.WaitUntil(v.t, v.name+" receives segments", func() bool { return v.segmentCount.Load() >= targets[index] || v.endReason.Load() != nil })
		if reason := v.endReason.Load(); reason != nil {
			v.t.Fatalf("%s has ended: %s", v.name, reason)
		}
	}
}

func expectDenial(code string, viewers ...*deniableViewer) {
	startTime := time.Now()
	for _, v := range viewers {
		v.t.Helper()
		testutil.WaitUntil(v.t, v.name+" ends", func() bool { return v.endReason.Load() != nil })
		if reason := v.endReason.Load(); reason != code {
			v.t.Fatalf("%s: expected the denial %s, got %s", v.name, code, reason)
		}
	}
	viewers[0].t.Logf("%d viewers had %s after %v", len(viewers), code, time.Since(startTime).Round(time.Millisecond))
}

func TestRevocationEndsOnlyItsSubjectAndSurvivesRestarts(t *testing.T) {
	d := startRightsDeployment(t)
	honest, thieves := d.startOnEachTransport("honest"), d.startOnEachTransport("thief")
	expectSegments(1, append(honest, thieves...)...)
	d.nodes["origin-1"].Kill()
	d.nodes["shield-1"].Kill()
	d.requireCommand("revoke", "thief")
	expectDenial("revoked", thieves...)
	expectSegments(1, honest...)

	testutil.RequireSuccess(t, os.WriteFile(d.getPath("bad.txt"), []byte("honest\n\xff\n"), 0o600))
	if output, exitCode := d.runCommand("revoke", "--file", "bad.txt"); exitCode != exitUsage || !strings.Contains(output, "line 2") {
		t.Errorf("a bad list gives exit code %d and %q", exitCode, output)
	}
	// Only the disk of origin-3 keeps the revocation.
	for _, child := range d.nodes {
		child.Kill()
	}
	testutil.RequireSuccess(t, os.Remove(filepath.Join(d.config.Origins[1].DataDirectory, "revocations")))
	for name := range d.nodes {
		d.startNode(name)
	}
	for name := range d.nodes {
		testutil.WaitUntil(t, name+" has the revocation", func() bool { return d.getStatus(name).Revocations.RecordCount == 1 })
	}
	d.requireCommand("status", "--wait", "1m")
	expectDenial("revoked", d.startOnEachTransport("thief")...)
	if output := d.requireCommand("revoke", "--list"); !regexp.MustCompile(`^thief\t\S+Z$`).MatchString(output) {
		t.Errorf("expected only thief in the list, got %q", output)
	}
	d.requireCommand("revoke", "thief", "--for", "720h")
	longRevocation := d.requireCommand("revoke", "--list")
	if output := d.requireCommand("revoke", "thief"); !strings.Contains(output, "keep their expiry: 1") || d.requireCommand("revoke", "--list") != longRevocation {
		t.Errorf("a command without --for must keep %q, and printed %q", longRevocation, output)
	}
	startTime := time.Now()
	output := d.requireCommand("revoke", "thief", "--for", "1s")
	if expiryTime, err := time.Parse("Revoked thief until "+time.RFC3339+".", output); err != nil || expiryTime.Sub(startTime) < 5*time.Second {
		t.Errorf("a revocation must last the 5 s in which it ends a session, got %q and the error %v", output, err)
	}
	// Any two replicas include one with the newest version.
	version := max(d.getStatus("origin-1").Revocations.Version, d.getStatus("origin-2").Revocations.Version)
	d.requireCommand("revoke", "--undo", "thief")
	for name := range d.nodes {
		testutil.WaitUntil(t, name+" has the undo", func() bool { return d.getStatus(name).Revocations.Version > version })
	}
	expectSegments(1, d.startOnEachTransport("thief")...)
}

func TestShieldsReturnRevocationsToRestoredReplicas(t *testing.T) {
	d := startRightsDeployment(t)
	d.requireCommand("revoke", "thief")
	testutil.WaitUntil(t, "a shield has the revocation", func() bool { return d.getStatus("shield-1").Revocations.RecordCount == 1 })
	for _, replica := range d.config.Origins {
		d.nodes[replica.Name].Kill()
		testutil.RequireSuccess(t, os.RemoveAll(filepath.Join(replica.DataDirectory, "revocations")))
	}
	for _, replica := range d.config.Origins {
		d.startNode(replica.Name)
	}
	testutil.WaitUntil(t, "the replicas list the revocation", func() bool {
		output, _ := d.runCommand("revoke", "--list")
		return strings.HasPrefix(output, "thief\t")
	})
	d.requireCommand("status", "--wait", "1m")
}

func TestSessionLimitEndsTheExcessAndSparesAFailover(t *testing.T) {
	d := startRightsDeployment(t)
	honest := d.startOnEachTransport("%s-account", "--max-sessions", "1")
	family := d.startOnEachTransport("family", "--max-sessions", "3")
	expectSegments(1, append(honest, family...)...)
	d.nodes["edge-1"].Kill()
	d.nodes["steering-2"].Kill()
	expectSegments(3, append(honest, family...)...)
	var excess []*deniableViewer
	for _, transport := range rightsTransports {
		excess = append(excess, d.startOnEachTransport(transport+"-account", "--max-sessions", "1")...)
	}
	d.startNode("edge-1")
	expectDenial("session_limit", excess...)
	testutil.WaitUntil(t, "status lists the family", func() bool {
		output, _ := d.runCommand("status")
		return regexp.MustCompile(`(?m)^family +3 +3$`).MatchString(output)
	})
	expectSegments(1, append(honest, family...)...)
}

func TestClientPrefixesBindTokenAndTicket(t *testing.T) {
	d := startRightsDeployment(t)
	expectDenial("address_denied", d.startOnEachTransport("fan", "--client-prefix", "192.0.2.0/24,::/0")...)
	expectSegments(1, d.startOnEachTransport("fan", "--client-prefix", "127.0.0.0/8")...)
	playlistURLs, err := d.joinHLS(d.newHLSClient("127.0.0.1"), d.requireCommand("token", testChannel, "--protocol", "hls", "--client-prefix", "127.0.0.1"))
	testutil.RequireSuccess(t, err)
	if _, err := fetchURIs(t.Context(), d.newHLSClient("127.0.0.2"), playlistURLs[0]); getDenialCode(err) != "address_denied" {
		t.Errorf("expected the edge to deny a URL that another address uses, got %v", err)
	}
}
