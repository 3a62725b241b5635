package timeline

import (
	"fmt"
	"runtime/debug"

	"github.com/bolero-sports/spillway/internal/origin/selection"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// recoverSelection is deferred around the selection of the channel name. Every replica applies the same command, also after a restart,
// so a panic would stop all channels for good. It saves the held candidates as missed media instead, and starts without sessions.
func (s *State) recoverSelection(name string, command *Command, change *Change) {
	cause := recover()
	if cause == nil {
		return
	}
	change.Errors = append(change.Errors, fmt.Errorf("selection of channel %s: %v\n%s", name, cause, debug.Stack()))
	// The publisher repeats its upload, of which the saved candidates are now in the channel or its missed media.
	change.Result = upload.Result{Outcome: upload.ChannelBusy, ChannelStatus: s.GetChannelStatus(name)}
	failed, channel := s.Selections[name], s.Channels[name]
	selected := &Selection{Selector: selection.Selector{CoveredEnd: failed.CoveredEnd, VideoEnd: failed.VideoEnd, Drift: failed.Drift}, MissedEndClock: failed.MissedEndClock}
	selected.EnableVersion(s.CommonVersion)
	selected.ForgetSessions(channel != nil && channel.StreamEndSequence != channel.LastSequence)
	s.Selections[name] = selected
	for _, held := range failed.Held {
		change.Removed = upload.AppendSegments(change.Removed, held.Renditions, held.Tracks...)
		if held.HasEncoderSegment() {
			s.saveMissedMedia(*held, &selection.Decision{State: upload.StateMissed}, command, change)
		}
	}
}
