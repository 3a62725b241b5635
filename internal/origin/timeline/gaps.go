package timeline

import (
	"math/bits"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// minGapDuration is also the duration of a lost end of a stream.
const minGapDuration = time.Millisecond

// Loss describes the gaps from after Previous up to Known, in a size that does not depend on their number. It is immutable.
type Loss struct {
	Previous *media.Entry
	Known    upload.ChannelStatus
}

// storeLoss stores the first gap, whose expiry is that of the whole loss, and the last ones, which the feed sends.
func (c *Channel) storeLoss(loss *Loss, saveClock time.Duration, change *Change) {
	c.storeEntry(loss.newGap(c.LastSequence+1), saveClock, change)
	if loss.Known.LastSequence-c.LastSequence > feed.WindowLength {
		c.Losses, c.LastSequence = append(c.Losses, loss), loss.Known.LastSequence-feed.WindowLength
	}
	for c.LastSequence < loss.Known.LastSequence {
		c.storeEntry(loss.newGap(c.LastSequence+1), saveClock, change)
	}
	c.Discontinuity = c.findEntry(c.LastSequence).Discontinuity
}

func (l *Loss) countGaps() int64 { return int64(l.Known.LastSequence - l.Previous.Sequence) }

// newGap returns the gap with sequence. The gaps share the lost time and files evenly, and
// the first ones take a discontinuity each. None exceeds the limits of an upload.
func (l *Loss) newGap(sequence uint64) *media.Entry {
	gap, gapIndex := newGapEntry(l.Previous), int64(sequence-l.Previous.Sequence-1)
	elapsed := l.sumDurations(gapIndex)
	gap.Sequence, gap.SavedAt, gap.IsEnd = sequence, l.Known.SavedAt, sequence == l.Known.StreamEndSequence
	gap.Start, gap.ProgramTime, gap.Duration = gap.Start+elapsed, gap.ProgramTime.Add(elapsed), l.sumDurations(gapIndex+1)-elapsed
	gap.Discontinuity = uint32(min(int64(max(l.Previous.Discontinuity, l.Known.Discontinuity)), int64(l.Previous.Discontinuity)+gapIndex+1))
	if outline := l.Known.Outline; outline != nil {
		laterCount := outline.CountDiscontinuitiesAfter(sequence)
		gap.Discontinuity = max(l.Previous.Discontinuity, min(gap.Discontinuity, l.Known.Discontinuity-min(l.Known.Discontinuity, laterCount)))
		if gap.Discontinuity == l.Known.Discontinuity && gap.Discontinuity > l.Previous.Discontinuity {
			gap.Container, gap.TargetDuration, gap.Renditions = outline.Container, outline.TargetDuration, outline.Renditions
			gap.Tracks = upload.NewTrackOffsets(l.Previous.Tracks).NumberFiles(outline.Tracks)
		}
	}
	for index := range gap.Tracks {
		if track := &gap.Tracks[index]; !track.IsEmbedded {
			l.assignFiles(track, gapIndex, gap.Duration)
		}
	}
	return gap
}

// countSegments returns how many of the first gapCount gaps do not end a stream.
func (l *Loss) countSegments(gapCount int64) int64 {
	if end := l.Known.StreamEndSequence; end > l.Previous.Sequence && end <= l.Previous.Sequence+uint64(gapCount) {
		return gapCount - 1
	}
	return gapCount
}

// sumShares returns the part of total that the first gapCount gaps take. The end of a
// stream takes endShare, and every other gap an equal share from minShare to maxShare.
func (l *Loss) sumShares(gapCount, total, endShare, minShare, maxShare int64) int64 {
	segmentCount, totalSegmentCount := l.countSegments(gapCount), l.countSegments(l.countGaps())
	total = max(total-(l.countGaps()-totalSegmentCount)*endShare, totalSegmentCount*minShare)
	if total/maxShare >= totalSegmentCount {
		total = totalSegmentCount * maxShare
	}
	high, low := bits.Mul64(uint64(total), uint64(segmentCount))
	sum, _ := bits.Div64(high, low, uint64(max(1, totalSegmentCount)))
	return int64(sum) + (gapCount-segmentCount)*endShare
}

func (l *Loss) sumDurations(gapCount int64) time.Duration {
	return time.Duration(l.sumShares(gapCount, int64(l.Known.End-l.Previous.GetEnd()), int64(minGapDuration), int64(minGapDuration), int64(upload.MaxDuration)))
}

// assignFiles gives a track of the gap at gapIndex its share of the lost files, because a playlist numbers them by position.
func (l *Loss) assignFiles(track *media.Track, gapIndex int64, duration time.Duration) {
	totalCount := l.countGaps() + l.Known.TrackOffsets.GetOffset(track) - track.SequenceOffset
	earlierCount := l.sumShares(gapIndex, totalCount, 1, 0, media.MaxFileCount)
	fileCount := l.sumShares(gapIndex+1, totalCount, 1, 0, media.MaxFileCount) - earlierCount
	track.SequenceOffset, track.IsDeferred = track.SequenceOffset+earlierCount-gapIndex, fileCount == 0
	if fileCount > 1 {
		fileDuration := duration / time.Duration(fileCount)
		for index := range fileCount {
			track.Files = append(track.Files, media.File{StartOffset: time.Duration(index) * fileDuration, Duration: fileDuration})
		}
	}
}

// newGapEntry returns the successor of previous, with a gap for each of its renditions and tracks.
func newGapEntry(previous *media.Entry) *media.Entry {
	gap := media.Entry{
		Channel: previous.Channel, Sequence: previous.Sequence + 1, Start: previous.GetEnd(),
		TargetDuration: previous.TargetDuration, Container: previous.Container, Renditions: previous.Renditions,
		Program: media.Program{
			ProgramTime: previous.GetProgramTime().Add(previous.Duration), Declarations: previous.Declarations,
			Tracks: upload.NewTrackOffsets(previous.Tracks).NumberFiles(previous.Tracks),
		},
	}
	for index := range gap.Tracks {
		gap.Tracks[index].Files, gap.Tracks[index].IsDeferred = nil, false
	}
	return convertToGap(gap)
}

// convertToGap returns the last revision of entry, which has no segments.
func convertToGap(entry media.Entry) *media.Entry {
	entry.Revision = lostRevision
	detachSegments(&entry)
	for index := range entry.CountSegments() {
		upload.RemoveSegment(entry.GetSegment(index))
	}
	for index := range entry.Tracks {
		track := &entry.Tracks[index]
		track.Files = slices.Clone(track.Files)
		for fileIndex := range track.Files {
			track.Files[fileIndex].IsFiller = false
		}
	}
	return &entry
}
