package replica

import "slices"

// Every file passes through the leader, so a leader with a narrow link delays every save. While the third replica
// takes the uploads, the leader and one peer copy the same files from it, and can compare how long that takes.

const (
	// slowCopyTicks is 500 ms.
	slowCopyTicks = 20
	// copyMemoryTicks is 5 s, after which a finished copy says nothing about a link.
	copyMemoryTicks = 200
)

// copyTimes measures the urgent fetches.
type copyTimes struct {
	// running is in order of startTick.
	running []timedCopy
	// finished holds the latest successful copy from each replica, by ID - 1.
	finished [Count]timedCopy
}

type timedCopy struct {
	file                         *file
	sourceID, startTick, endTick uint64
}

func (c *copyTimes) beginCopy(f *file, tick uint64) {
	if f.fetch.isUrgentSlot {
		c.running = append(c.running, timedCopy{file: f, sourceID: f.fetch.sourceID, startTick: tick})
	}
}

func (c *copyTimes) endCopy(f *file, tick uint64, result FetchResult) {
	index := slices.IndexFunc(c.running, func(running timedCopy) bool { return running.file == f })
	if index < 0 {
		return
	}
	if ended := c.running[index]; result == FetchStored {
		c.finished[ended.sourceID-1] = timedCopy{startTick: ended.startTick, endTick: tick}
	}
	c.running = slices.Delete(c.running, index, index+1)
}

// listCopyTicks returns Report.CopyTicks. Durations are rounded up, so that 0 means "unknown".
func (c *copyTimes) listCopyTicks(tick uint64) (copyTicks [Count]uint64) {
	for index, finished := range c.finished {
		if finished.endTick != 0 && tick < finished.endTick+copyMemoryTicks {
			copyTicks[index] = finished.endTick - finished.startTick + 1
		}
	}
	for _, running := range c.running {
		copyTicks[running.sourceID-1] = max(copyTicks[running.sourceID-1], tick-running.startTick+1)
	}
	return copyTicks
}

// isSlowComparedTo reports whether this replica copies slowly from the third one, and other copies faster and has a working link and disk.
func (r *Replica) isSlowComparedTo(other *peer) bool {
	sourceIndex := r.getOtherPeer(other.id).id - 1
	otherTicks := other.report.CopyTicks[sourceIndex]
	return otherTicks > 0 && other.isFaultFree() && r.files.copies.listCopyTicks(r.tick)[sourceIndex] > max(slowCopyTicks, successorSpeedFactor*otherTicks)
}
