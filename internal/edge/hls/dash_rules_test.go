package hls

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/Eyevinn/mp4ff/mp4"

	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/dashformat"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// newVideoSource has three entries with the renditions that buildRenditions returns for their indexes. Each segment names its index.
func newVideoSource(buildRenditions func(index int64) []media.Rendition) *feedtest.Source {
	source := feedtest.NewSource()
	for index := range int64(3) {
		renditions := buildRenditions(index)
		entry := media.Entry{Channel: testChannel, Duration: 2 * time.Second, TargetDuration: 2 * time.Second, Container: media.ContainerFMP4, Renditions: renditions}
		source.Append(entry, slices.Repeat([][]byte{fmt.Append(nil, "video ", index)}, len(renditions))...)
	}
	return source
}

func TestMPDKeepsTheLowestRenditionOfEachCodec(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startTestEdge(t, newVideoSource(func(index int64) (renditions []media.Rendition) {
			for position, codecs := range []string{"hvc1.1.6.L93", "hvc1.1.6.L93", "avc1.64001f", "avc1.64001f"} {
				renditions = append(renditions, media.Rendition{Bitrate: int64(position+1) * 1000, Codecs: codecs, FirstTimestamp: 2 * index, TimeScale: 1})
			}
			return renditions
		}), ampleCapacity)
		parsed := parseMPD(edge.getText(edge.issueTicket(), (&dashformat.Selection{Kind: dashformat.Live, RenditionCount: 1}).FormatName()))
		for index, expected := range []int{3, 0, 3, 0} {
			if count := len(parsed.listSegments(fmt.Sprint(index))); count != expected {
				t.Errorf("rendition %d has %d segments, expected %d", index, count, expected)
			}
		}
	})
}

func TestMPDHasOnlyTimesThatJavaScriptHoldsExactly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeScale, firstSecond = 10_000_000, 1_800_000_000
		edge := startTestEdge(t, newVideoSource(func(index int64) []media.Rendition {
			return []media.Rendition{{Bitrate: 1000, FirstTimestamp: (firstSecond+2*index)*timeScale + 1001, TimeScale: timeScale}}
		}), ampleCapacity)
		ticket := edge.issueTicket()
		segments := parseMPD(edge.getText(ticket, edge.formatMPDName(dashformat.Live, 0, 0))).listSegments("0")
		for index := range 3 {
			segment := segments[index]
			if body := edge.getText(ticket, segment.uri); segment.ticks >= 1<<53 || (segment.start-time.Duration(2*index)*time.Second).Abs() > time.Microsecond || body != fmt.Sprint("video ", index) {
				t.Errorf("segment %d is %+v with the body %q, expected its own at %d s and a time below 2^53", index, segment, body, 2*index)
			}
		}
	})
}

func TestCDNMayBrieflyCacheDASHFiller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startEdgeWithCDN(t, newVideoSource(func(index int64) []media.Rendition {
			return []media.Rendition{{Bitrate: 1000, FirstTimestamp: 2 * index, TimeScale: 1, IsFiller: index == 1}}
		}))
		segments := parseMPD(edge.sendPull(testChannel + "/" + edge.formatMPDName(dashformat.Live, 0, 0)).Body.String()).listSegments("0")
		for index, expected := range []string{"max-age=7200, immutable", "max-age=1"} {
			if actual := edge.sendPull(testChannel + "/" + segments[index].uri).Header().Get("Cache-Control"); actual != expected {
				t.Errorf("segment %d has the Cache-Control %q, expected %q", index, actual, expected)
			}
		}
	})
}

