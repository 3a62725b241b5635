package relay

import (
	"net/http"

	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

// maxEarlierTimelineCount bounds the wipes and restores of the origin that a relay remembers.
const maxEarlierTimelineCount = 16

// ServeChannelEnds tells a starting origin replica where the channels end, because its log may have lost entries.
func (r *Relay) ServeChannelEnds(env *node.Environment) {
	env.Handle("GET "+upload.ChannelsPath, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		httpcall.WriteJSON(writer, r.getChannelEnds())
	}), pki.RoleOrigin)
}

func (r *Relay) getChannelEnds() upload.ShieldStatus {
	r.applyMutex.Lock()
	defer r.applyMutex.Unlock()
	status, channels := r.window.GetStatus(), make(map[string]upload.ChannelStatus)
	for _, channel := range r.window.ListChannels() {
		recent := r.window.ListRecent(channel)
		end := upload.NewChannelStatus(status.TimelineID, recent, r.window.GetStreamEndSequence(channel))
		end.Outline = upload.NewOutline(recent[len(recent)-1], r.window.ListDiscontinuities(channel))
		end.Outline.LostSequences = r.window.ListLostSequences(channel)
		channels[channel] = end
	}
	return upload.ShieldStatus{Position: status.Position, Channels: channels, EarlierTimelineIDs: r.earlierTimelineIDs}
}
