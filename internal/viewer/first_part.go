package viewer

import (
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/fec"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// Steering sends an unproven address at most three times what it has received from it. A viewer
// therefore repeats its request in full datagrams until the first reply. See journal/first-part.md.
const (
	// paddedCopyInterval paces steering's symbols at about 7 Mbit/s, and takes 2.5 Mbit/s of the uplink.
	paddedCopyInterval = 4 * time.Millisecond
	// maxPaddedCopyCount is enough for a part of 36 kB with its repair.
	maxPaddedCopyCount = 15
	// expectedSymbolsPerCopy allows for the replies among the symbols, and for 8% loss in each direction.
	expectedSymbolsPerCopy = 2.4
	// minRequestedSymbolCount is what the edge is asked to add to an incomplete first part in any case.
	minRequestedSymbolCount = 2
)

// padding schedules the padded copies of one request. The zero value sends none.
type padding struct {
	dueTime time.Duration
	// lastSendTime is that of the latest padded copy, if sentCount is not 0.
	lastSendTime              time.Duration
	sentCount, remainingCount int
}

func (p *padding) getDeadline() time.Duration {
	if p.remainingCount == 0 {
		return NoDeadline
	}
	return p.dueTime
}

// takeCopy returns the size to which the copy that is sent at now is padded.
func (p *padding) takeCopy(now time.Duration) int {
	if p.remainingCount == 0 {
		return 0
	}
	p.dueTime, p.sentCount, p.remainingCount = now+paddedCopyInterval, p.sentCount+1, p.remainingCount-1
	p.lastSendTime = now
	return wire.MaxDatagramSize
}

// countUnanswered returns the number of padded copies whose symbols are still due at now.
func (p *padding) countUnanswered(now, roundTrip time.Duration) int {
	if remaining := p.lastSendTime + roundTrip - now; p.sentCount > 0 && remaining >= 0 {
		return min(p.sentCount, int(remaining/paddedCopyInterval)+1)
	}
	return 0
}

// addressProof is the viewer's latest ticket, with which steering sends a whole first part for one small request.
type addressProof struct {
	ticket     []byte
	expiryTime time.Duration
}

// requestFirstPart asks for media with the ticket, if it would start playback sooner. Without
// a home region the request goes to every region, and each would send the part.
func (v *Viewer) requestFirstPart(now time.Duration, request *wire.JoinRequest) {
	request.NeedsFirstPart = (v.config.PlaysParts || v.config.ProvesAddress) && request.Reason == wire.ReasonJoin && v.playhead.nextSequence == 0 &&
		!v.playhead.isReplay && v.config.Tracks == "" && v.homeRegion >= 0 && !v.isStreamPath && !v.search.wasRefused
	switch {
	case !request.NeedsFirstPart, v.config.ProvesAddress:
	case v.proof.ticket != nil && now < v.proof.expiryTime:
		request.AddressProof, v.proof = v.proof.ticket, addressProof{}
	default:
		v.attempt.padding.remainingCount = maxPaddedCopyCount
	}
}

// acceptFirstPart opens the Announcement in a join reply, if it has one.
func (v *Viewer) acceptFirstPart(now time.Duration, sealed []byte) {
	memory := acquireScratch()
	defer memory.release()
	announcement := &memory.announcement
	if _, err := v.attempt.sealer.Open(sealed, announcement); err != nil || v.playhead.nextSequence != 0 {
		return
	}
	v.playhead.observeStatus(now, v.roundTrip/2, 0, &announcement.Status)
	v.playhead.nextSequence = announcement.Sequence
	v.receiver.Announce(now, announcement)
	v.deliverMedia(now)
}

// describeHeldSymbols tells an edge which symbols of the next segment it need not send:
// those that the viewer has, and those that steering has probably sent.
func (v *Viewer) describeHeldSymbols(now time.Duration, attach *wire.Attach, memory *scratch) {
	segment := v.receiver.Find(v.playhead.nextSequence)
	if segment == nil || segment.Length == 0 {
		return
	}
	attach.HeldTag, attach.Missing = segment.Tag, segment.AppendMissingCounts(memory.missing[0][:0])
	sourceCount := fec.NewLayout(segment.Length).GetSourceCount(0)
	missingCount := int(attach.Missing[0])
	dueCount := min(expectedSymbolsPerCopy*float64(v.attempt.padding.countUnanswered(now, v.roundTrip)),
		float64(wire.GetFirstPartSymbolLimit(sourceCount)-(sourceCount-missingCount)))
	attach.Missing[0] = uint8(min(missingCount, max(missingCount-int(dueCount), minRequestedSymbolCount)))
}

// canStartEarly reports whether an edge that has not answered yet can send the second part before the first has played.
func (v *Viewer) canStartEarly() bool {
	return v.session != nil || v.roundTrip+v.getHedgeDelay()/2 < v.playhead.live.targetDuration/wire.MaxPartCount
}