func TestDASHFillerKeepsItsURLAfterLateMedia(t *testing.T) {
	const fillerTicks = 2000
	for _, lateTicks := range []int64{fillerTicks - 21, fillerTicks, fillerTicks + 21} {
		synctest.Test(t, func(t *testing.T) {
			source := newVideoSource(func(index int64) []media.Rendition {
				return []media.Rendition{{Bitrate: 1000, FirstTimestamp: 2000 * index, TimeScale: 1000, IsFiller: index == 1}}
			})
			edge := startEdgeWithCDN(t, source)
			ticket := edge.issueTicket()
			getURI := func() string {
				parsed, _ := edge.getMPD(ticket, edge.formatMPDName(dashformat.Live, 0, 0))
				return parsed.listSegments("0")[1].uri
			}
			fillerURI, entry := getURI(), edge.options.Timeline.ListRecent(testChannel)[1]
			fillerBody, revision := edge.getText(ticket, fillerURI), *entry
			revision.Renditions = slices.Clone(entry.Renditions)
			late := &revision.Renditions[0]
			late.IsFiller, late.ReplacedFiller, late.FirstTimestamp = false, entry.DescribeFiller(0), lateTicks
			source.AddLateSegment(&revision, 0, append(make([]byte, late.InitLength), "late"...))
			time.Sleep(time.Second)
			bodiesByURI := map[string]string{fillerURI: fillerBody}
			bodiesByURI[getURI()] = "late"
			if hasTwoURIs := len(bodiesByURI) == 2; hasTwoURIs != (lateTicks != fillerTicks) {
				t.Errorf("late media at %d: the MPDs have listed %v", lateTicks, bodiesByURI)
			}
			for uri, expected := range bodiesByURI {
				for _, response := range []*httptest.ResponseRecorder{edge.sendRequest(ticket, uri), edge.sendPull(testChannel + "/" + uri)} {
					if response.Code != http.StatusOK || response.Body.String() != expected {
						t.Errorf("late media at %d: %s has the status %d and the body %q, expected %q", lateTicks, uri, response.Code, response.Body, expected)
					}
				}
			}
		})
	}
}

func TestMPDKeepsABuiltInPlayerOnItsEdgeAndClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startEdgeWithCDN(t, newDASHEncoder(3).source)
		ticket, name := edge.issueTicket(), edge.formatMPDName(dashformat.Live, 0, 0)
		for _, isDraining := range []bool{false, true} {
			edge.isDraining.Store(isDraining)
			parsed, _ := edge.getMPD(ticket, name, "Origin", "")
			if last := parsed.Locations[len(parsed.Locations)-1]; (last == parsed.BaseURLs[0]+name) == isDraining {
				t.Errorf("draining %t: the last Location is %s, expected this edge unless it drains", isDraining, last)
			}
			for index, baseURL := range parsed.BaseURLs {
				if index >= len(parsed.Clocks) || parsed.Clocks[index].URL != baseURL+dashformat.TimeFileName {
					t.Errorf("got the clocks %v, expected that of %s at index %d", parsed.Clocks, baseURL, index)
				}
			}
		}
	})
}

func TestPulledReplayFollowsTheDecodeTimeInItsName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startEdgeWithCDN(t, newDASHEncoder(50).source)
		for decodeTime, expected := range map[time.Duration]string{time.Millisecond: "10s-22s", time.Hour + 41*time.Second: "28s-52s", time.Hour + 97*time.Second: "1m24s-1m40s"} {
			parsed := parseMPD(edge.sendPull(testChannel + "/" + edge.formatMPDName(dashformat.Replay, 11*time.Second, decodeTime)).Body.String())
			segments := parsed.listSegments("0")
			if actual := fmt.Sprint(segments[0].start, "-", segments[len(segments)-1].end); actual != expected || parsed.Type != "dynamic" {
				t.Errorf("decode time %v: got a %s MPD with %s, expected a dynamic one with %s", decodeTime, parsed.Type, actual, expected)
			}
		}
	})
}

func TestHEADDoesNotCountAsADownload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(1, media.ContainerMPEGTS)
		edge := startTestEdge(t, source, ampleCapacity)
		ticket := edge.issueTicket()
		for range 60 {
			time.Sleep(feedtest.SegmentDuration)
			target, startTime, recorder := fmt.Sprintf("0/%d.ts", appendEntry(source, media.ContainerMPEGTS, 0).Sequence), time.Now(), httptest.NewRecorder()
			edge.ServeHTTP(recorder, httptest.NewRequest(http.MethodHead, hlsformat.PathPrefix+ticket+"/"+target, nil))
			if body := edge.getText(ticket, target); recorder.Code != http.StatusOK || !strings.HasPrefix(body, "init") || time.Since(startTime) > 100*time.Millisecond {
				t.Fatalf("%s: HEAD has status %d, and both requests took %v, expected 200 and no delay", target, recorder.Code, time.Since(startTime))
			}
		}
	})
}

