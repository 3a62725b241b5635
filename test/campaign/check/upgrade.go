package check

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/record"
)

const (
	// maxPlayerRecoveryTime covers a stock player's retry delays, and the three segments that it buffers.
	maxPlayerRecoveryTime = 15 * time.Second
	// minPlayingShare is the share of a stock player's later samples that must have new frames.
	minPlayingShare = 0.8
)

// checkUpgrade requires that an upgrade keeps the saved segments, the spools and the viewers.
// The other checks evaluate the bytes and the order of what those viewers receive.
func (c *checker) checkUpgrade() {
	index := slices.IndexFunc(c.run.Faults, func(fault record.Fault) bool { return fault.Kind == record.FaultUpgrade })
	if index < 0 {
		return
	}
	upgrade := c.run.Faults[index].Interval
	for subject, caseCount := range map[string]int{
		"saved segment": c.checkUpgradedOrigin(upgrade), "spooled segment": c.checkUpgradedSpools(c.run.Faults[index].Applied.Start),
		"HLS session": c.checkUpgradedSessions(upgrade), "stock player": c.checkUpgradedPlayers(upgrade),
	} {
		c.CaseCounts[Upgrade] += caseCount
		if caseCount == 0 {
			c.addViolation(Upgrade, upgrade.Start, "the upgrade had no %s to keep", subject)
		}
	}
}

// checkUpgradedOrigin requires that each entry that the previous version saved was read back from the new one.
func (c *checker) checkUpgradedOrigin(upgrade record.Interval) (caseCount int) {
	isRead := map[entryKey]bool{}
	for _, readback := range c.run.Readbacks {
		if readback.Time >= upgrade.End && readback.Error == "" {
			isRead[entryKey{readback.Channel, readback.Sequence}] = true
		}
	}
	for entry, saved := range c.timeline.firstAcknowledgements {
		if saved.Time >= upgrade.Start {
			continue
		}
		caseCount++
		if !isRead[entry] {
			c.addViolation(Upgrade, upgrade.End, "%s %d was not read back after the upgrade", entry.channel, entry.sequence)
		}
	}
	return caseCount
}

// checkUpgradedSpools requires that each upload that was pending at stopTime is saved with the same bytes.
func (c *checker) checkUpgradedSpools(stopTime time.Duration) (caseCount int) {
	for _, upload := range c.run.Uploads {
		saved, isSaved := c.timeline.firstAcknowledgements[entryKey{upload.Channel, upload.Sequence}]
		if upload.Time > stopTime || isSaved && saved.Time < stopTime {
			continue
		}
		caseCount++
		if !slices.Equal(saved.Renditions, upload.Renditions) {
			c.addViolation(Upgrade, stopTime, "spooled %s %d was saved as %v, expected %v", upload.Channel, upload.Sequence, saved.Renditions, upload.Renditions)
		}
	}
	return caseCount
}

// checkUpgradedSessions requires that each session from before the upgrade receives a segment that was saved after it.
func (c *checker) checkUpgradedSessions(upgrade record.Interval) (caseCount int) {
	for _, session := range c.run.Sessions {
		if session.Start >= upgrade.Start {
			continue
		}
		caseCount++
		if !slices.ContainsFunc(listEvents(session, record.EventSegment), func(event record.Event) bool {
			return c.timeline.firstAcknowledgements[entryKey{session.Channel, event.Sequence}].Time > upgrade.End
		}) {
			c.addViolation(Upgrade, session.End, "%s received no new segment after the upgrade", describeSession(session))
		}
	}
	return caseCount
}

// checkUpgradedPlayers requires that no stock player has a fatal error or a freeze over maxSilence,
// and that each plays steadily from maxPlayerRecoveryTime after the upgrade.
func (c *checker) checkUpgradedPlayers(upgrade record.Interval) (caseCount int) {
	type progress struct {
		frameCount, sampleCount, playingCount int
		frameTime, longestFreeze              time.Duration
	}
	players := map[string]progress{}
	for _, sample := range c.run.PlayerSamples {
		if sample.Error != "" {
			c.addViolation(Upgrade, sample.Time, "%s failed: %s", sample.Player, sample.Error)
		}
		player := players[sample.Player]
		if sample.Time > upgrade.End+maxPlayerRecoveryTime {
			player.sampleCount++
			if sample.FrameCount > player.frameCount {
				player.playingCount++
			}
		}
		if sample.FrameCount != player.frameCount {
			player.frameCount, player.frameTime = sample.FrameCount, sample.Time
		}
		player.longestFreeze = max(player.longestFreeze, sample.Time-max(player.frameTime, upgrade.Start))
		players[sample.Player] = player
	}
	for name, player := range players {
		if float64(player.playingCount) <= minPlayingShare*float64(player.sampleCount) {
			c.addViolation(Upgrade, upgrade.End, "%s had new frames in %d of %d samples after the upgrade", name, player.playingCount, player.sampleCount)
		} else if player.longestFreeze > maxSilence {
			c.addViolation(Upgrade, upgrade.End, "%s froze for %v", name, player.longestFreeze)
		}
	}
	return len(players)
}
