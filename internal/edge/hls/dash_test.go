package hls

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"path"
	"path/filepath"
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

var mpdDirectory = flag.String("mpd-directory", "", "write the MPDs of the tests there, for a schema validator")

var libavformatFields = []string{"User-Agent", "Lavf/59.27.100", "Origin", ""}

func (e *testEdge) getMPD(ticket, name string, fields ...string) (parsedMPD, string) {
	e.t.Helper()
	text := e.getText(ticket, name, fields...)
	if *mpdDirectory != "" {
		testutil.RequireSuccess(e.t, os.WriteFile(filepath.Join(*mpdDirectory, fmt.Sprintf("%x.mpd", rand.Uint64())), []byte(text), 0o600))
	}
	return parseMPD(text), text
}

func expectContains(t *testing.T, text string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			t.Errorf("expected %s in\n%s", part, text)
		}
	}
}

// A viewer follows a channel with restarts, gaps and late audio. It must get each saved file once, in order, and at a time that never changes.
func TestDASHViewerGetsEverySavedFileAtAStableTime(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				random, encoder := rand.New(rand.NewPCG(seed, 0)), newDASHEncoder(1)
				edge := startDASHEdge(t, encoder, ampleCapacity)
				ticket, name := edge.issueTicket(), edge.formatMPDName(dashformat.Live, 0, 0)
				startTimes, periodStarts, expectedCounts := map[string]time.Duration{}, map[string]string{}, map[string]int{"1": 1, "audio": 1}
				received := map[string][]mpdSegment{}
				for step := range 60 {
					parsed, _ := edge.getMPD(ticket, name)
					for _, period := range parsed.Periods {
						if known, isKnown := periodStarts[period.ID]; isKnown && known != period.Start {
							t.Fatalf("period %s has moved from %s to %s", period.ID, known, period.Start)
						}
						periodStarts[period.ID] = period.Start
					}
					for directory := range expectedCounts {
						for _, segment := range parsed.listSegments(directory) {
							known, isKnown := startTimes[segment.uri]
							if startTimes[segment.uri] = segment.start; isKnown && known != segment.start {
								t.Fatalf("%s has moved from %v to %v", segment.uri, known, segment.start)
							} else if isKnown {
								continue
							}
							if earlier := received[directory]; len(earlier) > 0 && segment.start <= earlier[len(earlier)-1].start {
								t.Fatalf("%s starts at %v, before its predecessor", segment.uri, segment.start)
							}
							received[directory] = append(received[directory], segment)
							edge.expectStatus(ticket, segment.initURI, http.StatusOK)
							if body := edge.getText(ticket, segment.uri); !strings.HasPrefix(body, string(formatMedia(directory, segment.ticks))) {
								t.Fatalf("%s has the bytes %.20q of another file", segment.uri, body)
							}
						}
					}
					encoder.gapIndexes, encoder.defersAudio = nil, !encoder.defersAudio && step < 55 && random.IntN(5) == 0
					if choice := random.IntN(12); choice == 0 && encoder.audioOffset == int64(expectedCounts["audio"]-step-1) && step < 55 {
						encoder.restartAt(time.Duration(random.IntN(3)) * time.Hour)
					} else if choice == 1 {
						encoder.gapIndexes = []int{1}
					}
					if time.Sleep(feedtest.SegmentDuration); step < 59 {
						entry := encoder.appendEntry()
						expectedCounts["1"], expectedCounts["audio"] = expectedCounts["1"]+1-len(encoder.gapIndexes), expectedCounts["audio"]+len(entry.Tracks[0].Files)
					}
					synctest.Wait()
				}
				for directory, expected := range expectedCounts {
					if len(received[directory]) != expected {
						t.Errorf("got %d files of %s, expected %d", len(received[directory]), directory, expected)
					}
				}
			})
		})
	}
}

