package client

import (
	"context"
	"time"

	"github.com/bolero-sports/spillway/internal/viewer"
)

// Play starts a stream that Prepare returned. It has no effect on one that plays.
func (s *Stream) Play() { s.updateViewer(time.Now(), s.viewer.Resume) }

// Suspend stops playback and leaves the edge, as an application does before the system freezes it. Unread events stay.
func (s *Stream) Suspend() { s.updateViewer(time.Now(), s.viewer.Suspend) }

// Resume follows Suspend, and assumes that the network has changed meanwhile. A replay continues at its
// next segment. A live stream that has fallen behind continues with a Jump, and a Skip with SkipMissed.
func (s *Stream) Resume() {
	s.NotifyNetworkChange()
	s.Play()
}

// SwitchChannel plays another channel live, and discards unread events. It is quicker than a new
// Stream, because it reuses the region, the connections, the address proof and the link estimate.
func (s *Stream) SwitchChannel(channel string) error {
	return s.changeSelection(s.viewer.Select, func(selection *viewer.Selection) {
		selection.ClearPosition()
		selection.Channel = channel
	})
}

// Seek plays from offset behind the live point, or live if that is 0. It discards unread
// events, and sequence numbers start anew. It also starts a prepared or suspended stream.
func (s *Stream) Seek(offset time.Duration) error {
	return s.seekPosition(viewer.Selection{ReplayOffset: offset})
}

// SeekTo is like Seek to a time on the channel's wall clock.
func (s *Stream) SeekTo(startTime time.Time) error {
	return s.seekPosition(viewer.Selection{StartTime: startTime})
}

// SeekToSegment is like Seek to a sequence number, which names one segment even if the encoder's clock has stepped back.
func (s *Stream) SeekToSegment(sequence uint64) error {
	return s.seekPosition(viewer.Selection{StartSequence: sequence, RequiresStart: true})
}

func (s *Stream) seekPosition(position viewer.Selection) error {
	return s.changeSelection(s.viewer.Select, func(selection *viewer.Selection) {
		position.Channel, position.Tracks = selection.Channel, selection.Tracks
		*selection = position
	})
}

// SelectTracks changes Options.Audio and Options.Subtitles. It is like a Seek to the present position:
// a replay continues at the first segment that was not read, and a live stream starts anew.
func (s *Stream) SelectTracks(audio, subtitles string) error {
	return s.changeSelection(s.viewer.ChangeTracks, func(selection *viewer.Selection) {
		selection.Tracks = formatSelection(audio, subtitles, s.codecs, s.unpacker.bundles.KeepsAudioSeparate)
	})
}

// changeSelection applies change to the selection at the application's position, and passes the result to applySelection.
func (s *Stream) changeSelection(applySelection func(time.Duration, viewer.Selection) error, change func(*viewer.Selection)) error {
	err := ErrClosed
	s.updateViewer(time.Now(), func(now time.Duration) {
		selection, unread := s.viewer.GetSelection(), s.queue
		if sequence := unread.findFirstSequence(); sequence != 0 && selection.IsReplay() {
			selection.StartSequence = sequence
		}
		change(&selection)
		s.queue = eventQueue{}
		if err = applySelection(now, selection); err != nil {
			s.queue = unread
		}
	})
	return err
}

// ReturnToLive ends a replay, with a Skip and a Jump to the live point. It has no effect on a live stream.
func (s *Stream) ReturnToLive() { s.updateViewer(time.Now(), s.viewer.ReturnToLive) }

// NotifyNetworkChange tells the stream that the device is on another network, so that it proves its new address to its edge at once.
func (s *Stream) NotifyNetworkChange() {
	s.updateViewer(time.Now(), func(time.Duration) {
		s.network.handleNetworkChange()
		s.refreshRegions(true)
	})
}

// refreshToken calls the application in the background, once at a time. The caller holds the mutex.
func (s *Stream) refreshToken() {
	if s.isRefreshing {
		return
	}
	s.isRefreshing = true
	s.goroutines.Go(func() {
		ctx, cancel := context.WithTimeout(s.lifetime, viewer.TokenTimeout)
		defer cancel()
		token, err := s.fetchToken(ctx)
		s.updateViewer(time.Now(), func(now time.Duration) {
			s.isRefreshing = false
			if err == nil {
				err = s.viewer.SetToken(now, token)
			}
			if err != nil {
				s.network.logger.Warn("token refresh failed, and will be repeated", "error", err)
			}
		})
	})
}
