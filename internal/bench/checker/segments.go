package checker

import (
	"fmt"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/history"
)

type segmentKey struct {
	channel  int
	sequence uint64
}

type delivery struct {
	segmentKey
	bitrate int64
	digest  history.Digest
}

type missingRange struct {
	channel     int
	first, last uint64
}

// publishedEntry is the publisher's record of one sequence number.
type publishedEntry struct {
	// uploaded and acknowledged hold digests by rendition index.
	uploaded, acknowledged map[int]history.Digest
	acknowledgedAt         time.Duration
}

// lostSegments holds one description for each violation of durability.
type lostSegments map[segmentKey]Example

func (c *Checker) countSegments(step *history.Step) {
	event, channel := step.Event, step.Session.Channel
	switch {
	case event.Kind == history.KindSegment || event.Kind == history.KindPart:
		countObservation(c, c.deliveries, delivery{segmentKey{channel, event.Sequence}, event.Bitrate, event.Digest}, step)
	case event.Kind == history.KindSkip && event.IsMissing && step.Session.IsReplay:
		countObservation(c, c.missingRanges, missingRange{channel, event.Sequence, event.LastSequence}, step)
	}
}

func countObservation[K comparable](c *Checker, counters map[K]*observationCounter, key K, step *history.Step) {
	entry := counters[key]
	if entry == nil {
		entry = &observationCounter{firstTime: step.Event.Time, viewer: c.describeViewer(step)}
		counters[key] = entry
	}
	entry.count++
	entry.lastTime = step.Event.Time
}

func indexUploads(run *history.Run) map[segmentKey]*publishedEntry {
	published := make(map[segmentKey]*publishedEntry)
	for _, upload := range run.ListUploads() {
		key := segmentKey{upload.Channel, upload.Sequence}
		entry := published[key]
		if entry == nil {
			entry = &publishedEntry{uploaded: make(map[int]history.Digest), acknowledged: make(map[int]history.Digest)}
			published[key] = entry
		}
		if upload.IsAcknowledged && len(entry.acknowledged) == 0 {
			entry.acknowledgedAt = upload.Time
		}
		for rendition, digest := range upload.Digests {
			// The number of a candidate's upload is only the expected one.
			if _, isAcknowledged := entry.acknowledged[rendition]; digest == (history.Digest{}) || isAcknowledged && !upload.IsAcknowledged {
				continue
			}
			entry.uploaded[rendition] = digest
			if upload.IsAcknowledged {
				entry.acknowledged[rendition] = digest
			}
		}
	}
	return published
}

// checkIntegrity compares each delivery with the upload of its rendition. An
// upload without an acknowledgement counts, because it may have been saved.
// A truncated record gives no verdict on its last sequence number, which may lack renditions, or on later ones.
func (c *Checker) checkIntegrity(published map[segmentKey]*publishedEntry, result *Result) {
	lastSequences := make(map[int]uint64)
	for key := range published {
		lastSequences[key.channel] = max(lastSequences[key.channel], key.sequence)
	}
	for delivered, counter := range c.deliveries {
		if c.run.HasTruncatedUploads.Load() && delivered.sequence >= lastSequences[delivered.channel] {
			continue
		}
		channel := &c.run.Scenario.Channels[delivered.channel]
		result.markChecked(Integrity)
		isPublished := false
		if entry := published[delivered.segmentKey]; entry != nil {
			for rendition, bitrate := range channel.Renditions {
				digest, isUploaded := entry.uploaded[rendition]
				isPublished = isPublished || isUploaded && int64(bitrate) == delivered.bitrate && digest == delivered.digest
			}
		}
		if !isPublished {
			result.addViolations(Integrity, counter.count, counter.firstTime, "%s got bytes of segment %d at %d bit/s with digest %s, which was not published",
				counter.viewer, delivered.sequence, delivered.bitrate, delivered.digest)
		}
	}
}

func (c *Checker) findMissingSegments(published map[segmentKey]*publishedEntry, lost lostSegments) {
	for missing, counter := range c.missingRanges {
		for key, entry := range published {
			isInRange := key.channel == missing.channel && missing.first <= key.sequence && key.sequence <= missing.last
			if isInRange && entry.acknowledgedAt < counter.lastTime && isRetained(c.run, key, entry) {
				lost[key] = Example{counter.firstTime, counter.viewer + " was told that it is missing"}
			}
		}
	}
}

func findUnreadableSegments(run *history.Run, published map[segmentKey]*publishedEntry, readBacks []history.ReadBack, lost lostSegments) {
	type namedKey struct {
		channel  string
		sequence uint64
	}
	returned := make(map[namedKey][]history.Digest, len(readBacks))
	for _, readBack := range readBacks {
		returned[namedKey{readBack.Channel, readBack.Sequence}] = readBack.Digests
	}
	for key, entry := range published {
		digests := returned[namedKey{run.Scenario.Channels[key.channel].Name, key.sequence}]
		for rendition, digest := range entry.acknowledged {
			if isRetained(run, key, entry) && (rendition >= len(digests) || digests[rendition] != digest) {
				lost[key] = Example{entry.acknowledgedAt, fmt.Sprintf("%d renditions were read back, and one is absent or differs", len(digests))}
			}
		}
	}
}

// isRetained reports whether an entry is acknowledged and inside the replay window at the end of the run.
func isRetained(run *history.Run, key segmentKey, entry *publishedEntry) bool {
	return len(entry.acknowledged) > 0 && IsInReplayWindow(run, key.channel, key.sequence)
}

// IsInReplayWindow reports whether the origin must still hold a sequence number, given the saves so far.
func IsInReplayWindow(run *history.Run, channel int, sequence uint64) bool {
	saves := run.ListSaves(channel)
	if len(saves) == 0 {
		return false
	}
	age := time.Duration(saves[len(saves)-1].Sequence-sequence+1) * run.Scenario.Channels[channel].SegmentDuration
	return age <= replayWindow
}