// The tracks have inferred names until the encoder's multivariant playlist arrives.
func TestMPDListsAllAudioOfATrackThatIsRenamedWithinAPeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const entryCount = 4
		encoder := newDASHEncoder(1)
		encoder.nameSuffix = " declared"
		encoder.appendEntries(entryCount - 1)
		edge := startDASHEdge(t, encoder, ampleCapacity)
		ticket := edge.issueTicket()
		parsed, text := edge.getMPD(ticket, edge.formatMPDName(dashformat.Live, 0, 0))
		segments := parsed.listSegments("audio")
		if len(segments) != entryCount || strings.Count(text, `contentType="audio"`) != 1 || strings.Count(text, `contentType="text"`) != 2 {
			t.Fatalf("got %d audio segments, expected %d in one set, and both subtitle tracks, in\n%s", len(segments), entryCount, text)
		}
		for _, segment := range segments {
			edge.expectStatus(ticket, segment.initURI, http.StatusOK)
			if body := edge.getText(ticket, segment.uri); !strings.HasPrefix(body, string(formatMedia("audio", segment.ticks))) {
				t.Errorf("%s has the bytes %.20q of another file", segment.uri, body)
			}
		}
	})
}

func TestMPDDescribesTracksEventsAndPathways(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		encoder := newDASHEncoder(2)
		encoder.tags = fmt.Sprintf("#EXT-X-DATERANGE:ID=\"<1>\",START-DATE=%q,PLANNED-DURATION=60,SCTE35-OUT=0xFC3011\n#EXT-X-CUE-OUT:30\n", time.Now().Add(time.Second).Format(time.RFC3339))
		encoder.appendEntries(1)
		edge := startDASHEdge(t, encoder, ampleCapacity)
		ticket, name := edge.issueTicket(), edge.formatMPDName(dashformat.Live, 0, 0)
		parsed, text := edge.getMPD(ticket, name)
		expectContains(t, text, "urn:dvb:dash:profile:dvb-dash:2014", `frameRate="30000/1001"`, `audioSamplingRate="48000"`, `audio_channel_configuration:2011" value="2"`, `codecs="wvtt"`,
			`presentationTime="4000" duration="30000">#EXT-X-CUE-OUT:30<`, `duration="60000"><Signal xmlns="http://www.scte.org/schemas/35/2016"><Binary>/DAR</Binary>`, `<UTCTiming`)
		if label := parsed.Periods[0].Sets[1].Label; label != `<English & "more">` {
			t.Errorf("the audio has the label %q, expected its name", label)
		}
		if len(parsed.BaseURLs) != 2 || parsed.BaseURLs[1] != "https://edge-2.test:443/hls/"+ticket+"/" || parsed.Locations[1] != parsed.BaseURLs[1]+name {
			t.Errorf("got the base URLs %q and the locations %q, expected this edge and the backup", parsed.BaseURLs, parsed.Locations)
		}
		if pinned, _ := edge.getMPD(edge.issueTicket(), name, libavformatFields...); len(pinned.BaseURLs) != 1 || pinned.Steering != "" {
			t.Errorf("libavformat got the base URLs %q and the steering URL %q, expected only this edge", pinned.BaseURLs, pinned.Steering)
		}
		encoder.appendEntries(22)
		if _, text = edge.getMPD(ticket, name); strings.Contains(text, "CUE-OUT") || !strings.Contains(text, "<Binary>/DAR") {
			t.Errorf("expected only the date range, which has not ended, got\n%s", text)
		}
		if clock := edge.getText(ticket, "time"); clock != dashformat.FormatTime(time.Now()) {
			t.Errorf("the clock shows %q, expected the present", clock)
		}
		for _, target := range []string{name, "time"} {
			edge.expectStatus("invalid", target, http.StatusForbidden)
		}
		for _, target := range []string{"live.mpd", "clip_0_0_5_5_0.mpd", "live_-1_0_0_0_0.mpd", "0/dash-1-1-90000-0.m4s", "0/dash-1-1-0-0.m4s", "0/dash-99-1-90000-9223372036854775807.m4s"} {
			edge.expectStatus(ticket, target, http.StatusNotFound)
		}
	})
}

