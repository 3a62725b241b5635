package replica

import (
	"slices"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// An upload whose upload.Entry.Known is ahead of the log skips sequence numbers, ends the lease and takes the next number.
// That is safe only if Known is the last end that the lost entries reached, which a standby publisher may not have seen.

// shieldQuery is the latest call of Host.FetchShieldStatuses. A log loses entries only between terms.
type shieldQuery struct {
	term uint64
	// getStatus is nil until the call has returned.
	getStatus func(channel string) upload.ChannelStatus
}

// confirmKnownEnds reports whether pending may be proposed. If it is ahead of the log, a quorum must first confirm
// that this replica is current. Only then are the shields' ends final, and its known ends are raised to them.
func (r *Replica) confirmKnownEnds(pending *pendingUpload) bool {
	entries := pending.command.Entries
	if !slices.ContainsFunc(entries, r.state.IsBehindUpload) {
		return true
	}
	if r.GetConfirmedReadID() <= pending.precedingReadID {
		return false
	}
	if term := r.getTerm(); r.shieldQuery == nil || r.shieldQuery.term != term {
		query := &shieldQuery{term: term}
		r.shieldQuery = query
		r.host.RunInBackground(func() func() {
			getStatus := r.host.FetchShieldStatuses()
			return func() { query.getStatus = getStatus }
		})
	}
	if r.shieldQuery.getStatus == nil {
		return false
	}
	for index := range entries {
		entries[index].Known = entries[index].Known.SelectLater(r.shieldQuery.getStatus(entries[index].Channel))
	}
	return true
}
