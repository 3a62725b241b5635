package ingest

import (
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/publisher"
)

var broadcastCount = flag.Uint64("broadcasts", 200, "number of seeds of TestRandomBroadcasts")

// randomBroadcast is a program with advertisements and faults.
type randomBroadcast struct {
	random   *rand.Rand
	segments []testSegment
	tracks   []testTrack
	uploads  []timedUpload
	// lostLabels has TRACK:name of each file that is not uploaded.
	lostLabels       []string
	fault            string
	hasSeveralFaults bool
}

func newRandomBroadcast(t *testing.T, seed uint64, hasSeveralFaults bool) *randomBroadcast {
	b := &randomBroadcast{random: rand.New(rand.NewPCG(seed, 0)), hasSeveralFaults: hasSeveralFaults}
	periods := [][]testSegment{cutPeriod("p", 8000, 66+b.random.IntN(14))}
	for _, prefix := range []string{"x", "y", "z"}[:b.random.IntN(4)] {
		periods = append(periods, cutPeriod(prefix, 0, segmentTicks*(1+b.random.IntN(3))+4+b.random.IntN(13)))
	}
	b.segments = splicePeriods(append(periods, cutPeriod("q", 8400, 96))...)
	for index := range b.segments {
		b.segments[index].tags += "#EXT-X-CUE:" + b.segments[index].name + "\n"
	}
	isEncrypted, width := b.random.IntN(3) == 0, 160*b.random.IntN(2)
	for _, name := range []string{"low", "high", "a", "s"} {
		if name == "low" || b.random.IntN(4) > 0 {
			b.tracks = append(b.tracks, testTrack{name: name, isEnded: hasSeveralFaults, delay: b.drawDuration(200 * time.Millisecond), isEncrypted: isEncrypted && name != "s" && b.random.IntN(4) > 0})
		}
		if last := &b.tracks[len(b.tracks)-1]; len(last.name) > 1 && !isEncrypted {
			last.width = width
		}
	}
	b.uploads = scheduleBroadcast(t, b.segments, b.tracks...)
	if hasSeveralFaults {
		b.addInteractingFaults(t)
	} else {
		b.addFault(t)
	}
	return b
}

func (b *randomBroadcast) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(b.random.Int64N(int64(limit))).Round(time.Millisecond)
}

func (b *randomBroadcast) addFault(t *testing.T) {
	index, track := 2+b.random.IntN(len(b.segments)-5), b.tracks[b.random.IntN(len(b.tracks))]
	path, others := fmt.Sprintf("%s/%d.seg", track.name, index), slices.Clone(b.tracks)
	offset := b.uploads[slices.IndexFunc(b.uploads, func(u timedUpload) bool { return u.path == path })].offset
	b.fault = []string{"loss", "delay", "restart", "crash", "standby", "encoder", "retry"}[b.random.IntN(7)]
	switch b.fault {
	case "loss":
		b.uploads, b.lostLabels = slices.DeleteFunc(b.uploads, func(u timedUpload) bool { return u.path == path }), []string{track.name + ":" + b.segments[index].name}
	case "delay":
		offset = b.drawDuration(8 * time.Second)
		for count := range 1 + b.random.IntN(3) {
			path = fmt.Sprintf("low/%d.seg", index+count)
			delayUpload(b.uploads, path, offset)
		}
	case "retry":
		path = fmt.Sprintf("low/%d.seg", index)
		b.uploads = append(b.uploads, timedUpload{offset + time.Second + b.drawDuration(4*time.Second), path, b.tracks[0].encodeSegment(t, b.segments[index])})
	case "restart":
		b.uploads = append(b.uploads, timedUpload{offset: offset - track.delay + 300*time.Millisecond, path: b.fault})
	case "crash":
		b.uploads = append(b.uploads, timedUpload{offset: offset, path: b.fault})
	case "standby":
		b.addStandby(t)
	case "encoder":
		delay, next := b.uploads[len(b.uploads)-1].offset+b.drawDuration(5*time.Second), cutPeriod("r", 0, 80)
		for index := range others {
			others[index].delay += delay
		}
		b.uploads, b.segments = append(b.uploads, scheduleBroadcast(t, next, others...)...), append(b.segments, next...)
	}
	b.fault = fmt.Sprint(b.fault, " ", path, " ", b.segments[index].name, " ", offset)
}

