package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/record"
)

type entryKey struct {
	channel  string
	sequence uint64
}

type segmentKey struct {
	entryKey
	bitrate int64
}

// timeline indexes the publishers' uploads.
type timeline struct {
	sentDigests map[segmentKey][]string
	sentTracks  map[entryKey][]record.Track
	// savedDigests holds the digest of each rendition and track of an entry that any acknowledgement has.
	savedDigests map[entryKey][]string
	// mediaSaveTimes holds when each segment's media was first acknowledged. That follows its entry's save if it has replaced filler or a gap.
	// The bitrate 0 stands for any rendition.
	mediaSaveTimes map[segmentKey]time.Duration
	// firstUploadTimes holds when each entry was first sent.
	firstUploadTimes map[entryKey]time.Duration
	// ladders holds the renditions of each entry's first acknowledgement or, without one, of its last upload.
	ladders map[entryKey][]record.Rendition
	// firstAcknowledgements holds the earliest acknowledgement of each entry.
	firstAcknowledgements map[entryKey]record.Upload
	// acknowledgementsByChannel holds the same uploads in order of time.
	acknowledgementsByChannel map[string][]record.Upload
}

// convertFillerToGaps returns a copy of run in which filler renditions have no length. Filler needs the same cause as a gap, and viewers must report the same skip.
func convertFillerToGaps(run *record.Record) *record.Record {
	converted := *run
	converted.Uploads, converted.UnnumberedUploads = slices.Clone(run.Uploads), slices.Clone(run.UnnumberedUploads)
	for _, uploads := range [][]record.Upload{converted.Uploads, converted.UnnumberedUploads} {
		for uploadIndex, upload := range uploads {
			renditions := slices.Clone(upload.Renditions)
			for index, rendition := range renditions {
				if rendition.IsFiller {
					renditions[index].Length = 0
				}
			}
			uploads[uploadIndex].Renditions = renditions
		}
	}
	return &converted
}

func newTimeline(uploads []record.Upload) *timeline {
	t := &timeline{
		sentDigests: map[segmentKey][]string{}, firstUploadTimes: map[entryKey]time.Duration{}, ladders: map[entryKey][]record.Rendition{},
		firstAcknowledgements: map[entryKey]record.Upload{}, acknowledgementsByChannel: map[string][]record.Upload{}, sentTracks: map[entryKey][]record.Track{},
		savedDigests: map[entryKey][]string{}, mediaSaveTimes: map[segmentKey]time.Duration{},
	}
	for _, upload := range uploads {
		entry := entryKey{upload.Channel, upload.Sequence}
		for _, rendition := range upload.Renditions {
			key := segmentKey{entry, rendition.Bitrate}
			t.sentDigests[key] = append(t.sentDigests[key], rendition.Digest)
			for _, key := range []segmentKey{key, {entryKey: entry}} {
				if _, isSaved := t.mediaSaveTimes[key]; !isSaved && upload.IsAcknowledged && rendition.Length > 0 {
					t.mediaSaveTimes[key] = upload.Time
				}
			}
		}
		t.sentTracks[entry] = append(t.sentTracks[entry], upload.Tracks...)
		for _, segment := range upload.ListSegments() {
			if upload.IsAcknowledged {
				t.savedDigests[entry] = append(t.savedDigests[entry], segment.Digest)
			}
		}
		if _, isSent := t.firstUploadTimes[entry]; !isSent {
			t.firstUploadTimes[entry] = upload.Time
		}
		if _, isSaved := t.firstAcknowledgements[entry]; isSaved {
			continue
		}
		t.ladders[entry] = upload.Renditions
		if upload.IsAcknowledged {
			t.firstAcknowledgements[entry] = upload
			t.acknowledgementsByChannel[upload.Channel] = append(t.acknowledgementsByChannel[upload.Channel], upload)
		}
	}
	return t
}

