package ingest

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// dashSegmentLength samples last 2 s.
const dashSegmentLength = 50

// dashEncoder describes how a packager names and lists its segments.
type dashEncoder struct {
	sources               []cmafSource
	hasTimeline, usesTime bool
	windowLength          int
	// periodLength, unless 0, is the number of segments in each period.
	periodLength int
	directory    string
}

func (e *dashEncoder) getTicks(segment int) int64 {
	return e.sources[0].firstTimestamp.Milliseconds() + 2000*int64(segment)
}

func (e *dashEncoder) formatSegmentPath(source cmafSource, segment int) string {
	if e.usesTime {
		return fmt.Sprintf("%s%s/%d.m4s", e.directory, source.name, e.getTicks(segment))
	}
	return fmt.Sprintf("%s%s/%05d.m4s", e.directory, source.name, segment+1)
}

// formatMPD returns the version that follows segmentCount segments.
func (e *dashEncoder) formatMPD(segmentCount int, mpdType string) []byte {
	text := fmt.Appendf(nil, `<?xml version="1.0"?><MPD xmlns="urn:mpeg:dash:schema:mpd:2011" type="%s"><BaseURL>https://cdn.test/live/</BaseURL>`, mpdType)
	for first := max(0, segmentCount-e.windowLength); first < max(1, segmentCount); {
		end, template := segmentCount, `media="$RepresentationID$/$Number%05d$.m4s"`
		if e.periodLength > 0 {
			end = min(end, (first/e.periodLength+1)*e.periodLength)
		}
		if e.usesTime {
			template = `media="$RepresentationID$/$Time$.m4s"`
		}
		if template = `<SegmentTemplate timescale="1000" initialization="$RepresentationID$/init.mp4" ` + template; e.hasTimeline {
			template += fmt.Sprintf(` startNumber="%d"><SegmentTimeline><S t="%d" d="2000" r="%d"/></SegmentTimeline></SegmentTemplate>`, first+1, e.getTicks(first), end-first-1)
		} else {
			template += ` duration="2000"/>`
		}
		text = fmt.Appendf(text, `<Period><AdaptationSet contentType="video">%[1]s<Representation id="high" bandwidth="300000"/><Representation id="low" bandwidth="100000"/></AdaptationSet>
			<AdaptationSet mimeType="audio/mp4" lang="es"><Role schemeIdUri="urn:mpeg:dash:role:2011" value="main"/><Representation id="audio" codecs="opus" bandwidth="32000">%[1]s</Representation></AdaptationSet></Period>`, template)
		first = max(end, 1)
	}
	return append(text, "</MPD>"...)
}

// pushStream sends segmentCount segments in real time. afterUpload is called after each acknowledged segment.
func (e *dashEncoder) pushStream(p *formatPublisher, random *rand.Rand, segmentCount int, afterUpload func(segment int)) {
	for _, source := range e.sources {
		p.expectAccepted(e.directory+source.name+"/init.mp4", source.encodeHeader())
	}
	if !e.hasTimeline {
		p.expectAccepted(e.directory+"live.mpd", e.formatMPD(0, "dynamic"))
	}
	for segment := range segmentCount {
		time.Sleep(dashSegmentLength * sampleDuration)
		// A packager can list a segment before it uploads it.
		listsFirst := e.hasTimeline && segment > 0 && random.IntN(4) == 0
		if listsFirst {
			p.expectAccepted(e.directory+"live.mpd", e.formatMPD(segment+1, "dynamic"))
		}
		for _, index := range random.Perm(len(e.sources)) {
			p.expectAccepted(e.formatSegmentPath(e.sources[index], segment), e.sources[index].encodeFragment(segment*dashSegmentLength, dashSegmentLength))
			afterUpload(segment)
		}
		if e.hasTimeline && !listsFirst {
			p.expectAccepted(e.directory+"live.mpd", e.formatMPD(segment+1, "dynamic"))
		}
	}
	p.expectAccepted(e.directory+"live.mpd", e.formatMPD(segmentCount, "static"))
	time.Sleep(time.Minute)
}