func TestSubtitleSegmentHasTheLateCuesOfItsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		encoder := newDASHEncoder(3)
		encoder.cueDelay = 4 * time.Second
		encoder.appendEntries(1)
		encoder.cueDelay = 0
		encoder.appendEntries(4)
		edge := startDASHEdge(t, encoder, ampleCapacity)
		ticket := edge.issueTicket()
		segments := parseMPD(edge.getText(ticket, edge.formatMPDName(dashformat.Replay, time.Millisecond, 0))).listSegments("subtitles")
		late := edge.getText(ticket, segments[3].uri)
		for index, expectsLateCue := range []bool{false, true, false} {
			response := edge.expectStatus(ticket, segments[index].uri, http.StatusOK)
			if strings.HasSuffix(response.Body.String(), late) != expectsLateCue {
				t.Errorf("segment %d: expected the fragment with the late cue only in segment 1", index)
			}
			if isFinal := response.Header().Get("Cache-Control") != "no-store"; isFinal != (index < 2) {
				t.Errorf("segment %d may be cached: %t, expected that only after %d later entries", index, isFinal, maxCueDelayCount)
			}
		}
	})
}

// appendCueEntry saves the entry at index, with an SCTE-35 emsg box of version and value.
func appendCueEntry(t *testing.T, source *feedtest.Source, index int64, version byte, value string) {
	var segment bytes.Buffer
	testutil.RequireSuccess(t, (&mp4.EmsgBox{Version: version, TimeScale: 1, SchemeIDURI: "urn:scte:scte35:2013:bin", Value: value, MessageData: []byte{0xfc, 0}}).Encode(&segment))
	source.Append(media.Entry{
		Channel: testChannel, Duration: 2 * time.Second, TargetDuration: 2 * time.Second, Container: media.ContainerFMP4,
		Renditions: []media.Rendition{{Bitrate: 1000, Width: 160, FirstTimestamp: 2 * index, TimeScale: 1}},
	}, append(segment.Bytes(), "\x00\x00\x00\x08mdat"...))
	synctest.Wait()
}

func TestMPDDeclaresTheValuesOfServedEvents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := feedtest.NewSource()
		edge := startTestEdge(t, source, ampleCapacity)
		ticket := edge.issueTicket()
		appendCueEntry(t, source, 0, 0, "500")
		appendCueEntry(t, source, 1, 1, "<501>")
		name := edge.formatMPDName(dashformat.Live, 0, 0)
		for _, segment := range parseMPD(edge.getText(ticket, name)).listSegments("0") {
			edge.getText(ticket, segment.uri)
		}
		appendCueEntry(t, source, 2, 1, "")
		expectContains(t, edge.getText(ticket, name), `2013:bin"></InbandEventStream>`, `2013:bin" value="500">`, `2013:bin" value="&lt;501&gt;">`)
	})
}

func TestMPDDeclaresTheValueOfTheFirstEvent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := feedtest.NewSource()
		edge := startTestEdge(t, source, ampleCapacity)
		appendCueEntry(t, source, 0, 1, "500")
		ticket, name := edge.issueTicket(), edge.formatMPDName(dashformat.Live, 0, 0)
		expectContains(t, edge.getText(ticket, name), `value="500"`)
		appendCueEntry(t, source, 1, 1, "501")
		expectContains(t, edge.getText(ticket, name), `value="500"`, `value="501"`)
	})
}

func TestMPDOfAReplayDeclaresTheValueOfTheFirstEvent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := feedtest.NewSource()
		edge := startTestEdge(t, source, ampleCapacity)
		appendCueEntry(t, source, 0, 1, "500")
		text := edge.getText(edge.issueTicket(), edge.formatMPDName(dashformat.Replay, time.Millisecond, 0))
		testutil.ExpectFailure(t, "dash-js-misses-first-inband-cue-with-value", "lacks the value", func() error {
			if !strings.Contains(text, `value="500"`) {
				return errors.New("the MPD that lists the first cue lacks the value of its emsg box")
			}
			return nil
		})
	})
}