// findBitrate returns the rendition to which event refers for one sequence number, or 0 for all of them.
func (t *timeline) findBitrate(session *record.Session, event record.Event, sequence uint64) int64 {
	ladder := t.ladders[entryKey{session.Channel, sequence}]
	if cmp.Or(event.Transport, session.Transport) != record.TransportHLS || len(ladder) == 0 {
		return event.Bitrate
	}
	// The playlists above the top of a shorter ladder carry its highest rendition.
	return ladder[min(event.RenditionIndex, len(ladder)-1)].Bitrate
}

// hasMedia reports whether upload has a segment of bitrate or, if bitrate is 0, of any bitrate.
func hasMedia(upload record.Upload, bitrate int64) bool {
	return slices.ContainsFunc(upload.Renditions, func(rendition record.Rendition) bool {
		return rendition.Length > 0 && (bitrate == 0 || rendition.Bitrate == bitrate)
	})
}

// isMediaDue reports whether session is a replay that began after every node should have known the media of key, even if that was late.
func (t *timeline) isMediaDue(session *record.Session, key segmentKey) bool {
	saveTime, isSaved := t.mediaSaveTimes[key]
	return isSaved && session.ReplayOffset > 0 && saveTime+maxRecoveryTime <= session.Start
}

// isEmpty reports whether entry is a gap in every rendition: it was saved without media, or the origin filled it in before a later save.
func (t *timeline) isEmpty(entry entryKey) bool {
	if saved, isSaved := t.firstAcknowledgements[entry]; isSaved {
		return !hasMedia(saved, 0)
	}
	_, isSent := t.firstUploadTimes[entry]
	return !isSent && slices.ContainsFunc(t.acknowledgementsByChannel[entry.channel], func(saved record.Upload) bool { return saved.Sequence > entry.sequence })
}

func (c *checker) checkHealth() {
	c.CaseCounts[Health] = len(c.run.Faults) + len(c.run.Sessions)
	for _, failure := range c.run.Failures {
		c.addViolation(Health, failure.Time, "%s", failure.Message)
	}
	for _, session := range c.run.Sessions {
		for _, event := range listEvents(session, record.EventFailure) {
			c.addViolation(Health, event.Time, "%s failed: %s", describeSession(session), event.Detail)
		}
		// The checks of moves and of the cap would pass if all edges had the same empty name.
		if slices.ContainsFunc(listEvents(session, record.EventSegment), func(event record.Event) bool { return event.Edge == "" }) {
			c.addViolation(Health, session.End, "%s was served by an edge that is not in the configuration", describeSession(session))
		}
	}
}

// findSavedTimes returns the earliest proof of each acknowledged entry's save. That is a delivery if its publisher died before the acknowledgement.
func (c *checker) findSavedTimes() map[entryKey]time.Duration {
	savedTimes := map[entryKey]time.Duration{}
	for entry, saved := range c.timeline.firstAcknowledgements {
		savedTimes[entry] = saved.Time
	}
	for _, session := range c.run.Sessions {
		for _, event := range listEvents(session, record.EventSegment) {
			entry := entryKey{session.Channel, event.Sequence}
			savedTimes[entry] = min(savedTimes[entry], event.Time)
		}
	}
	return savedTimes
}

// checkDurability requires that every readback within the replay window succeeded, and that no acknowledged segment changed.
func (c *checker) checkDurability() {
	savedTimes := c.findSavedTimes()
	for _, readback := range c.run.Readbacks {
		if readback.Time-savedTimes[entryKey{readback.Channel, readback.Sequence}] > c.run.Retention {
			continue
		}
		c.CaseCounts[Durability]++
		if readback.Error != "" {
			c.addViolation(Durability, readback.Time, "%s %d from %s: %s", readback.Channel, readback.Sequence, readback.Source, readback.Error)
		}
	}
}

