package replica

import (
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// orphanTicks is the 10 s for which a file outlives its last reference. A
// repeated message or a peer that applies the expiry later still finds it.
const orphanTicks = 400

// file is the state of one segment on this replica.
type file struct {
	segment upload.Segment
	// referenceCount counts the timeline entries, log entries and held messages that need the file.
	referenceCount int32
	// savedCount counts the timeline entries among those.
	savedCount int32
	// pinCount counts the uploads that are storing the file.
	pinCount  int32
	isPresent bool
	// isRequired marks a file of the recovered log that the replica needs before it votes or, if it isAwaited, before it is ready.
	isRequired bool
	// removalTick is nonzero while the file is in fileTable.orphans.
	removalTick uint64
	fetch       fetchState
}

func (f *file) isMissing() bool { return f.referenceCount > 0 && !f.isPresent }

// isLost reports whether every peer in the quorum has said that it lacks the missing file.
func (f *file) isLost() bool {
	return f.isMissing() && (f.fetch.isPeerSkipped || f.fetch.countNotFound() == Count-1)
}

// isAwaited reports whether a suspended peer may hold the only copy.
func (f *file) isAwaited() bool { return f.isLost() && f.fetch.countNotFound() < Count-1 }

func (f *file) isOrphan() bool {
	return f.referenceCount == 0 && f.pinCount == 0 && f.fetch.stage != stageRunning
}

type orphan struct {
	file        *file
	removalTick uint64
}

// fileTable tracks which files are on disk, which are needed, and which to fetch or remove.
type fileTable struct {
	tick     uint64
	byDigest map[media.Digest]*file
	// orphans is in order of removalTick. An element is stale if its file has another removalTick.
	orphans []orphan
	fetchQueues

	presentCount, missingCount, lostCount, requiredCount int
	missingLength                                        int64
	// awaitedCount counts the files for which isAwaited holds. The required ones of those count in requiredAwaitedCount instead of requiredCount.
	awaitedCount, requiredAwaitedCount int
	// missingSavedCount counts the missing files of timeline entries that a peer in the quorum may have.
	missingSavedCount int
}

// HasFile reports whether the replica has recorded an intact copy of a segment.
func (r *Replica) HasFile(digest media.Digest) bool {
	file := r.files.byDigest[digest]
	return file != nil && file.isPresent
}

// IsFileLost reports whether the log needs a segment that no replica in the quorum has.
func (r *Replica) IsFileLost(digest media.Digest) bool {
	file := r.files.byDigest[digest]
	return file != nil && file.isLost()
}

// IsFileAwaited reports whether a suspended peer may hold the only copy of a segment, unless an operator has accepted its loss.
func (r *Replica) IsFileAwaited(digest media.Digest) bool {
	file := r.files.byDigest[digest]
	return file != nil && file.isAwaited() && r.countAwaitedFiles() > 0
}

func (t *fileTable) loadDigests(digests []media.Digest) {
	t.byDigest = make(map[media.Digest]*file, len(digests))
	for _, digest := range digests {
		t.updateSegment(upload.Segment{Digest: digest}, func(f *file) { f.isPresent = true })
	}
}

func (t *fileTable) updateSegment(segment upload.Segment, change func(*file)) {
	f := t.byDigest[segment.Digest]
	if f == nil {
		f = &file{}
		t.byDigest[segment.Digest] = f
	}
	t.updateFile(f, func(f *file) {
		// An upload's length is not verified until its bytes have arrived.
		if f.referenceCount == 0 {
			f.segment = segment
		}
		change(f)
	})
}

// updateFile applies change, and derives the counters and queue memberships that follow from it.
func (t *fileTable) updateFile(f *file, change func(*file)) {
	t.countFile(f, -1)
	change(f)
	f.isRequired = f.isRequired && f.isMissing() && (!f.isLost() || f.isAwaited())
	t.updateFetchStage(f)
	switch {
	case !f.isOrphan():
		f.removalTick = 0
	case f.removalTick == 0:
		f.removalTick = t.tick + orphanTicks
		t.orphans = append(t.orphans, orphan{f, f.removalTick})
	}
	t.countFile(f, 1)
}

func (t *fileTable) countFile(f *file, sign int) {
	if f.isPresent {
		t.presentCount += sign
	}
	if f.isMissing() {
		t.missingCount += sign
		t.missingLength += int64(sign * f.segment.Length)
	}
	if f.isLost() {
		t.lostCount += sign
	}
	if f.isAwaited() {
		t.awaitedCount += sign
	}
	if f.isRequired && f.isAwaited() {
		t.requiredAwaitedCount += sign
	} else if f.isRequired {
		t.requiredCount += sign
	}
	if f.isMissing() && !f.isLost() && f.savedCount > 0 {
		t.missingSavedCount += sign
	}
}

func (t *fileTable) updateSegments(segments []upload.Segment, change func(*file)) {
	for _, segment := range segments {
		t.updateSegment(segment, change)
	}
}

func (t *fileTable) addReferences(segments []upload.Segment) {
	t.updateSegments(segments, func(f *file) { f.referenceCount++ })
}

func (t *fileTable) dropReferences(segments []upload.Segment) {
	t.updateSegments(segments, func(f *file) { f.referenceCount-- })
}

// updateSavedReferences records the references that the timelines have gained and lost.
func (t *fileTable) updateSavedReferences(added, removed []upload.Segment) {
	t.updateSegments(added, func(f *file) { f.referenceCount, f.savedCount = f.referenceCount+1, f.savedCount+1 })
	t.updateSegments(removed, func(f *file) { f.referenceCount, f.savedCount = f.referenceCount-1, f.savedCount-1 })
}

func (t *fileTable) addPins(segments []upload.Segment) {
	t.updateSegments(segments, func(f *file) { f.pinCount++ })
}

func (t *fileTable) dropPins(segments []upload.Segment) {
	t.updateSegments(segments, func(f *file) { f.pinCount-- })
}

func (t *fileTable) markAbsent(digest media.Digest) {
	if f := t.byDigest[digest]; f != nil {
		t.updateFile(f, func(f *file) { f.isPresent = false })
	}
}

// requireMissingFiles makes the end of recovery wait for every file that is missing now.
func (t *fileTable) requireMissingFiles() {
	for _, f := range t.byDigest {
		// The flag changes no queue, so the iteration order has no effect.
		if f.isMissing() {
			t.updateFile(f, func(f *file) { f.isRequired = true })
		}
	}
}

func (t *fileTable) removeOrphans(removeFile func(media.Digest)) {
	for len(t.orphans) > 0 && t.orphans[0].removalTick <= t.tick {
		next := t.orphans[0]
		t.orphans = t.orphans[1:]
		if next.file.removalTick != next.removalTick {
			continue
		}
		next.file.removalTick = 0
		t.countFile(next.file, -1)
		delete(t.byDigest, next.file.segment.Digest)
		removeFile(next.file.segment.Digest)
	}
}

// ListFiles returns the digests for which HasFile is true, in no particular order.
func (r *Replica) ListFiles() []media.Digest {
	digests := make([]media.Digest, 0, r.files.presentCount)
	for digest, f := range r.files.byDigest {
		if f.isPresent {
			digests = append(digests, digest)
		}
	}
	return digests
}