func TestMPDRepeatsTheProtectionOfItsInitSections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const widevineID, keyID = "edef8ba9-79d6-4ace-a3c8-27dcd51d21ed", "00112233-4455-6677-8899-aabbccddeeff"
		encoder := newDASHEncoder(0)
		section := testutil.RequireValue(mp4.DecodeFile(bytes.NewReader(encoder.audioInit))).Init
		header := testutil.RequireValue(mp4.NewPsshBox(widevineID, nil, []byte("data")))
		testutil.RequireValue(mp4.InitProtect(section, make([]byte, 16), make([]byte, 16), "cbcs", testutil.RequireValue(mp4.NewUUIDFromString(keyID)), []*mp4.PsshBox{header}))
		var buffer bytes.Buffer
		testutil.RequireSuccess(t, section.Encode(&buffer))
		encoder.audioInit, encoder.keys = buffer.Bytes(), "#EXT-X-KEY:METHOD=SAMPLE-AES,URI=\"data:,\",KEYFORMAT=\"com.microsoft.playready\"\n"
		encoder.appendEntries(1)
		edge := startDASHEdge(t, encoder, ampleCapacity)
		_, text := edge.getMPD(edge.issueTicket(), edge.formatMPDName(dashformat.Live, 0, 0))
		expectContains(t, text, `mp4protection:2011" value="cbcs" cenc:default_KID="`+keyID+`"`, `"urn:uuid:`+widevineID+`"><cenc:pssh>AAAAJHBzc2gAAAAA7e+LqXnWSs6jyCfc1R0h7QAAAARkYXRh<`, "urn:uuid:9a04f079")
	})
}

func TestMPDHasTheSystemHeadersThatOnlyTheDefaultKeysLinesHave(t *testing.T) {
	const keyID, widevineBox = "00112233445566778899aabbccddeeff", "AAAAJHBzc2gAAAAA7e+LqXnWSs6jyCfc1R0h7QAAAARkYXRh"
	for lineKeyID, expectedCount := range map[string]int{keyID: 2, strings.Repeat("1", 32): 0} {
		synctest.Test(t, func(t *testing.T) {
			encoder := newDASHEncoder(0)
			section := testutil.RequireValue(mp4.DecodeFile(bytes.NewReader(encoder.audioInit))).Init
			testutil.RequireValue(mp4.InitProtect(section, make([]byte, 16), make([]byte, 16), "cbcs", testutil.RequireValue(mp4.NewUUIDFromString(keyID)), nil))
			var buffer bytes.Buffer
			testutil.RequireSuccess(t, section.Encode(&buffer))
			const line = "#EXT-X-KEY:METHOD=SAMPLE-AES,URI=\"data:text/plain;base64,%s\",KEYID=0x%s,KEYFORMAT=%q\n"
			encoder.audioInit = buffer.Bytes()
			encoder.keys = fmt.Sprintf(line+line, widevineBox, lineKeyID, "urn:uuid:edef8ba9-79d6-4ace-a3c8-27dcd51d21ed", "ZGF0YQ==", lineKeyID, "com.microsoft.playready")
			encoder.appendEntries(1)
			edge := startDASHEdge(t, encoder, ampleCapacity)
			_, text := edge.getMPD(edge.issueTicket(), edge.formatMPDName(dashformat.Live, 0, 0))
			if count := strings.Count(text, ">"+widevineBox+"<") + strings.Count(text, ">AAAAJHBzc2gAAAAAmgTweZhAQoarkuZb4IhflQAAAARkYXRh<"); count != expectedCount {
				t.Errorf("with the key ID %s the MPD has %d pssh boxes, expected %d: %s", lineKeyID, count, expectedCount, text)
			}
		})
	}
}

