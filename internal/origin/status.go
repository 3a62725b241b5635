package origin

import (
	"maps"
	"slices"

	"github.com/bolero-sports/spillway/internal/origin/replica"
	"github.com/bolero-sports/spillway/internal/origin/selection"
	"github.com/bolero-sports/spillway/internal/origin/timeline"
)

// These bound the channels in Status.Omissions and Status.Sessions.
const (
	maxOmissionChannelCount = 64
	maxSessionChannelCount  = 256
)

// Status is the "details" field of a replica's status.
type Status struct {
	replica.Status
	// Leader is the name of the leader, if one is known.
	Leader string `json:"leader,omitempty"`
	// WaitingFor names the peers whose answers the recovery still needs.
	WaitingFor []string `json:"waiting_for,omitempty"`
	// Suspended names the replica that neither votes nor counts.
	Suspended string `json:"suspended,omitempty"`
	// ArchiveCount counts the foreign logs in the data directory's subdirectory "foreign".
	ArchiveCount int `json:"archive_count"`
	// HasQuorum is true if a quorum has recently confirmed that the replica lacks no entry.
	HasQuorum bool `json:"has_quorum"`
	// UploadError says why the replica refuses uploads.
	UploadError  string `json:"upload_error,omitempty"`
	ChannelCount int    `json:"channel_count"`
	// EntryCount counts the retained entries of all channels.
	EntryCount int `json:"entry_count"`
	// LostEntryCount counts the entries that the log has recently lost.
	LostEntryCount uint64 `json:"lost_entry_count"`
	// Omissions holds, by channel, what the encoder sends and its publisher cannot carry.
	Omissions map[string][]string `json:"not_carried,omitempty"`
	// Sessions holds the recent encoder sessions by channel.
	Sessions map[string][]selection.SessionStatus `json:"sessions,omitempty"`
	// Missed holds, by channel, the media that was saved after the timeline had passed its time.
	Missed map[string]timeline.MissedMedia `json:"missed,omitempty"`
	// Copies holds, by channel, the media that is kept beside it because only an estimate shows that the channel has it.
	Copies map[string]timeline.MissedMedia `json:"copies,omitempty"`
}

func (s *Status) describeSelections(timelines *timeline.State) {
	s.Sessions, s.Missed = make(map[string][]selection.SessionStatus), make(map[string]timeline.MissedMedia)
	s.Copies = make(map[string]timeline.MissedMedia)
	for _, name := range slices.Sorted(maps.Keys(timelines.Selections)) {
		if sessions := timelines.Selections[name].ListSessions(timelines.Clock); len(sessions) > 0 && len(s.Sessions) < maxSessionChannelCount {
			s.Sessions[name] = sessions
		}
		if missed := timelines.DescribeMissedMedia(name); len(missed.Streams) > 0 {
			s.Missed[name] = missed
		}
		if copies := timelines.DescribeCopies(name); len(copies.Streams) > 0 && len(s.Copies) < maxSessionChannelCount {
			s.Copies[name] = copies
		}
	}
}

func (s *server) getStatus() (status Status) {
	origins := s.env.GetConfig().Origins
	s.updateReplica(func() {
		status = Status{Status: s.replica.GetStatus(), HasQuorum: s.isCurrent(), ArchiveCount: s.archiveCount}
		if err := s.checkUploadsAccepted(); err != nil {
			status.UploadError = err.Error()
		}
		if timelines := s.replica.GetServedTimelines(); timelines != nil {
			status.ChannelCount, status.LostEntryCount = len(timelines.Channels), timelines.LostCount
			status.describeSelections(timelines)
			status.Omissions = make(map[string][]string)
			for name, channel := range timelines.Channels {
				status.EntryCount += len(channel.Entries)
				if len(channel.Omissions) > 0 && len(channel.Entries) > 0 && len(status.Omissions) < maxOmissionChannelCount {
					status.Omissions[name] = channel.Omissions
				}
			}
		}
	})
	if status.LeaderID != 0 {
		status.Leader = origins[status.LeaderID-1].Name
	}
	if status.SuspendedID != 0 {
		status.Suspended = origins[status.SuspendedID-1].Name
	}
	for _, peer := range status.Peers {
		if peer.IsAwaited {
			status.WaitingFor = append(status.WaitingFor, s.peers[peer.ID].name)
		}
	}
	return status
}
