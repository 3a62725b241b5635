package ingest

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

var endOfTrack = []byte("\x00\x00\x00\x08mfra")

// streamTrack sends sampleCount samples in real time, in requests that last as long as their connections. Each connection fails
// with failureChance at a keyframe, within the next fragment. The next one repeats the header, and can repeat the last fragment.
func (p *formatPublisher) streamTrack(path string, source cmafSource, fragmentLength, sampleCount int, random *rand.Rand, failureChance float64) {
	var requests sync.WaitGroup
	defer requests.Wait()
	connect := func() *io.PipeWriter {
		reader, writer := io.Pipe()
		requests.Go(func() {
			if code, text := p.sendUpload("final/"+path, reader); code != http.StatusOK && !strings.Contains(text, "upload is incomplete") {
				p.t.Errorf("%s got %d %q, expected status 200", path, code, text)
			}
			_ = reader.Close()
		})
		_, _ = writer.Write(source.encodeHeader())
		return writer
	}
	writer := connect()
	for index := 0; index < sampleCount; index += fragmentLength {
		time.Sleep(time.Duration(fragmentLength) * sampleDuration)
		fragment := source.encodeFragment(index, min(fragmentLength, sampleCount-index))
		if index > 0 && index%100 == 0 && random.Float64() < failureChance {
			_, _ = writer.Write(fragment[:random.IntN(len(fragment))])
			writer.CloseWithError(errors.New("connection reset"))
			requests.Wait()
			writer = connect()
			if random.IntN(2) == 0 {
				_, _ = writer.Write(source.encodeFragment(index-fragmentLength, fragmentLength))
			}
		}
		_, _ = writer.Write(fragment)
	}
	_, _ = writer.Write(endOfTrack)
	_ = writer.Close()
}

func TestCMAFStreamsKeepEverySampleThroughReconnects(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		const sampleCount = 1000
		keyframeInterval := chooseValue(random, 25, 50, 50, 100)
		sources := newCMAFSources(keyframeInterval, chooseValue(random, 0, 10*time.Hour, 1_800_000_000*time.Second))
		fragmentLength, pathFormat := chooseValue(random, 1, 5, 25, keyframeInterval), chooseValue(random, "Streams(%s.cmfv)", "@run/live.isml/Streams(%s)", "%s.cmfv")
		t.Logf("keyframes every %d samples, fragments of %d, path %s", keyframeInterval, fragmentLength, pathFormat)
		p := startFormatPublisher(t)
		var tracks sync.WaitGroup
		for _, source := range sources {
			own := rand.New(rand.NewPCG(random.Uint64(), 0))
			tracks.Go(func() {
				time.Sleep(time.Duration(own.IntN(200)) * time.Millisecond)
				p.streamTrack(fmt.Sprintf(pathFormat, source.name), source, fragmentLength, sampleCount, own, 0.3)
			})
		}
		// A track that is named like a file is declared with its second segment.
		time.Sleep(time.Duration(2*max(keyframeInterval, 50))*sampleDuration + 2*time.Second)
		if len(p.sink.listSubmissions()) == 0 {
			t.Error("no entry has been submitted 2 s after the second segment")
		}
		tracks.Wait()
		time.Sleep(time.Minute)
		p.expectSamples(sources, 0, sampleCount)
		p.expectOneCleanStream()
	})
}

func TestAcknowledgedCMAFSegmentsSurviveCrashes(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		const segmentLength, segmentCount = 50, 20
		sources, p := newCMAFSources(segmentLength, time.Hour), startFormatPublisher(t)
		pathFormat := chooseValue(random, "Streams(%s.cmfv)/%d.cmfv", "Streams(%[1]s.cmfv)", "%[1]s.cmfv")
		for _, source := range sources {
			p.expectAccepted(fmt.Sprintf(pathFormat, source.name, 0), source.encodeHeader())
		}
		for segment := range segmentCount {
			time.Sleep(segmentLength * sampleDuration)
			for _, index := range random.Perm(len(sources)) {
				path, body := fmt.Sprintf(pathFormat, sources[index].name, segment+1), sources[index].encodeFragment(segment*segmentLength, segmentLength)
				p.expectAccepted(path, body)
				if segment > 1 && random.IntN(12) == 0 {
					// The encoder has missed the response, or not.
					if p.crashAndRestart(); random.IntN(2) == 0 {
						p.expectAccepted(path, body)
					}
				}
			}
		}
		time.Sleep(time.Minute)
		p.expectSamples(sources, 0, segmentLength*segmentCount)
	})
}

func TestCMAFSegmentLeavesWithItsLastFragment(t *testing.T) {
	for _, fragmentLength := range []int{5, 50} {
		synctest.Test(t, func(t *testing.T) {
			p := startFormatPublisher(t)
			go p.streamTrack("Streams(video)", newCMAFSources(50, 0)[0], fragmentLength, 250, rand.New(rand.NewPCG(0, 0)), 0)
			if time.Sleep(8*time.Second + time.Millisecond); len(p.sink.listSubmissions()) != 4 {
				t.Errorf("with fragments of %d samples, %d entries are submitted after 8 s, expected 4", fragmentLength, len(p.sink.listSubmissions()))
			}
			time.Sleep(time.Minute)
		})
	}
}

func TestRestartedCMAFEncoderGetsANewSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := startFormatPublisher(t)
		for run, sources := range [][]cmafSource{newCMAFSources(50, 0), {{"other", 160, 50, 0}}} {
			var tracks sync.WaitGroup
			for index, source := range sources {
				tracks.Go(func() {
					p.streamTrack(fmt.Sprintf("Streams(%d)", index), source, 25, 300+50*run, rand.New(rand.NewPCG(0, 0)), 0)
				})
			}
			tracks.Wait()
			time.Sleep(time.Second)
		}
		time.Sleep(time.Minute)
		if actual, expected := p.sink.formatTimeline(), "|2xx 2xx 2xx 2xx 2xx 2xx |2x 2x 2x 2x 2x 2x 2x"; actual != expected {
			t.Errorf("got the timeline %q, expected %q", actual, expected)
		}
	})
}

func TestCMAFVideoCanBeginAfterItsAudio(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, sources := startFormatPublisher(t), newCMAFSources(50, 0)
		var tracks sync.WaitGroup
		for _, source := range slices.Backward(sources) {
			tracks.Go(func() { p.streamTrack("Streams("+source.name+")", source, 25, 500, rand.New(rand.NewPCG(0, 0)), 0) })
			if source.width == 0 {
				time.Sleep(3 * time.Second)
			}
		}
		tracks.Wait()
		time.Sleep(time.Minute)
		p.expectSamples(sources, 0, 500)
		p.expectOneCleanStream()
	})
}

func TestLockedCMAFEncodersTakeOverWithoutALostOrRepeatedSample(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := startFormatPublisher(t)
		p.server.options.HasSharedTimestamps = true
		sources := newCMAFSources(50, 1_800_000_000*time.Second)
		for segment := range 15 {
			time.Sleep(2 * time.Second)
			for _, id := range []string{"@primary", "@backup"}[min(segment/6, 1):] {
				for _, source := range sources {
					p.expectAccepted(id+"/Streams("+source.name+")", source.encodeHeader(), source.encodeFragment(50*segment, 50))
				}
			}
		}
		time.Sleep(time.Minute)
		p.expectSamples(sources, 0, 15*50)
	})
}

func TestMalformedCMAFIsRefusedBeforeItsBodyEnds(t *testing.T) {
	source := newCMAFSources(50, 0)[0]
	header, fragment := source.encodeHeader(), source.encodeFragment(0, 50)
	replaceBytes := func(body []byte, old, replacement string) []byte {
		return bytes.Replace(body, []byte(old), []byte(replacement), 1)
	}
	mdatOffset := bytes.Index(fragment, []byte("mdat")) - 4
	for _, testCase := range []struct {
		body         []byte
		expectedCode int
		expectedText string
	}{
		{fragment, http.StatusPreconditionFailed, "ftyp and moov"},
		{encodeVideo(t, 0, 2, 2), http.StatusBadRequest, "MP4 boxes"},
		{replaceBytes(header, "trex", "free"), http.StatusBadRequest, "trex"},
		{replaceBytes(header, "mdhd", "free"), http.StatusBadRequest, "mdhd"},
		{slices.Concat(header, replaceBytes(fragment, "tfdt", "free")), http.StatusBadRequest, "tfdt"},
		{slices.Concat(header, replaceBytes(fragment, "\x00\x00\x00\x32", "\x00\x01\x00\x00")), http.StatusBadRequest, "sample_count"},
		{slices.Concat(header, fragment[mdatOffset:]), http.StatusBadRequest, "moof must precede"},
		{slices.Concat(header, fragment[:mdatOffset], fragment), http.StatusBadRequest, "mdat must follow"},
		{slices.Concat(header, []byte("\x7f\x00\x00\x00moof")), http.StatusRequestEntityTooLarge, "box moof has the size"},
	} {
		synctest.Test(t, func(t *testing.T) {
			p := startFormatPublisher(t)
			unfinished, writer := io.Pipe()
			defer writer.Close()
			if code, text := p.sendUpload("other/Streams(video)", io.MultiReader(bytes.NewReader(testCase.body), unfinished)); code != testCase.expectedCode || !strings.Contains(text, testCase.expectedText) {
				t.Errorf("got %d %q, expected %d and %q", code, text, testCase.expectedCode, testCase.expectedText)
			}
			p.expectAccepted("Streams(video)", header, fragment)
			time.Sleep(time.Second)
			p.expectSamples([]cmafSource{source}, 0, 50)
			if free := p.server.channels.uploadMemory.freeLength; free != maxUploadMemory {
				t.Errorf("%d bytes of upload memory are free, expected all %d", free, maxUploadMemory)
			}
		})
	}
}

// fuzzUploads sends files to one channel. Whatever they are, another channel must work afterwards, and no internal error may occur.
func fuzzUploads(t *testing.T, send func(p *formatPublisher)) {
	synctest.Test(t, func(t *testing.T) {
		p, source := startFormatPublisher(t), newCMAFSources(50, 0)[0]
		logs := captureLogs(p)
		send(p)
		time.Sleep(2 * reorderWindow)
		p.expectAccepted("Streams(video)", source.encodeHeader(), source.encodeFragment(0, 50))
		if time.Sleep(time.Second); p.getChannelStatus().EntryCount != 1 || strings.Contains(logs.String(), "ingest panic") {
			t.Errorf("the other channel has %d entries, expected 1 and no panic; the log is\n%s", p.getChannelStatus().EntryCount, logs)
		}
	})
}

func FuzzCMAFIngest(f *testing.F) {
	for _, source := range newCMAFSources(2, time.Hour)[1:] {
		source.width = min(source.width, 2)
		f.Add(source.encodeHeader(), slices.Concat(source.encodeFragment(0, 1), source.encodeFragment(1, 2), endOfTrack))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		fuzzUploads(t, func(p *formatPublisher) {
			p.sendUpload("fuzzed/Streams(video)", bytes.NewReader(first))
			p.sendUpload("fuzzed/Streams(video)", bytes.NewReader(second))
		})
	})
}