func TestWebVTTIsServedAsFMP4AtTheTimeOfItsVideo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startDASHEdge(t, newDASHEncoder(2), ampleCapacity)
		ticket := edge.issueTicket()
		parsed, _ := edge.getMPD(ticket, edge.formatMPDName(dashformat.Live, 0, 0))
		segment := parsed.listSegments("subtitles")[1]
		file := testutil.RequireValue(mp4.DecodeFile(strings.NewReader(edge.getText(ticket, segment.initURI) + edge.getText(ticket, segment.uri))))
		var actual []string
		for _, sample := range testutil.RequireValue(file.Segments[0].Fragments[0].GetFullSamples(file.Init.Moov.Mvex.Trex)) {
			actual = append(actual, fmt.Sprintf("%d+%d %s", sample.DecodeTime, sample.Dur, bytes.Map(func(character rune) rune { return max(character, ' ') }, sample.Data[4:])))
		}
		if expected := []string{"3602000+500 vtte", "3602500+500 vttc    sttgline:0    paylGol", "3603000+1000 vtte"}; !slices.Equal(actual, expected) || segment.start != 2*time.Second {
			t.Errorf("got the samples %q at %v, expected %q at 2s", actual, segment.start, expected)
		}
	})
}

func TestMPDKeepsItsSegmentsAvailableWhileTheStreamIsBehindTheClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		encoder := newDASHEncoder(8)
		edge := startDASHEdge(t, encoder, ampleCapacity)
		ticket, name := edge.issueTicket(), edge.formatMPDName(dashformat.Live, 0, 0)
		time.Sleep(time.Minute)
		encoder.appendEntries(2)
		parsed, _ := edge.getMPD(ticket, name)
		clock := time.Since(time.UnixMilli(testutil.RequireValue(dashformat.ParseName(name)).StartUnixMillis))
		if first, windowStart := parsed.listSegments("0")[0], clock-parseXMLDuration(parsed.Depth); windowStart > first.start || windowStart < first.start-2*feedtest.SegmentDuration {
			t.Errorf("the time shift buffer begins at %v, expected just before the first segment at %v", windowStart, first.start)
		}
	})
}

func TestRewindReplayAndClipListTheirIntervals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		encoder := newDASHEncoder(40)
		edge := startDASHEdge(t, encoder, ampleCapacity)
		expectInterval := func(kind dashformat.Kind, start, end time.Duration, expected string, fields ...string) {
			t.Helper()
			ticket := edge.issueTicket()
			parsed, _ := edge.getMPD(ticket, edge.formatMPDName(kind, start, end), fields...)
			segments := parsed.listSegments("2")
			first := segments[0]
			if actual := fmt.Sprintf("%s %v-%v from %v, duration %q, update %q", parsed.Type, first.start, segments[len(segments)-1].end, media.ConvertTicks(first.ticks, videoTimeScale)-time.Hour, parsed.Duration, parsed.Update); actual != expected {
				t.Errorf("%s: got %s, expected %s", kind, actual, expected)
			}
			if body := edge.getText(ticket, first.uri, fields...); !strings.HasPrefix(body, string(formatMedia("2", first.ticks))) {
				t.Errorf("%s has the bytes %.20q of another file", first.uri, body)
			}
		}
		expectInterval(dashformat.Live, 0, 0, `dynamic 1m8s-1m20s from 1m8s, duration "", update "PT2S"`)
		expectInterval(dashformat.Live, 75*time.Second, 0, `dynamic 1m14s-1m20s from 1m14s, duration "", update "PT2S"`)
		expectInterval(dashformat.Rewind, time.Minute, 0, `dynamic 20s-1m20s from 20s, duration "", update "PT2S"`)
		expectInterval(dashformat.Replay, 11*time.Second, 0, `dynamic 0s-1m20s from 0s, duration "", update "PT2S"`)
		expectInterval(dashformat.Replay, 11*time.Second, 0, `dynamic 10s-22s from 10s, duration "", update "PT2S"`, libavformatFields...)
		expectInterval(dashformat.Clip, 11*time.Second, 20*time.Second, `static 0s-10s from 10s, duration "PT10S", update ""`)
		end := *encoder.appendEntry()
		end.Duration, end.IsEnd = time.Millisecond, true
		encoder.source.Append(end, make([][]byte, end.CountSegments())...)
		synctest.Wait()
		expectInterval(dashformat.Replay, 11*time.Second, 0, `dynamic 0s-1m22s from 0s, duration "", update "PT2S"`)
		expectInterval(dashformat.Replay, 77*time.Second, 0, `dynamic 1m16s-1m22s from 1m16s, duration "", update ""`, libavformatFields...)
		ticket := edge.issueTicket()
		ended, text := edge.getMPD(ticket, edge.formatMPDName(dashformat.Live, 0, 0))
		expectContains(t, text, `<Event id="3" presentationTime="81000" duration="3600000">`)
		expectContains(t, text, `start="PT0S" duration="PT82.25S">`)
		if behind, _ := edge.getMPD(ticket, path.Base(ended.Locations[0])); behind.Type != "dynamic" {
			t.Errorf("the MPD is %s before the viewer has requested the last segment, expected dynamic", behind.Type)
		}
		edge.getText(ticket, ended.listSegments("0")[len(ended.listSegments("0"))-1].uri)
		ended, _ = edge.getMPD(ticket, path.Base(ended.Locations[0]))
		if final, _ := edge.getMPD(ticket, path.Base(ended.Locations[0])); ended.Type != "dynamic" || final.Type != "static" || final.Update != "" || !slices.Equal(final.listSegments("0"), ended.listSegments("0")) {
			t.Errorf("the ended MPD is %s, and that at its Location %s, expected a dynamic and a static one with the same segments", ended.Type, final.Type)
		} else if ended.Duration != "PT82S" || final.Duration != "PT82S" {
			t.Errorf("expected mediaPresentationDuration in the last dynamic and the static MPD, got %q and %q", ended.Duration, final.Duration)
		}
	})
}

