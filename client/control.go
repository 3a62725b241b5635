package client

import (
	"context"
	"time"

	"github.com/bolero-sports/spillway/internal/viewer"
)

// Play starts a stream that Prepare returned. It has no effect on one that plays.
func (s *Stream) Play() {
	s.updateViewer(time.Now(), func(now time.Duration) {
		if s.isPrepared {
			s.isPrepared = false
			s.viewer.Start(now)
		}
	})
}

// SwitchChannel plays another channel live, and discards unread events. It is quicker than a new
// Stream, because it reuses the region, the connections, the address proof and the link estimate.
func (s *Stream) SwitchChannel(channel string) error {
	return s.changeSelection(func(selection *viewer.Selection) {
		selection.Channel, selection.ReplayOffset, selection.StartTime = channel, 0, time.Time{}
	})
}

// Seek plays from offset behind the live point, or live if that is 0. It discards unread events, and sequence numbers start anew.
func (s *Stream) Seek(offset time.Duration) error {
	return s.changeSelection(func(selection *viewer.Selection) { selection.ReplayOffset, selection.StartTime = offset, time.Time{} })
}

// SeekTo is like Seek to a time on the channel's wall clock.
func (s *Stream) SeekTo(startTime time.Time) error {
	return s.changeSelection(func(selection *viewer.Selection) { selection.ReplayOffset, selection.StartTime = 0, startTime })
}

func (s *Stream) changeSelection(change func(*viewer.Selection)) error {
	err := ErrClosed
	s.updateViewer(time.Now(), func(now time.Duration) {
		selection, unread := s.selection, s.queue
		change(&selection)
		s.queue = eventQueue{}
		if err = s.viewer.Select(now, selection); err != nil {
			s.queue = unread
			return
		}
		s.selection, s.isReplay, s.isPrepared, s.pausedUntil = selection, selection.IsReplay(), false, 0
	})
	return err
}

// ReturnToLive ends a replay, with a Skip and a Jump to the live point. It has no effect on a live stream.
func (s *Stream) ReturnToLive() {
	s.updateViewer(time.Now(), func(now time.Duration) {
		s.isReplay, s.selection.ReplayOffset, s.selection.StartTime = false, 0, time.Time{}
		s.viewer.ReturnToLive(now)
	})
}

// NotifyNetworkChange tells the stream that the device is on another network, so that it proves its new address to its edge at once.
func (s *Stream) NotifyNetworkChange() {
	s.updateViewer(time.Now(), func(time.Duration) { s.network.handleNetworkChange() })
}

// refreshToken calls the application in the background, once at a time. The caller holds the mutex.
func (s *Stream) refreshToken() {
	if s.isRefreshing {
		return
	}
	s.isRefreshing = true
	s.goroutines.Go(func() {
		ctx, cancel := context.WithTimeout(s.lifetime, tokenTimeout)
		defer cancel()
		token, err := s.fetchToken(ctx)
		s.updateViewer(time.Now(), func(now time.Duration) {
			if s.isRefreshing = false; err == nil {
				err = s.viewer.SetToken(now, token)
			}
			if err != nil {
				s.network.logger.Warn("token refresh failed, and will be repeated", "error", err)
			}
		})
	})
}

// tokenTimeout bounds one call of Options.RefreshToken.
const tokenTimeout = 30 * time.Second
