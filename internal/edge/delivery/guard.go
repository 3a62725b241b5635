package delivery

import (
	"cmp"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"net/netip"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// cookieLifetime is below guardGeneration, so a cookie never outlives the record of its session's end.
	cookieLifetime = 3 * time.Second
	cookieTagSize  = 16
	// guardGeneration is how long a ticket's use is remembered, at least. It covers a fresh ticket from a clock that is ahead.
	guardGeneration = 2 * freshTicketAge
	// maxGuardRecords bounds one generation. Beyond it, every ticket is challenged.
	maxGuardRecords = 1 << 17
)

// replayGuard keeps a replayed or spoofed Attach from starting a stream. It
// remembers recently used tickets, and issues the cookies that prove an address.
type replayGuard struct {
	mac               hash.Hash
	current, previous map[wire.SessionID]ticketUse
	rotationTime      time.Duration
	// overflowEndTime is when the last use that could not be recorded stops mattering.
	overflowEndTime time.Duration
}

type ticketUse struct {
	time time.Duration
	// refusal is 0 if the ticket opened a session.
	refusal wire.RefusalReason
	isKnown bool
}

func (u ticketUse) hadSession() bool { return u.isKnown && u.refusal == 0 }

func newReplayGuard() replayGuard {
	return replayGuard{mac: hmac.New(sha256.New, []byte(rand.Text())), overflowEndTime: minTime, rotationTime: minTime}
}

func (g *replayGuard) rotateGenerations(now time.Duration) {
	if now >= g.rotationTime {
		g.previous, g.current, g.rotationTime = g.current, map[wire.SessionID]ticketUse{}, now+guardGeneration
	}
}

// recordUse notes that the session of id ended at now, or that its ticket was refused.
func (g *replayGuard) recordUse(now time.Duration, id wire.SessionID, refusal wire.RefusalReason) {
	g.rotateGenerations(now)
	hadSession := refusal == 0
	// Refusals only keep counters exact, so they leave half of the table to sessions.
	if len(g.current) < maxGuardRecords/2 || hadSession && len(g.current) < maxGuardRecords {
		g.current[id] = ticketUse{time: now, refusal: refusal, isKnown: true}
	} else if hadSession {
		g.overflowEndTime = now + guardGeneration
	}
}

func (g *replayGuard) findUse(now time.Duration, id wire.SessionID) ticketUse {
	g.rotateGenerations(now)
	return cmp.Or(g.current[id], g.previous[id])
}

// isFull reports whether a recent use may be missing from the records.
func (g *replayGuard) isFull(now time.Duration) bool { return now < g.overflowEndTime }

// createCookie returns issueTime and a tag that binds it to id and address.
func (g *replayGuard) createCookie(issueTime time.Duration, id wire.SessionID, address netip.Addr) []byte {
	cookie := binary.BigEndian.AppendUint64(make([]byte, 0, 8+sha256.Size), uint64(issueTime))
	addressBytes := address.As16()
	g.mac.Reset()
	g.mac.Write(append(binary.BigEndian.AppendUint64(cookie, uint64(id)), addressBytes[:]...))
	return g.mac.Sum(cookie)[:8+cookieTagSize]
}

// verifyCookie accepts a recent cookie for id and address that was issued after the last session of id ended.
func (g *replayGuard) verifyCookie(now time.Duration, id wire.SessionID, address netip.Addr, cookie []byte) bool {
	if len(cookie) != 8+cookieTagSize {
		return false
	}
	issueTime := time.Duration(binary.BigEndian.Uint64(cookie))
	if use := g.findUse(now, id); use.hadSession() && issueTime < use.time {
		return false
	}
	return hmac.Equal(cookie, g.createCookie(issueTime, id, address)) && now-issueTime <= cookieLifetime
}
