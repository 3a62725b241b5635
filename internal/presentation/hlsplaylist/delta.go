package hlsplaylist

import (
	"fmt"
	"strings"
	"time"
)

const (
	// skipTargetCount target durations are the shortest skip boundary that HLS allows.
	skipTargetCount = 6
	// MaxDeltaBaseTargetCount target durations bound the age of the playlist that a player completes with a delta update.
	// HLS allows half of the skip boundary, and a cache adds less than one more.
	MaxDeltaBaseTargetCount = skipTargetCount/2 + 1
)

// Reload describes the delta updates of a long playlist (draft-pantos-hls-rfc8216bis, section 6.2.5.1).
type Reload struct {
	// OffersDelta adds EXT-X-SERVER-CONTROL. A playlist has only one, so OffersBlocking replaces BlockingReloadTag there.
	OffersDelta, OffersBlocking bool
	// IsDelta replaces the segments before the skip boundary by EXT-X-SKIP, unless the playlist has ended.
	IsDelta bool
	// KeepsDiscontinuities leaves the EXT-X-DISCONTINUITY tags of the skipped segments in a delta
	// update. video.js numbers its timelines by the tags that it sees, and stalls when one disappears.
	KeepsDiscontinuities bool
	// newDuration is 0 unless it exceeds the skip boundary, so that the usual delta updates share one text.
	newDuration time.Duration
}

// KeepNewMedia makes a delta update list the last newDuration of media, which the player's previous playlist may lack.
// After a backlog that is more than the skip boundary.
func (r *Reload) KeepNewMedia(newDuration, targetDuration time.Duration) {
	if r.IsDelta && newDuration > skipTargetCount*targetDuration {
		r.newDuration = newDuration
	}
}

func (p *Playlist) appendServerControl(text []byte) []byte {
	if !p.OffersDelta || p.IsClip {
		return text
	}
	if text = fmt.Appendf(text, "#EXT-X-SERVER-CONTROL:CAN-SKIP-UNTIL=%d", skipTargetCount*p.TargetDuration/time.Second); p.OffersBlocking {
		text = append(text, ",CAN-BLOCK-RELOAD=YES"...)
	}
	return append(text, '\n')
}

func (p *Playlist) countSkippedItems() int {
	if !p.OffersDelta || !p.IsDelta || p.HasEnded {
		return 0
	}
	count := len(p.Items)
	for listed := time.Duration(0); count > 0 && listed <= max(skipTargetCount*p.TargetDuration, p.newDuration); count-- {
		listed += p.Items[count-1].Duration
	}
	return count
}

// countDiscontinuities returns how many EXT-X-DISCONTINUITY tags the first count of p.Items have in the whole playlist.
func (p *Playlist) countDiscontinuities(count int) (tagCount int) {
	period := p.FirstPeriod
	for index := range count {
		tagCount, period = tagCount+int(min(max(p.Items[index].Period, period)-period, maxDiscontinuityCount)), p.Items[index].Period
	}
	return tagCount
}

// appendSkip appends what stands for the first count of p.Items. The next item repeats its
// EXT-X-MAP and its keys, because Shaka Player does not take them from the skipped segments.
func (p *Playlist) appendSkip(text []byte, count int) []byte {
	lastKeys := ""
	if p.KeepsDiscontinuities {
		text = append(text, strings.Repeat("#EXT-X-DISCONTINUITY\n", p.countDiscontinuities(count))...)
	}
	for _, item := range p.Items[:count] {
		if text = p.appendTags(text, filterTags(item.Tags, true)); item.HasData() {
			lastKeys = item.Keys
		}
	}
	text = fmt.Appendf(text, "#EXT-X-SKIP:SKIPPED-SEGMENTS=%d\n", count)
	// Media3 does continue with the keys of the skipped segments.
	if next := p.Items[count]; lastKeys != "" && (!next.HasData() || next.Keys == "") {
		text = append(text, "#EXT-X-KEY:METHOD=NONE\n"...)
	}
	return text
}
