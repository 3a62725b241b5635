package ingest

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

// addInteractingFaults adds 2 to 4 faults of different kinds, mostly within two segments of one splice.
func (b *randomBroadcast) addInteractingFaults(t *testing.T) {
	var spliceIndexes []int
	for index, segment := range b.segments {
		if strings.HasPrefix(segment.tags, discontinuityTag) {
			spliceIndexes = append(spliceIndexes, index)
		}
	}
	centerIndex := spliceIndexes[b.random.IntN(len(spliceIndexes))]
	// A kind is applied after those that move the uploads on which it depends.
	kinds := []string{"lag", "delay", "loss", "retry", "retry after end", "restart", "crash", "disk failure", "standby"}
	for _, kindIndex := range slices.Sorted(slices.Values(b.random.Perm(len(kinds))[:2+b.random.IntN(3)])) {
		index := centerIndex - 2 + b.random.IntN(4)
		if b.random.IntN(4) == 0 {
			index = 2 + b.random.IntN(len(b.segments)-5)
		}
		track := b.tracks[b.random.IntN(len(b.tracks))]
		b.fault += fmt.Sprintf("%s %s %s %v, ", kinds[kindIndex], track.name, b.segments[index].name, b.applyFault(t, kinds[kindIndex], track, index))
	}
	for _, track := range b.tracks {
		for index, segment := range b.segments {
			if b.findUpload(track, index) < 0 {
				b.lostLabels = append(b.lostLabels, track.name+":"+segment.name)
			}
		}
	}
}

func (b *randomBroadcast) findUpload(track testTrack, index int) int {
	return slices.IndexFunc(b.uploads, func(u timedUpload) bool { return u.path == fmt.Sprintf("%s/%d.seg", track.name, index) })
}

// getEndOffset returns when the media of the segment at index ends.
func (b *randomBroadcast) getEndOffset(index int) (offset time.Duration) {
	for _, segment := range b.segments[:index+1] {
		offset += time.Duration(segment.tickCount) * tick
	}
	return offset
}

// applyFault returns the delay or the offset that it has drawn.
func (b *randomBroadcast) applyFault(t *testing.T, kind string, track testTrack, index int) (drawn time.Duration) {
	switch kind {
	case "lag":
		drawn = b.drawDuration(1500 * time.Millisecond)
		for index := range b.uploads {
			if strings.HasPrefix(b.uploads[index].path, track.name+"/") {
				b.uploads[index].offset += drawn
			}
		}
	case "delay":
		// Cues carry their own times, so those of an overtaken file are not in order.
		if drawn = b.drawDuration(6 * time.Second); track.name == "s" {
			drawn %= 4 * tick
		}
		b.uploads[b.findUpload(track, index)].offset += drawn
	case "loss":
		position := b.findUpload(track, index)
		b.uploads = slices.Delete(b.uploads, position, position+1)
	case "retry", "retry after end":
		if drawn = time.Second + b.drawDuration(4*time.Second); kind != "retry" {
			index, drawn = len(b.segments)-1-b.random.IntN(3), 2*roundDuration+b.drawDuration(2*DefaultEndDelay)
		}
		if position := b.findUpload(track, index); position >= 0 {
			// After the end, only the repeated playlist lists the file again.
			for _, repeated := range b.uploads[position : position+1+strings.Count(kind, "end")] {
				b.uploads = append(b.uploads, timedUpload{b.uploads[position].offset + drawn, repeated.path, repeated.body})
			}
		}
	case "restart", "crash":
		drawn = b.getEndOffset(index) + b.drawDuration(roundDuration/time.Duration(1+7*b.random.IntN(2)))
		end := drawn
		if kind == "crash" && b.random.IntN(2) == 0 {
			end += b.drawDuration(3 * time.Second)
		}
		// The encoder does not repeat a file that it has failed to upload.
		for _, failed := range slices.Clone(b.uploads) {
			if failed.offset > drawn && failed.offset < end && strings.HasSuffix(failed.path, ".seg") {
				b.uploads = slices.DeleteFunc(b.uploads, func(u timedUpload) bool { return u.path == failed.path && u.offset > drawn })
			}
		}
		b.uploads = addDowntime(b.uploads, kind, drawn, end)
	case "disk failure":
		// What waits only in memory cannot survive the process, so the disk has recovered one segment before a restart.
		drawn = b.getEndOffset(index)
		for _, next := range b.uploads {
			if next.body == nil {
				drawn = min(drawn, next.offset-roundDuration)
			}
		}
		b.uploads = append(b.uploads, timedUpload{offset: drawn - b.drawDuration(8*time.Second), path: kind}, timedUpload{offset: drawn, path: "disk repair"})
	case "standby":
		// It would rightly go on air after a restart, or while the video stalls.
		if !regexp.MustCompile("restart|crash|(delay|loss) (low|high)").MatchString(b.fault) {
			drawn = b.addStandby(t)
		}
	}
	return drawn
}