func TestClockOfAScriptPlayerFollowsTheMediaThroughAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		encoder := newDASHEncoder(8)
		edge := startDASHEdge(t, encoder, ampleCapacity)
		ticket, earlyName := edge.issueTicket(), edge.formatMPDName(dashformat.Live, 0, 0)
		initial, _ := edge.getMPD(ticket, earlyName)
		time.Sleep(30 * time.Second)
		newest, lateJoin := edge.options.Timeline.ListRecent(testChannel)[7], dashformat.Selection{Kind: dashformat.Live}
		lateJoin.SetClock(time.Now(), newest, 30*time.Second, newest.GetEnd()-2*newest.TargetDuration)
		for _, name := range []string{earlyName, lateJoin.FormatName()} {
			parsed, _ := edge.getMPD(ticket, name)
			lead, delay := time.Since(testutil.RequireValue(time.Parse(time.RFC3339, parsed.StartTime)))-newest.GetEnd(), parseXMLDuration(parsed.Delay)
			if lead < 0 || lead > 3*newest.TargetDuration/2 || (delay-3*newest.TargetDuration).Abs() > time.Second {
				t.Errorf("%s: the clock is %v after the last segment with a delay of %v, expected one and three target durations", name, lead, delay)
			}
		}
		if builtIn, _ := edge.getMPD(edge.issueTicket(), earlyName, "Origin", ""); builtIn.StartTime != initial.StartTime {
			t.Errorf("the clock of a built-in player has changed from %s to %s", initial.StartTime, builtIn.StartTime)
		}
	})
}

func TestPulledMPDOfAJoinInAnOutageHasTheUsualDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startEdgeWithCDN(t, newDASHEncoder(8).source)
		time.Sleep(30 * time.Second)
		newest, selection := edge.options.Timeline.ListRecent(testChannel)[7], dashformat.Selection{Kind: dashformat.Live, HasMovingClock: true}
		selection.SetClock(time.Now(), newest, 30*time.Second, newest.GetEnd()-2*newest.TargetDuration)
		delay := parseXMLDuration(parseMPD(edge.sendPull(testChannel + "/" + selection.FormatName()).Body.String()).Delay)
		if delay > 4*newest.TargetDuration {
			t.Errorf("the delay of %v, which Shaka Player counts from the last segment, includes the outage", delay)
		}
	})
}

func TestPulledMPDWithAReplayWindowOmitsAnOutageFromItsDelay(t *testing.T) {
	for _, selection := range []dashformat.Selection{{Kind: dashformat.Replay, Start: time.Millisecond}, {Kind: dashformat.Rewind, Start: time.Minute}} {
		synctest.Test(t, func(t *testing.T) {
			edge := startEdgeWithCDN(t, newDASHEncoder(8).source)
			time.Sleep(30 * time.Second)
			newest := edge.options.Timeline.ListRecent(testChannel)[7]
			selection.SetClock(time.Now(), newest, 30*time.Second, newest.GetEnd()-10*time.Second)
			parsed := parseMPD(edge.sendPull(testChannel + "/" + selection.FormatName()).Body.String())
			lead := time.Since(testutil.RequireValue(time.Parse(time.RFC3339, parsed.StartTime))) - newest.GetEnd()
			if delay := parseXMLDuration(parsed.Delay); delay != 10*time.Second || lead.Abs() > 100*time.Millisecond {
				t.Errorf("%s: the delay is %v and the clock is %v after the last segment, expected 10 s and 0", selection.Kind, delay, lead)
			}
		})
	}
}

func TestAvailabilityStartTimeOfAScriptPlayerNeverChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startDASHEdge(t, newDASHEncoder(8), ampleCapacity)
		ticket, name := edge.issueTicket(), edge.formatMPDName(dashformat.Live, 0, 0)
		initial, _ := edge.getMPD(ticket, name)
		time.Sleep(30 * time.Second)
		later, _ := edge.getMPD(ticket, name)
		testutil.ExpectFailure(t, "availability-start-time-changes", "has changed availabilityStartTime", func() error {
			if later.StartTime != initial.StartTime {
				return fmt.Errorf("an outage has changed availabilityStartTime from %s to %s", initial.StartTime, later.StartTime)
			}
			return nil
		})
	})
}