func TestDASHViewerAboveItsShareGetsALowerRenditionWithItsInitSection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		encoder := newDASHEncoder(3)
		edge := startDASHEdge(t, encoder, 600_000)
		ticket := edge.issueTicket()
		parsed, _ := edge.getMPD(ticket, edge.formatMPDName(dashformat.Live, 0, 0))
		// The player has the substitute's section when it requests the second file.
		for _, step := range []struct{ requested, expected, segmentIndex int }{{2, 1, 1}, {0, 0, 2}} {
			segment := parsed.listSegments(fmt.Sprint(step.requested))[step.segmentIndex]
			response := edge.expectStatus(ticket, segment.uri, http.StatusOK)
			expected := formatInitSection(step.expected, 1) + string(formatMedia(fmt.Sprint(step.expected), segment.ticks))
			if !strings.HasPrefix(response.Body.String(), expected) || response.Header().Get("Cache-Control") != "no-store" {
				t.Errorf("%s begins with %.20q and has Cache-Control %q, expected %q and no-store", segment.uri, response.Body, response.Header().Get("Cache-Control"), expected)
			}
		}
		other := edge.issueTicket()
		edge.expectStatus(other, parsed.listSegments("2")[2].uri, http.StatusServiceUnavailable, "Origin", "")
	})
}

func TestNextDASHSegmentWaitsForItsEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		encoder := newDASHEncoder(3)
		edge := startDASHEdge(t, encoder, ampleCapacity)
		ticket, name := edge.issueTicket(), edge.formatMPDName(dashformat.Live, 0, 0)
		parsed, _ := edge.getMPD(ticket, name, libavformatFields...)
		last := parsed.listSegments("0")[2]
		formatURI := func(distance int64) string {
			return strings.Replace(last.uri, fmt.Sprint(last.ticks), fmt.Sprint(last.ticks+distance*2*videoTimeScale), 1)
		}
		edge.getText(ticket, last.uri, libavformatFields...)
		go encoder.appendEntries(3)
		if parsed, _ = edge.getMPD(ticket, name, libavformatFields...); len(parsed.listSegments("0")) != 4 {
			t.Errorf("the reload of libavformat lists %d segments, expected a fourth", len(parsed.listSegments("0")))
		}
		edge.expectStatus(edge.issueTicket(), formatURI(2), http.StatusOK)
		edge.expectStatus(ticket, formatURI(3), http.StatusNotFound, libavformatFields...)
		time.Sleep(time.Second)
	})
}

