package ingest

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

const chunkSampleCount, crashIndex = 10, 3*dashSegmentLength + 30

// sendChunks opens a request for each source, and sends the samples from firstIndex to endIndex, those from liveIndex on in real time. It leaves the requests open.
func (p *formatPublisher) sendChunks(id string, sources []cmafSource, firstIndex, liveIndex, endIndex int) (writers []*io.PipeWriter) {
	var requests sync.WaitGroup
	for _, source := range sources {
		reader, writer := io.Pipe()
		requests.Go(func() { p.sendUpload("final/"+id+"Streams("+source.name+")", reader) })
		testutil.RequireValue(writer.Write(source.encodeHeader()))
		writers = append(writers, writer)
	}
	for index := firstIndex; index < endIndex; index += chunkSampleCount {
		if index >= liveIndex {
			time.Sleep(chunkSampleCount * sampleDuration)
		}
		for position, source := range sources {
			testutil.RequireValue(writers[position].Write(source.encodeFragment(index, chunkSampleCount)))
			synctest.Wait()
		}
	}
	// The requests of a crashed process stay blocked until the end of the test.
	p.t.Cleanup(func() {
		for _, writer := range writers {
			writer.CloseWithError(errors.New("connection reset"))
		}
		requests.Wait()
	})
	return writers
}

func (p *formatPublisher) finishChunks(writers []*io.PipeWriter) {
	for _, writer := range writers {
		testutil.RequireValue(writer.Write(endOfTrack))
		testutil.RequireSuccess(p.t, writer.Close())
	}
	time.Sleep(time.Minute)
}

// crashInsideSegment returns a publisher that has crashed at crashIndex, and has started again after downtime.
func crashInsideSegment(t *testing.T, sources []cmafSource, downtime time.Duration) *formatPublisher {
	p := startFormatPublisher(t)
	p.sendChunks("", sources, 0, 0, crashIndex)
	p.crashAndRestart()
	time.Sleep(downtime)
	return p
}

func TestCrashKeepsTheCompleteFragmentsOfALongCMAFRequest(t *testing.T) {
	for _, downtime := range []time.Duration{0, time.Minute} {
		for _, tail := range []string{"", "\x00\x00\x01\x00 a record that the crash has cut off"} {
			synctest.Test(t, func(t *testing.T) {
				sources := newCMAFSources(dashSegmentLength, 0)
				p := crashInsideSegment(t, sources, downtime)
				for _, path := range testutil.RequireValue(filepath.Glob(filepath.Join(p.options.StateDirectory, "*", "*"+openSegmentExtension))) {
					testutil.RequireSuccess(t, os.WriteFile(path, append(testutil.RequireValue(os.ReadFile(path)), tail...), 0o600))
				}
				// A second crash repeats nothing.
				for range 2 {
					p.server.channels.resumeChannels(listWaitingChannels(p.options.StateDirectory))
					time.Sleep(time.Minute)
					p.expectSamples(sources, 0, crashIndex)
					p.crashAndRestart()
				}
			})
		}
	}
}

func TestEncoderCompletesItsCMAFSegmentAfterACrash(t *testing.T) {
	for _, firstIndex := range []int{crashIndex, crashIndex - chunkSampleCount, 3 * dashSegmentLength, 2 * dashSegmentLength} {
		t.Run(fmt.Sprint(firstIndex), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				sources := newCMAFSources(dashSegmentLength, 0)
				p := crashInsideSegment(t, sources, 0)
				p.finishChunks(p.sendChunks("", sources, firstIndex, crashIndex, 400))
				p.expectSamples(sources, 0, 400)
			})
		})
	}
}

func TestRestoredCMAFSegmentPrecedesTheNextEncoder(t *testing.T) {
	for _, id := range []string{"", "@next/"} {
		synctest.Test(t, func(t *testing.T) {
			sources := newCMAFSources(dashSegmentLength, 0)
			p := crashInsideSegment(t, sources, 3*time.Second)
			// The next encoder's timestamps begin at 0 too.
			next := slices.Clone(sources)
			for index := range next {
				next[index].firstTimestamp = -4 * dashSegmentLength * sampleDuration
			}
			p.finishChunks(p.sendChunks(id, next, 200, 200, 400))
			var actual, expected []string
			for _, submission := range p.sink.listSubmissions() {
				for _, match := range samplePattern.FindAllSubmatch(submission.Segments[0], -1) {
					actual = append(actual, string(match[2]))
				}
			}
			for index := range 400 {
				if index < crashIndex || index >= 200 {
					expected = append(expected, fmt.Sprint(index))
				}
			}
			if timeline := p.sink.formatTimeline(); !slices.Equal(actual, expected) || strings.Contains(timeline, "-") || p.getChannelStatus().ErrorCount > 0 {
				t.Errorf("with the ID %q, got %d of %d samples in the timeline %q, and the error %q", id, len(actual), len(expected), timeline, p.getChannelStatus().LastError)
			}
		})
	}
}
