package ingest

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bolero-sports/spillway/internal/media"
)

// Every accepted sample and cue is saved or named. Each segment gets a receipt when it is accepted, and the
// audit reports one that nothing holds any longer and whose samples are neither. See journal/ingest-account.md.

// receipt is the account of one accepted segment. The copies and parts of its upload share it.
type receipt struct {
	file upload
	// owner is nil until a session has parsed the file as one of track, and has found sampleCount samples or cues.
	owner                   *assembler
	track                   string
	sampleCount, savedCount int
	// isSettled means that an error or an omission has named what is not saved, or that the file repeats another.
	isSettled bool
}

// The methods of receipt accept nil, which is that of a gap or a playlist.

func (r *receipt) recordParsed(owner *assembler, track string, sampleCount int) {
	if r != nil {
		r.owner, r.track, r.sampleCount = owner, track, sampleCount
	}
}

func (r *receipt) addSaved(sampleCount int) {
	if r != nil {
		r.savedCount += sampleCount
	}
}

func (r *receipt) markSettled() {
	if r != nil {
		r.isSettled = true
	}
}

func (r *receipt) isBalanced() bool {
	return r.isSettled || r.owner != nil && r.savedCount >= r.sampleCount
}

// recordSaved follows the encoding of p into a submission.
func (p trackPart) recordSaved() { p.receipt.addSaved(p.clip.CountSamples()) }

// openReceipt returns file, which is a segment, with its digest and a receipt.
func (c *channel) openReceipt(file upload) upload {
	file.digest, file.receipt = media.ComputeDigest(file.body), &receipt{}
	file.receipt.file = file
	c.receipts = append(c.receipts, file.receipt)
	return file
}

// listHeldReceipts returns those of the segments that can still be saved, or whose error is about to be reported.
func (c *channel) listHeldReceipts() map[*receipt]bool {
	held := make(map[*receipt]bool)
	for _, file := range c.unlisted {
		held[file.receipt] = true
	}
	for _, s := range c.sessions {
		for _, file := range s.catalog.pending {
			held[file.receipt] = true
		}
		for _, part := range s.assembler.listWaitingParts() {
			held[part.receipt] = true
		}
		for _, queue := range s.assembler.textQueues {
			for _, cue := range queue.cues {
				held[cue.receipt] = held[cue.receipt] || !cue.isSent
			}
		}
		for _, err := range s.assembler.errs {
			if unplaced, isUnplaced := errors.AsType[*unplacedError](err); isUnplaced {
				held[unplaced.file.receipt] = true
			}
		}
	}
	return held
}

// auditReceipts closes the receipts that are balanced or no longer held. It precedes the removal of their files from the waiting directory.
func (c *channel) auditReceipts() {
	held := c.listHeldReceipts()
	c.receipts = slices.DeleteFunc(c.receipts, func(r *receipt) bool {
		if held[r] && !r.isBalanced() {
			return false
		}
		if !r.isBalanced() {
			c.reportDifference(r)
		}
		// The slots that still refer to the receipt must not keep the bytes.
		r.file = upload{}
		return true
	})
}

func (c *channel) reportDifference(r *receipt) {
	if r.owner == nil {
		c.reporter.reportError(c.name, &unplacedError{r.file, errors.New("no encoder session has taken the segment")})
		return
	}
	tracks, reason := r.owner.getLadder(), ""
	isCarried := tracks.hasTrack(r.track)
	switch {
	case !isCarried && (tracks.mentionsTrack(r.track) || slices.Contains(r.owner.unusedTracks, r.track)):
		c.reporter.reportOmissions(c.name, []string{fmt.Sprintf("the track %s, which is not in the channel's ladder", r.track)})
		return
	case !isCarried:
		// A track's first segment can precede the multivariant playlist that adds it.
		r.owner.unusedTracks = append(r.owner.unusedTracks[max(0, len(r.owner.unusedTracks)+1-2*maxTrackCount):], r.track)
		reason = ", which is not in the channel's ladder,"
	}
	c.reporter.reportError(c.name, &unplacedError{r.file, fmt.Errorf("%d of %d samples or cues of the track %s%s are in no entry", r.sampleCount-r.savedCount, r.sampleCount, r.track, reason)})
}