// compareDigest requires that a publisher sent digest, and that all acknowledgements and deliveries of one segment have the same bytes.
func (c *checker) compareDigest(key segmentKey, digest, source string, at time.Duration) {
	c.CaseCounts[Integrity]++
	if expected, isKnown := c.digests[key]; isKnown && expected != digest {
		c.addViolation(Integrity, at, "%s: segment %v has digest %s, expected %s", source, key, digest, expected)
	} else if !slices.Contains(c.timeline.sentDigests[key], digest) {
		c.addViolation(Integrity, at, "%s: segment %v has digest %s, which no publisher sent", source, key, digest)
	} else {
		c.digests[key] = digest
	}
}

func (c *checker) checkAcknowledgements() {
	for _, upload := range c.run.Uploads {
		for _, rendition := range upload.Renditions {
			if upload.IsAcknowledged && rendition.Length > 0 {
				c.compareDigest(segmentKey{entryKey{upload.Channel, upload.Sequence}, rendition.Bitrate}, rendition.Digest, "acknowledgement", upload.Time)
			}
		}
	}
}

// checkIntegrity evaluates the bytes of each delivered segment or, if the host has multiplexed audio into it, its video samples.
func (c *checker) checkIntegrity(session *record.Session) {
	for _, event := range listEvents(session, record.EventSegment) {
		key := segmentKey{entryKey{session.Channel, event.Sequence}, c.timeline.findBitrate(session, event, event.Sequence)}
		switch {
		case session.MultiplexesAudio:
			c.compareSamples(Integrity, session, event, event.Digest, c.timeline.sentDigests[key])
		case slices.Contains(c.timeline.ladders[key.entryKey], record.Rendition{Bitrate: key.bitrate, Digest: event.Digest, IsFiller: true}):
			// A page loads filler, which a late segment replaces only in replays.
			if c.CaseCounts[Integrity]++; c.timeline.isMediaDue(session, key) {
				c.addViolation(Absence, event.Time, "%s received the filler of segment %d, whose media was saved", describeSession(session), event.Sequence)
			}
		default:
			c.compareDigest(key, event.Digest, describeSession(session), event.Time)
		}
	}
}

// checkOrder requires that segments and skips cover consecutive sequence numbers, each once.
func (c *checker) checkOrder(session *record.Session) {
	var expected uint64
	for index, event := range listEvents(session, record.EventSegment, record.EventSkip) {
		c.CaseCounts[Order]++
		last := event.Sequence
		if event.Type == record.EventSkip {
			last = event.LastSequence
		}
		if index > 0 && event.Sequence != expected || last < event.Sequence {
			c.addViolation(Order, event.Time, "%s: %s of %d to %d, expected %d", describeSession(session), event.Type, event.Sequence, last, expected)
		}
		expected = last + 1
	}
}

func claimsNoMedia(skip record.Event) bool {
	return skip.Detail == record.SkipGap || skip.Detail == record.SkipEnd
}

// checkAbsence requires that no viewer is told that a saved segment is a gap or has expired, and that a replay loses nothing else.
func (c *checker) checkAbsence(session *record.Session) {
	for _, skip := range listEvents(session, record.EventSkip) {
		if !claimsNoMedia(skip) && skip.Detail != record.SkipExpired && session.ReplayOffset == 0 {
			continue
		}
		for sequence := skip.Sequence; sequence <= skip.LastSequence; sequence++ {
			c.CaseCounts[Absence]++
			key := segmentKey{entryKey{session.Channel, sequence}, c.timeline.findBitrate(session, skip, sequence)}
			saved := c.timeline.firstAcknowledgements[key.entryKey]
			if (hasMedia(saved, key.bitrate) || c.timeline.isMediaDue(session, key)) && skip.Time-saved.Time < c.run.Retention {
				c.addViolation(Absence, skip.Time, "%s: saved segment %d was skipped as %q", describeSession(session), sequence, skip.Detail)
			}
		}
	}
}
