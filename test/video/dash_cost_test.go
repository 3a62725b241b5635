package video_test

import (
	"cmp"
	"context"
	"fmt"
	"html"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/video"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/testutil"
)

var (
	adaptationSetPattern = regexp.MustCompile(`(?s)<AdaptationSet.*?</AdaptationSet>`)
	timelineRunPattern   = regexp.MustCompile(`<S(?: t="(\d+)")? d="(\d+)"(?: r="(\d+)")?`)
)

// findLastMatch returns the first group of the last match of pattern.
func findLastMatch(pattern *regexp.Regexp, text string) string {
	matches := pattern.FindAllStringSubmatch(text, -1)
	if len(matches) == 0 {
		return ""
	}
	return html.UnescapeString(matches[len(matches)-1][1])
}

var (
	locationPattern, mediaTemplatePattern = regexp.MustCompile(`<Location[^>]*>([^<]+)`), regexp.MustCompile(` media="([^"]+)"`)
	representationPattern, audioPattern   = regexp.MustCompile(`<Representation id="([^"]+)"`), regexp.MustCompile(`(?s)TYPE=AUDIO[^\n]*,URI="([^"]+)".*`)
)

// listNewestDASHSegments returns a URI for the last Representation of each AdaptationSet.
func listNewestDASHSegments(manifest []byte) (uris []string) {
	for _, set := range adaptationSetPattern.FindAllString(string(manifest), -1) {
		parseNumber := func(text string) int64 { return testutil.RequireValue(strconv.ParseInt(text, 10, 64)) }
		var start, end int64
		for _, run := range timelineRunPattern.FindAllStringSubmatch(set, -1) {
			start = parseNumber(cmp.Or(run[1], fmt.Sprint(end))) + parseNumber(run[2])*parseNumber(cmp.Or(run[3], "0"))
			end = start + parseNumber(run[2])
		}
		uris = append(uris, strings.NewReplacer("$RepresentationID$", findLastMatch(representationPattern, set), "$Time$", fmt.Sprint(start)).Replace(findLastMatch(mediaTemplatePattern, set)))
	}
	return uris
}

// followManifests reloads each manifest every 2 s and fetches its new segments, on connections of its own.
func (d *deployment) followManifests(ctx context.Context, isDASH bool, byteCount, failureCount *atomic.Int64) {
	viewer := *d
	viewer.client = &http.Client{Transport: d.client.Transport.(*http.Transport).Clone()}
	defer viewer.client.CloseIdleConnections()
	fetchBody := func(address string) []byte {
		body, _, err := viewer.fetchURL(address)
		if byteCount.Add(int64(len(body))); err != nil {
			if failureCount.Add(1) == 1 {
				d.t.Log(address, err)
			}
		}
		return body
	}
	manifests, listSegments := make([]string, 1), listNewestDASHSegments
	if isDASH {
		manifests[0] = findLastMatch(locationPattern, string(fetchBody(d.getDASHURL())))
	} else {
		multivariant := fetchBody(d.JoinURL)
		manifests = []string{listURIs(multivariant)[len(renditions)-1], findLastMatch(audioPattern, string(multivariant))}
		listSegments = func(playlist []byte) []string { return listURIs(playlist)[max(0, len(listURIs(playlist))-1):] }
	}
	ticker, isFetched := time.NewTicker(2*time.Second), map[string]bool{}
	for ; ctx.Err() == nil; <-ticker.C {
		for _, manifest := range manifests {
			for _, uri := range listSegments(fetchBody(manifest)) {
				if segment := resolveURI(manifest, uri); !isFetched[segment] {
					isFetched[segment] = true
					fetchBody(segment)
				}
			}
		}
	}
}

// TestEdgeCostOfDASHAndHLSViewers logs an edge's CPU time for each viewer of the top rendition and the audio. It needs an idle machine.
func TestEdgeCostOfDASHAndHLSViewers(t *testing.T) {
	skipWithoutMatrix(t)
	const viewerCount, measuredTime = 400, 10 * time.Second
	c := &matrixCase{deployment: startDeploymentWithOptions(t, video.Options{EdgeCount: 1, EdgeCapacity: 100 * units.Gbps, MaxViewers: 10 * viewerCount, OmitsEncoder: true})}
	c.pushURL = c.GetIngestURL()
	c.startDASHEncoder(0)
	c.waitForEntries(vlcEntryCount)
	readEdgeSeconds := func() (total float64) {
		for name, seconds := range c.ReadCPUSeconds() {
			if strings.Contains(name, "edge") {
				total += seconds
			}
		}
		return total
	}
	for round := range 6 {
		var viewers sync.WaitGroup
		var byteCount, failureCount atomic.Int64
		ctx, cancel := context.WithCancel(t.Context())
		for range viewerCount {
			viewers.Go(func() { c.followManifests(ctx, round%2 == 1, &byteCount, &failureCount) })
			time.Sleep(2 * time.Second / viewerCount)
		}
		time.Sleep(3 * time.Second)
		byteCount.Store(0)
		startSeconds := readEdgeSeconds()
		time.Sleep(measuredTime)
		viewerSeconds := viewerCount * measuredTime.Seconds()
		t.Logf("%s: %.0f µs of CPU time for each viewer and second, at %.2f Mbps", []string{"HLS", "DASH"}[round%2], 1e6*(readEdgeSeconds()-startSeconds)/viewerSeconds, 8e-6*float64(byteCount.Load())/viewerSeconds)
		cancel()
		if viewers.Wait(); failureCount.Load() > 0 {
			t.Errorf("%d requests failed", failureCount.Load())
		}
	}
}
