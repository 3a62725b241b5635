package ingest

import (
	"cmp"
	"errors"
	"time"
)

// publisherTakeoverDelay is how much longer than another encoder another publisher can need to take over.
const publisherTakeoverDelay = 3 * time.Second

// recordEndList updates endedTracks for a version of a media playlist.
func (c *channel) recordEndList(file upload, parsed mediaPlaylist, isOutdated bool) error {
	endListTime, wasEnded := c.endedTracks[file.path]
	if !parsed.isEnded {
		// The first version of a playlist looks like that of a restarted encoder, which needs longer.
		if wasEnded && !isOutdated && file.arrivalTime.Sub(endListTime) > maxUploadSkew {
			delete(c.endedTracks, file.path)
			c.catalog.hasUnsavedState = true
		}
		return nil
	}
	isOpen := !c.isEnded || c.options.IsStreamOpen != nil && c.options.IsStreamOpen(c.name)
	if len(parsed.segments) == 0 && c.assembler.lastHeader == nil && isOpen && c.assembler.aligner.findPendingSlot() == nil {
		// An operator ends a stream whose last entry is not in the state.
		tracks := c.catalog.findLadder(file.path)
		if tracks.isEmpty() && c.catalog.infersLadder {
			tracks.Variants = []variant{{Bitrate: 1}}
		} else if tracks.isEmpty() {
			return errors.New("this spool has no record of the stream: upload its multivariant playlist before EXT-X-ENDLIST")
		}
		c.assembler.lastHeader = c.assembler.newLadderHeader(tracks)
	}
	// An operator need not know which encoder is on air. The next playlist of that one cancels the end.
	if active := c.assembler.activeLadder; len(parsed.segments) == 0 && !active.isEmpty() && !active.hasVariant(file.path) {
		file.path = cmp.Or(c.switcher.leadTrack, active.Variants[0].Track)
	}
	c.endedTracks[file.path], c.catalog.hasUnsavedState = file.arrivalTime, true
	evictOldest(c.endedTracks, 2*maxTrackCount, func(arrivalTime time.Time) time.Time { return arrivalTime })
	return nil
}

// findEndListTime returns when a rendition on air last had EXT-X-ENDLIST.
func (c *channel) findEndListTime() (endListTime time.Time, ok bool) {
	for _, track := range c.listEndedRenditions() {
		if arrivalTime := c.endedTracks[track]; arrivalTime.After(endListTime) {
			endListTime, ok = arrivalTime, true
		}
	}
	return endListTime, ok
}

// listEndedRenditions omits the tracks of an encoder that another has replaced.
func (c *channel) listEndedRenditions() (tracks []string) {
	for track := range c.endedTracks {
		if active := c.assembler.activeLadder; active.isEmpty() || active.hasVariant(track) {
			tracks = append(tracks, track)
		}
	}
	return tracks
}

// getEndTime returns when the stream ends, if its encoder has said so and none sends another segment, here or to another publisher.
func (c *channel) getEndTime() (time.Time, bool) {
	endTime, ok := c.findEndListTime()
	// A restarted encoder may not have replaced every ended playlist.
	if c.switcher.leadTime.After(endTime) {
		endTime = c.switcher.leadTime
	}
	_, isBusy := c.getMediaDeadline()
	return endTime.Add(max(c.options.EndDelay+c.assembler.aligner.targetDuration, c.switcher.getTimeout()+publisherTakeoverDelay)), ok && !isBusy
}

func (c *channel) endStream(now time.Time) {
	clear(c.endedTracks)
	c.switcher.reset()
	c.assembler.submitEnd(now)
	c.submitOutputs(now)
	c.embedsAudio, c.catalog.hasUnsavedState = false, true
}