func newRandomDASHEncoder(random *rand.Rand) *dashEncoder {
	hasTimeline := random.IntN(3) > 0
	return &dashEncoder{
		sources: newCMAFSources(dashSegmentLength, chooseValue(random, 0, 1_800_000_000*time.Second)), hasTimeline: hasTimeline, usesTime: hasTimeline && random.IntN(2) == 0,
		windowLength: chooseValue(random, 3, 5, 1000), directory: chooseValue(random, "", "@run/", "event/"),
	}
}

func TestDASHPushKeepsEverySample(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		const segmentCount = 40
		p, encoder := startFormatPublisher(t), newRandomDASHEncoder(random)
		t.Logf("%+v", encoder)
		encoder.pushStream(p, random, segmentCount, func(int) {})
		p.expectSamples(encoder.sources, 0, segmentCount*dashSegmentLength)
		p.expectOneCleanStream()
		if entry := p.sink.listSubmissions()[0]; entry.Renditions[0].Bitrate != 132_000 || entry.Tracks[0].Language != "es" || !entry.Tracks[0].IsDefault {
			t.Errorf("got the renditions %+v and the tracks %+v, expected those of the MPD", entry.Renditions, entry.Tracks)
		}
	})
}

func TestAcknowledgedDASHSegmentsSurviveCrashes(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		const segmentCount = 20
		p, encoder := startFormatPublisher(t), newRandomDASHEncoder(random)
		t.Logf("%+v", encoder)
		encoder.pushStream(p, random, segmentCount, func(segment int) {
			if segment > 1 && random.IntN(15) == 0 {
				p.crashAndRestart()
			}
		})
		p.expectSamples(encoder.sources, 0, segmentCount*dashSegmentLength)
	})
}

func TestStaticMPDCanOvertakeTheLastSegment(t *testing.T) {
	for _, hasTimeline := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			p, encoder := startFormatPublisher(t), &dashEncoder{sources: newCMAFSources(dashSegmentLength, 0), hasTimeline: hasTimeline, windowLength: 5}
			uploadCount := 0
			encoder.pushStream(p, rand.New(rand.NewPCG(0, 0)), 4, func(int) {
				if uploadCount++; uploadCount == 10 {
					p.expectAccepted("live.mpd", encoder.formatMPD(4, "static"))
					time.Sleep(100 * time.Millisecond)
				}
			})
			p.expectSamples(encoder.sources, 0, 4*dashSegmentLength)
			p.expectOneCleanStream()
		})
	}
}

func TestEachPeriodOfADASHPushIsADiscontinuity(t *testing.T) {
	for _, usesTime := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			p, encoder := startFormatPublisher(t), &dashEncoder{sources: newCMAFSources(dashSegmentLength, 0), hasTimeline: true, usesTime: usesTime, windowLength: 3, periodLength: 4}
			encoder.pushStream(p, rand.New(rand.NewPCG(0, 0)), 10, func(int) {})
			p.expectSamples(encoder.sources, 0, 10*dashSegmentLength)
			if actual, expected := p.sink.formatTimeline(), "|2xx 2xx 2xx 2xx |2xx 2xx 2xx 2xx |2xx 2xx"; actual != expected {
				t.Errorf("got the timeline %q, expected %q", actual, expected)
			}
		})
	}
}

func TestMPDBesideHLSPlaylistsIsIgnored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, encoder := startFormatPublisher(t), &dashEncoder{sources: newCMAFSources(dashSegmentLength, 0)[:1], hasTimeline: true, windowLength: 5}
		source, playlist := encoder.sources[0], "#EXTM3U\n#EXT-X-MAP:URI=\"init.mp4\"\n"
		p.expectAccepted("low/init.mp4", source.encodeHeader())
		for segment := range 4 {
			time.Sleep(2 * time.Second)
			p.expectAccepted(encoder.formatSegmentPath(source, segment), source.encodeFragment(segment*dashSegmentLength, dashSegmentLength))
			p.expectAccepted("live.mpd", encoder.formatMPD(segment+1, "dynamic"))
			time.Sleep(100 * time.Millisecond)
			playlist += fmt.Sprintf("#EXTINF:2,\n%05d.m4s\n", segment+1)
			p.expectAccepted("low/index.m3u8", []byte(playlist))
		}
		p.expectAccepted("live.mpd", []byte("no XML"))
		time.Sleep(time.Minute)
		if status := p.getChannelStatus(); p.sink.formatTimeline() != "|2x 2x 2x 2x" || status.ErrorCount > 0 || !strings.Contains(fmt.Sprint(status), "files of the type .mpd") {
			t.Errorf("got the timeline %q and the status %+v, expected one rendition, and the MPD as not carried", p.sink.formatTimeline(), status)
		}
	})
}

