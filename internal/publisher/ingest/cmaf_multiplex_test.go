package ingest

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"

	"github.com/bolero-sports/spillway/internal/testutil"
)

const multiplexedSampleCount = 400

// multiplexTracks returns one header for video and audio, and their fragments in the order of their ends. audioDelay is added to those of the audio.
func multiplexTracks(t *testing.T, sources []cmafSource, videoLength, audioLength int, audioDelay time.Duration) (header []byte, fragments []timedUpload) {
	var section fmp4.Init
	for index, source := range sources {
		var own fmp4.Init
		testutil.RequireSuccess(t, own.Unmarshal(bytes.NewReader(source.encodeHeader())))
		own.Tracks[0].ID = index + 1
		section.Tracks = append(section.Tracks, own.Tracks[0])
		length := []int{videoLength, audioLength}[index]
		for first := 0; first < multiplexedSampleCount; first += length {
			count, buffer := min(length, multiplexedSampleCount-first), seekablebuffer.Buffer{}
			var parts fmp4.Parts
			testutil.RequireSuccess(t, parts.Unmarshal(source.encodeFragment(first, count)))
			parts[0].Tracks[0].ID = index + 1
			testutil.RequireSuccess(t, parts.Marshal(&buffer))
			fragments = append(fragments, timedUpload{offset: time.Duration(first+count)*sampleDuration + time.Duration(index)*audioDelay, body: buffer.Bytes()})
		}
	}
	var buffer seekablebuffer.Buffer
	testutil.RequireSuccess(t, section.Marshal(&buffer))
	slices.SortStableFunc(fragments, func(a, b timedUpload) int { return cmp.Compare(a.offset, b.offset) })
	return buffer.Bytes(), fragments
}

func TestCMAFAudioInItsOwnFragmentsIsCarried(t *testing.T) {
	sources := newCMAFSources(50, 0)[1:]
	for _, lengths := range [][2]int{{50, 50}, {10, 10}, {50, 6}, {5, 50}, {50, 47}} {
		for _, audioDelay := range []time.Duration{-time.Millisecond, time.Millisecond} {
			t.Run(fmt.Sprint(lengths, audioDelay), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					p, startTime := startFormatPublisher(t), time.Now()
					header, fragments := multiplexTracks(t, sources, lengths[0], lengths[1], audioDelay)
					reader, writer := io.Pipe()
					go p.sendUpload("final/Streams(program.mp4)", reader)
					testutil.RequireValue(writer.Write(header))
					for _, fragment := range fragments {
						time.Sleep(time.Until(startTime.Add(fragment.offset)))
						testutil.RequireValue(writer.Write(fragment.body))
					}
					if synctest.Wait(); p.getChannelStatus().EntryCount != multiplexedSampleCount/50 {
						t.Errorf("%d entries have left with the last fragment, expected %d", p.getChannelStatus().EntryCount, multiplexedSampleCount/50)
					}
					testutil.RequireValue(writer.Write(endOfTrack))
					testutil.RequireSuccess(t, writer.Close())
					time.Sleep(time.Minute)
					p.expectMultiplexedSamples(sources, 1)
				})
			})
		}
	}
}

// expectMultiplexedSamples checks that the entries have all samples of each source in order, runCount times.
func (p *formatPublisher) expectMultiplexedSamples(sources []cmafSource, runCount int) {
	p.t.Helper()
	for _, source := range sources {
		count := 0
		for _, entry := range p.sink.listSubmissions() {
			for _, match := range samplePattern.FindAllSubmatch(entry.Segments[0], -1) {
				if string(match[1]) != source.name {
					continue
				}
				if string(match[2]) != fmt.Sprint(count%multiplexedSampleCount) {
					p.t.Fatalf("sample %d of %s is %s", count, source.name, match[2])
				}
				count++
			}
		}
		if count != runCount*multiplexedSampleCount {
			p.t.Errorf("%s has %d samples, expected %d; %q is not carried", source.name, count, runCount*multiplexedSampleCount, p.getChannelStatus().Omissions)
		}
	}
}

func TestCMAFAudioInItsOwnRequestsSurvivesRetriesCrashesAndARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, sources := startFormatPublisher(t), newCMAFSources(50, 0)[1:]
		header, fragments := multiplexTracks(t, sources, 50, 50, -time.Millisecond)
		for run := range 2 {
			startTime := time.Now()
			p.expectAccepted("Streams(program.mp4)", header)
			for index, fragment := range fragments {
				time.Sleep(time.Until(startTime.Add(fragment.offset)))
				if p.expectAccepted("Streams(program.mp4)", fragment.body); run == 0 && index == 6 {
					p.crashAndRestart()
				} else if index >= 6 && index < 10 {
					p.expectAccepted("Streams(program.mp4)", fragment.body)
				}
			}
		}
		time.Sleep(time.Minute)
		p.expectMultiplexedSamples(sources, 2)
	})
}