func TestCDNPullsAnMPDWithoutPathwaysAndEachSegmentUnderOneURL(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startEdgeWithCDN(t, newDASHEncoder(3).source)
		parsed := parseMPD(edge.sendPull(testChannel + "/" + edge.formatMPDName(dashformat.Live, 0, 0)).Body.String())
		if len(parsed.BaseURLs) > 0 || parsed.Steering != "" {
			t.Errorf("the shared MPD has the base URLs %q and the steering URL %q, expected none", parsed.BaseURLs, parsed.Steering)
		}
		uri := parsed.listSegments("1")[0].uri
		for target, expected := range map[string]int{
			uri: http.StatusOK, parsed.listSegments("audio")[0].uri: http.StatusOK, parsed.listSegments("subtitles")[0].uri: http.StatusOK, "time": http.StatusOK,
			uri + "?v=1": http.StatusNotFound, "0" + uri: http.StatusNotFound, strings.Replace(uri, "dash-", "dash-0", 1): http.StatusNotFound, "9" + uri[1:]: http.StatusNotFound,
		} {
			if actual := edge.sendPull(testChannel + "/" + target).Code; actual != expected {
				t.Errorf("%s: got status %d, expected %d", target, actual, expected)
			}
		}
		viewer, _ := edge.getMPD(edge.issueTicket(), edge.formatMPDName(dashformat.Live, 0, 0))
		expectContains(t, viewer.BaseURLs[len(viewer.BaseURLs)-1], "https://cdn.test/hls/")
	})
}

func TestSteeringManifestMovesADASHPlayerFromItsFailedEdge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backup := startEdgeWithID(t, newDASHEncoder(3).source, ampleCapacity, backupID)
		backup.failedEdge.Store(uint64(primaryID))
		primary := hlsformat.FormatPathwayID(primaryID)
		var manifest hlsformat.Manifest
		text := backup.getText(backup.issueTicket(), "steering.json?dash=1&_DASH_pathway="+url.QueryEscape(`"`+primary+","+primary+`"`))
		testutil.RequireSuccess(t, json.Unmarshal([]byte(text), &manifest))
		if manifest.Priority[0] != hlsformat.FormatPathwayID(backupID) || !strings.Contains(manifest.ReloadURI, "dash=1") || strings.Contains(text, ".m3u8") {
			t.Errorf("got %s, expected the backup first, and no URL of HLS", text)
		}
	})
}

func TestMPDOfMPEGTSNamesTheContainer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startTestEdge(t, newTestSource(2, media.ContainerMPEGTS), ampleCapacity)
		synctest.Wait()
		expectContains(t, edge.expectStatus(edge.issueTicket(), edge.formatMPDName(dashformat.Live, 0, 0), http.StatusNotAcceptable).Body.String(), "got mpegts")
	})
}

func TestRewindMPDStaysEndedWhenTheChannelStartsAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		encoder := newDASHEncoder(20)
		edge := startDASHEdge(t, encoder, ampleCapacity)
		selection := dashformat.Selection{Kind: dashformat.Rewind, Start: time.Minute, NextPeriod: encoder.discontinuity + 1}
		end := *encoder.appendEntry()
		end.Duration, end.IsEnd = time.Millisecond, true
		encoder.source.Append(end, make([][]byte, end.CountSegments())...)
		synctest.Wait()
		ended, _ := edge.getMPD(edge.issueTicket(), selection.FormatName())
		encoder.restartAt(0)
		encoder.appendEntries(20)
		later, text := edge.getMPD(edge.issueTicket(), selection.FormatName())
		if expectContains(t, text, `start="PT0S" duration="PT42.25S">`); !slices.Equal(later.listSegments(""), ended.listSegments("")) {
			t.Errorf("expected the segments of the ended stream in\n%s", text)
		}
	})
}