// startBacklogAfterJoin returns the name of the MPD of a join 30 s into a pause, and then saves the backlog.
func startBacklogAfterJoin(edge *testEdge, encoder *dashEncoder, selection dashformat.Selection) string {
	time.Sleep(30 * time.Second)
	newest := edge.options.Timeline.ListRecent(testChannel)[7]
	selection.SetClock(time.Now(), newest, 30*time.Second, newest.GetEnd()-10*time.Second)
	for range 15 {
		encoder.appendEntry()
	}
	synctest.Wait()
	return selection.FormatName()
}

func checkClockAtLivePoint(edge *testEdge, parsed parsedMPD) error {
	recent := edge.options.Timeline.ListRecent(testChannel)
	lead := time.Since(testutil.RequireValue(time.Parse(time.RFC3339, parsed.StartTime))) - recent[len(recent)-1].GetEnd()
	if delay := parseXMLDuration(parsed.Delay); lead.Abs() > 2*time.Second || delay != 10*time.Second {
		return fmt.Errorf("the clock is %v after the last segment with a delay of %v, expected 0 and 10 s", lead, delay)
	}
	return nil
}

func TestClockOfAScriptPlayerFollowsTheMediaThroughABacklog(t *testing.T) {
	for _, selection := range []dashformat.Selection{{Kind: dashformat.Replay, Start: time.Millisecond}, {Kind: dashformat.Rewind, Start: time.Minute}} {
		synctest.Test(t, func(t *testing.T) {
			encoder := newDASHEncoder(8)
			edge := startDASHEdge(t, encoder, ampleCapacity)
			name := startBacklogAfterJoin(edge, encoder, selection)
			parsed, _ := edge.getMPD(edge.issueTicket(), name)
			if err := checkClockAtLivePoint(edge, parsed); err != nil {
				t.Errorf("%s: %v", selection.Kind, err)
			}
			end := *edge.options.Timeline.ListRecent(testChannel)[0]
			end.Duration, end.IsEnd, end.SavedAt = time.Millisecond, true, time.Now()
			encoder.source.Append(end, make([][]byte, end.CountSegments())...)
			synctest.Wait()
			parsed, _ = edge.getMPD(edge.issueTicket(), name)
			if err := checkClockAtLivePoint(edge, parsed); err != nil {
				t.Errorf("%s, after the end: %v", selection.Kind, err)
			}
		})
	}
}

func TestClockOfAPulledMPDReachesTheLivePointAfterABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		encoder := newDASHEncoder(8)
		edge := startEdgeWithCDN(t, encoder.source)
		name := startBacklogAfterJoin(edge, encoder, dashformat.Selection{Kind: dashformat.Rewind, Start: time.Minute, HasMovingClock: true})
		testutil.RequireSuccess(t, checkClockAtLivePoint(edge, parseMPD(edge.sendPull(testChannel+"/"+name).Body.String())))
		fixed := testutil.RequireValue(dashformat.ParseName(name))
		fixed.HasMovingClock = false
		if actual := parseMPD(edge.sendPull(testChannel + "/" + fixed.FormatName()).Body.String()).StartTime; actual != dashformat.FormatTime(time.UnixMilli(fixed.StartUnixMillis)) {
			t.Errorf("the clock of another player has moved to %s", actual)
		}
	})
}

func TestPulledMPDHasAClockThatEveryPlayerResolves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startEdgeWithCDN(t, newDASHEncoder(3).source)
		name := edge.formatMPDName(dashformat.Live, 0, 0)
		clocks := parseMPD(edge.sendPull(testChannel + "/" + name).Body.String()).Clocks
		expected := edge.cdn.SignBaseURL("dash.clock", time.Now().Truncate(time.Hour).Add(2*time.Hour)) + dashformat.TimeFileName
		if len(clocks) != 1 || clocks[0].URL != expected {
			t.Fatalf("got the clocks %v, expected only %s", clocks, expected)
		}
		if actual := edge.sendPull("dash.clock/" + dashformat.TimeFileName).Body.String(); actual != dashformat.FormatTime(time.Now()) {
			t.Errorf("the clock answers %q", actual)
		}
		if status := edge.sendPull("dash.clock/" + name).Code; status == http.StatusOK || media.ValidateChannelName("dash.clock") == nil {
			t.Errorf("an MPD under the clock's signature has status %d, expected a refusal for a name that no channel can have", status)
		}
	})
}
