package timeline

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// No upload has a reservation any more. This file gives the commands in a log of version 5 their original effect.

// canReserve reports whether the newest entry is retained, is an upload with a source time, and leaves its stream open.
func (c *Channel) canReserve() bool {
	newest := c.findEntry(c.LastSequence)
	return newest != nil && !newest.IsEnd && newest.Revision != lostRevision && c.LastUpload.Source.UnixNanos != 0
}

// countReservedGaps returns the number of gaps that are to precede request.
func (c *Channel) countReservedGaps(request *upload.Entry, command *Command) uint64 {
	if command.Version < reservationCommandVersion || request.PublisherID == c.PublisherID || !c.canReserve() {
		return 0
	}
	return request.Reservation.Count
}

// endPublisherRange appends the reserved gaps before request, and returns the range of the publisher that request replaces.
func (c *Channel) endPublisherRange(request *upload.Entry, command *Command, saveClock time.Duration, change *Change) PublisherRange {
	ended := PublisherRange{PublisherID: c.PublisherID, FirstSequence: c.PublisherFirstSequence, NextSequence: request.Sequence}
	if ended.ReservedCount = c.countReservedGaps(request, command); ended.ReservedCount > 0 {
		ended.MaxSourceUnixNanos = c.LastUpload.Source.UnixNanos + int64(ended.ReservedCount+1)*int64(request.Reservation.Duration)
	}
	for range ended.ReservedCount {
		previous := c.findEntry(c.LastSequence)
		gap := newGapEntry(previous)
		gap.Revision, gap.Duration, gap.SavedAt = 0, request.Reservation.Duration, command.SavedAt
		gap.Discontinuity, gap.IsEncrypted = previous.Discontinuity, previous.IsEncrypted
		c.storeEntry(gap, saveClock, change)
	}
	return ended
}

// fitReservedGap returns request in the form in which it fills saved, or nil if saved is not reserved for it.
// Later entries depend on the gap's duration, discontinuity count and file numbers, so those cannot change.
// A segment of another duration still fits, because its timestamps continue and a discontinuity follows the last gap.
func (c *Channel) fitReservedGap(saved *media.Entry, request *upload.Entry) *upload.Entry {
	isReserved := slices.ContainsFunc(c.EarlierPublishers, func(earlier PublisherRange) bool {
		return request.PublisherID == earlier.PublisherID && request.Sequence < earlier.NextSequence && request.Sequence >= earlier.NextSequence-earlier.ReservedCount &&
			request.Source.UnixNanos+int64(request.Source.Uncertainty) <= earlier.MaxSourceUnixNanos
	})
	if !isReserved || request.IsLate || request.Discontinuity || request.Container != saved.Container {
		return nil
	}
	fitted := new(*request)
	fitted.Tracks = slices.Clone(request.Tracks)
	for index := range fitted.Tracks {
		joinFiles(&fitted.Tracks[index])
	}
	return fitted
}

// joinFiles gives an audio track one file. It becomes a gap if it is deferred, or if its files are
// playable only apart: a refusal would lose the other tracks, and all later entries, as well.
func joinFiles(track *media.Track) {
	if track.IsDeferred {
		track.Length = 0
	}
	if len(track.Files) < 2 || track.Kind != media.TrackAudio {
		return
	}
	if slices.ContainsFunc(track.Files, func(file media.File) bool { return file.Keys != "" || file.Length == 0 }) {
		track.Length, track.Files = 0, nil
		return
	}
	joined := track.Files[0]
	for _, file := range track.Files[1:] {
		joined.Length, joined.Duration = joined.Length+file.Length, joined.Duration+file.Duration
	}
	track.Files = []media.File{joined}
}
