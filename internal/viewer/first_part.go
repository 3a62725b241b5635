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
	// maxPaddedCopyCount is enough for a part of 36 kB with its repair. A shorter one is followed by global repair.
	maxPaddedCopyCount = 15
	// A copy earns 2.83 symbols beside the replies. symbolsPerCopy allows for the loss of a quarter of the copies,
	// because the mean loss would leave a part that needs nearly all of them a round trip short in 1 of 100 joins.
	symbolsPerCopy = 2.1
	// expectedArrivalRatio allows for the loss of symbols.
	expectedArrivalRatio = 0.92
	// By overflowCopy of the Attach (100 ms), steering has long sent all. Symbols that have not arrived are in a full queue, or were dropped by it.
	overflowCopy = 3
)

// padding schedules the padded copies of one request. The zero value sends none.
type padding struct {
	dueTime                   time.Duration
	sentCount, remainingCount int
	// passedCount is the number of steering's symbols up to the latest that has arrived.
	passedCount int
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
	return wire.MaxDatagramSize
}

// observeSymbol notes how far steering has come. It sends the first part in order, and then only global repair.
func (p *padding) observeSymbol(symbol *wire.Symbol) {
	p.passedCount = max(p.passedCount, int(wire.NewSymbolPosition(int(symbol.Block), int(symbol.Index)))+1)
}

// countDueSymbols returns how many more symbols of a first part with sourceCount source symbols should arrive from steering.
func (p *padding) countDueSymbols(sourceCount int) int {
	earnedCount := min(symbolsPerCopy*float64(p.sentCount), float64(wire.GetFirstPartSymbolLimit(sourceCount)))
	return int(expectedArrivalRatio * max(earnedCount-float64(p.passedCount), 0))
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
		!v.config.IsReplay() && v.homeRegion >= 0 && !v.isReliablePath && !v.search.wasRefused && v.search.unansweredCount == 0
	if request.NeedsFirstPart {
		request.Tracks = v.config.Tracks
	}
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
	nonce, err := v.attempt.sealer.Open(sealed, announcement)
	v.attempt.steeringNoncePrefix = nonce.Prefix
	if err != nil || v.playhead.nextSequence != 0 {
		return
	}
	v.playhead.observeStatus(now, v.roundTrip/2, 0, &announcement.Status)
	v.playhead.nextSequence = announcement.Sequence
	v.receiver.Announce(now, announcement)
	v.deliverMedia(now)
}

// observeSteeringSymbol postpones the next candidate, because on a slow link the edge's answer is queued behind steering's symbols.
func (v *Viewer) observeSteeringSymbol(now time.Duration, symbol *wire.Symbol, isNew bool) {
	if v.attempt.padding.observeSymbol(symbol); isNew {
		v.attempt.hedgeTime = max(v.attempt.hedgeTime, now+hedgeMargin)
	}
}

// describeHeldSymbols tells an edge which symbols of the next segment it need not send:
// those that the viewer has, and those that steering has probably sent.
func (v *Viewer) describeHeldSymbols(attach *wire.Attach, memory *scratch) {
	segment := v.receiver.Find(v.playhead.nextSequence)
	if segment == nil || segment.Length == 0 {
		return
	}
	attach.HeldTag, attach.Missing = segment.Tag, segment.AppendMissingCounts(memory.missing[0][:0])
	missingCount, dueCount := int(attach.Missing[0]), v.attempt.padding.countDueSymbols(fec.NewLayout(segment.Length).GetSourceCount(0))
	if v.attempt.timer.copyCount >= overflowCopy && len(attach.Missing) == 1 { // Surplus would delay a second part.
		dueCount = 0
	}
	attach.Missing[0] = uint8(min(missingCount, max(missingCount-dueCount, wire.MinFirstPartRemainder)))
}

// canStartEarly reports whether an edge that has not answered yet can send the second part before the first has played.
func (v *Viewer) canStartEarly() bool {
	return v.session != nil || v.roundTrip+v.getHedgeDelay()/2 < v.playhead.live.targetDuration/wire.MaxPartCount
}