func (b *randomBroadcast) addStandby(t *testing.T) time.Duration {
	others := slices.Clone(b.tracks)
	delay := roundDuration + b.drawDuration(10*time.Second)
	for index := range others {
		others[index].directory, others[index].delay = "backup/", others[index].delay+delay
	}
	b.uploads = append(b.uploads, scheduleBroadcast(t, cutPeriod("standby", 0, 64), others...)...)
	return delay
}

// isRemainder reports whether entry counts as part of its predecessor. A single fault must need no such entry.
func (b *randomBroadcast) isRemainder(entry *publisher.Submission) bool {
	return b.hasSeveralFaults && entry.Duration == remainderDuration
}

// checkTrack requires each uploaded file once and in order, and returns the index of its entry.
func (b *randomBroadcast) checkTrack(t *testing.T, source *encoder, track string) map[string]int {
	var names, expected []string
	entryIndexes := make(map[string]int)
	entries, index := source.sink.listSubmissions(), -1
	for position, word := range strings.Fields(source.formatLabels(track)) {
		if !b.isRemainder(entries[position]) {
			index++
		}
		for name := range strings.SplitSeq(strings.TrimLeft(word, "|-"), "+") {
			if name != "" {
				names, entryIndexes[name] = append(names, name), index
			}
		}
	}
	for _, segment := range b.segments {
		if !slices.Contains(b.lostLabels, track+":"+segment.name) {
			expected = append(expected, segment.name)
		}
	}
	if !slices.Equal(names, expected) {
		t.Errorf("track %s does not have each file once and in order", track)
	}
	return entryIndexes
}

// checkEntries requires that renditions share their entry with their tag, and that other tracks are at most
// one entry later. A lag, which spans up to three short entries, adds to that.
func (b *randomBroadcast) checkEntries(t *testing.T, source *encoder) {
	entries, videoIndexes := slices.DeleteFunc(source.sink.listSubmissions(), b.isRemainder), b.checkTrack(t, source, "low")
	maxDistance := 1 + 2*strings.Count(b.fault, "lag")
	for _, track := range b.tracks[1:] {
		for name, index := range b.checkTrack(t, source, track.name) {
			if videoIndex, ok := videoIndexes[name]; ok && index != videoIndex && (track.name == "high" || index < videoIndex || index > videoIndex+maxDistance) {
				t.Errorf("%s of track %s is in entry %d, and its video in entry %d", name, track.name, index, videoIndex)
			}
		}
	}
	if len(entries) != len(b.segments) {
		t.Errorf("got %d entries, expected %d", len(entries), len(b.segments))
		return
	}
	for index, segment := range b.segments {
		isFirst := index == 0 || segment.name[0] != b.segments[index-1].name[0]
		if entry := entries[index]; entry.Tags != strings.TrimPrefix(segment.tags, discontinuityTag) || isFirst && !entry.Discontinuity {
			t.Errorf("the entry of %s has the tags %q and the discontinuity %t, expected %q", segment.name, entry.Tags, entry.Discontinuity, segment.tags)
		}
	}
}

func TestRandomBroadcasts(t *testing.T) {
	t.Parallel()
	for seed := range *broadcastCount {
		for _, hasSeveralFaults := range []bool{false, true} {
			runScheduled(t, fmt.Sprint(seed, map[bool]string{true: " with several faults"}[hasSeveralFaults]), func(t *testing.T, source *encoder) {
				source.channel.reporter.logger = slog.New(slog.DiscardHandler)
				broadcast := newRandomBroadcast(t, seed, hasSeveralFaults)
				if source.pushUploads(broadcast.uploads); hasSeveralFaults {
					time.Sleep(pendingTimeout)
					source.checkEndCount(1)
				}
				if broadcast.checkEntries(t, source); t.Failed() {
					t.Logf("fault: %s; not carried: %q; last error: %s", broadcast.fault, source.getStatus().Omissions, source.getStatus().LastError)
					for _, track := range broadcast.tracks {
						t.Logf("%-4s %5v encrypted=%-5t %s", track.name, track.delay, track.isEncrypted, source.formatLabels(track.name))
					}
				}
			})
		}
	}
}
