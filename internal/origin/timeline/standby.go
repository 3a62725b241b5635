package timeline

import (
	"maps"
	"strconv"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// standbyTimeout is the time after its last poll for which a publisher counts as a standby.
const standbyTimeout = 30 * time.Second

// StandbyPolls holds each channel's last poll by a standby publisher at one replica. It is no part of the replicated State.
type StandbyPolls map[string]standbyPoll

type standbyPoll struct {
	publisherID uint64
	expiryTime  time.Time
}

// RecordPoll takes the upload.PublisherParameter of a request that gets lease, which may be nil, and sets lease.HasStandby.
func (p StandbyPolls) RecordPoll(channel, publisherParameter string, lease *upload.Lease) {
	if lease == nil {
		return
	}
	now := time.Now()
	if publisherID, err := strconv.ParseUint(publisherParameter, 10, 64); err == nil && publisherID != lease.PublisherID {
		if _, isKnown := p[channel]; !isKnown {
			maps.DeleteFunc(p, func(_ string, poll standbyPoll) bool { return now.After(poll.expiryTime) })
		}
		p[channel] = standbyPoll{publisherID, now.Add(standbyTimeout)}
	}
	lease.HasStandby = p[channel].publisherID != lease.PublisherID && now.Before(p[channel].expiryTime)
}