func TestSCTE35EventOfAnMPDBecomesATag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, encoder := startFormatPublisher(t), &dashEncoder{sources: newCMAFSources(dashSegmentLength, 0), hasTimeline: true, windowLength: 5}
		for segment := range 3 {
			time.Sleep(2 * time.Second)
			for _, source := range encoder.sources {
				p.expectAccepted(source.name+"/init.mp4", source.encodeHeader())
				p.expectAccepted(encoder.formatSegmentPath(source, segment), source.encodeFragment(segment*dashSegmentLength, dashSegmentLength))
			}
			// The text has a byte-order mark and CRLF.
			p.expectAccepted("live.MPD", []byte("\uFEFF"), bytes.Replace(encoder.formatMPD(segment+1, "dynamic"), []byte("<Period>"), []byte("<Period>\r\n"+
				`<EventStream timescale="10"><Event presentationTime="20"><s:Signal xmlns:s="urn:scte"><s:Binary>/DAR</s:Binary></s:Signal></Event></EventStream>`), 1))
		}
		time.Sleep(time.Second)
		var tags []string
		for _, entry := range p.sink.listSubmissions() {
			tags = append(tags, entry.Tags)
		}
		if actual, expected := strings.Join(tags, "|"), "|#EXT-OATCLS-SCTE35:/DAR\n|"; actual != expected {
			t.Errorf("the entries have the tags %q, expected %q", actual, expected)
		}
	})
}

func TestMalformedMPDIsRefusedWithItsField(t *testing.T) {
	valid := string((&dashEncoder{sources: newCMAFSources(50, 0), hasTimeline: true, windowLength: 5}).formatMPD(3, "dynamic"))
	for _, testCase := range [][3]string{
		{"</MPD>", "", "MPD must be XML"},
		{`timescale="1000"`, `timescale="0"`, `Representation "high": SegmentTemplate@timescale must be a whole number from 1 to 4294967295, got "0"`},
		{`d="2000"`, `d="2 s"`, "S@d"},
		{`r="2"`, `r="-x"`, "S@r"},
		{`r="2"`, `r="-1"/><S d="2000"`, "S@t after a negative S@r"},
		{valid, "<MPD/>", "at least one Period"},
		{`bandwidth="300000"`, `bandwidth="8 Mbps"`, "@bandwidth"},
		{`$Number%05d$`, "all", "SegmentTemplate@media must have $Number$"},
		{` media=`, ` other=`, "SegmentTemplate@media is missing"},
		{`id="high"`, "", "@id"},
	} {
		synctest.Test(t, func(t *testing.T) {
			code, text := startFormatPublisher(t).sendUpload("final/live.mpd", strings.NewReader(strings.Replace(valid, testCase[0], testCase[1], 1)))
			if code != http.StatusBadRequest || !strings.Contains(text, testCase[2]) {
				t.Errorf("%s got %d %q, expected status 400 and %q", testCase[1], code, text, testCase[2])
			}
		})
	}
}

func FuzzDASHPush(f *testing.F) {
	for _, encoder := range []dashEncoder{{windowLength: 1}, {hasTimeline: true, windowLength: 3, periodLength: 1}, {hasTimeline: true, usesTime: true, windowLength: 2}} {
		encoder.sources = newCMAFSources(2, 0)
		f.Add(encoder.formatMPD(1, "dynamic"), encoder.formatMPD(2, "static"))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		fuzzUploads(t, func(p *formatPublisher) {
			source := newCMAFSources(50, 0)[0]
			p.sendUpload("fuzzed/low/init.mp4", bytes.NewReader(source.encodeHeader()))
			for index, body := range [][]byte{first, second} {
				p.sendUpload(fmt.Sprintf("fuzzed/low/%05d.m4s", index+1), bytes.NewReader(source.encodeFragment(50*index, 50)))
				p.sendUpload("fuzzed/live.mpd", bytes.NewReader(body))
				time.Sleep(2 * time.Second)
			}
		})
	})
}
