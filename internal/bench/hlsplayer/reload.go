package hlsplayer

import (
	"net/url"
	"strconv"
	"time"
)

// playlistLoader is the reloading of one media playlist.
type playlistLoader struct {
	request *request
	// generation increases with each request, which cancels a scheduled reload.
	generation         int
	playlistErrorCount int
}

func (l *playlistLoader) cancelLoad() {
	l.request.abort()
	l.generation++
}

// parsePlaylist returns nil if r.err is set afterwards.
func (r *response) parsePlaylist() (playlist *mediaPlaylist) {
	if r.err == nil {
		playlist, r.err = parseMediaPlaylist(r.url, r.body.String())
	}
	if playlist != nil {
		playlist.loadTime = r.startTime.Add(time.Duration(r.firstByteDelay.Load()))
	}
	return playlist
}

func (p *player) scheduleLoad(loader *playlistLoader, delay time.Duration, load func()) {
	generation := loader.generation
	p.callAfter(delay, func() {
		if loader.generation == generation {
			load()
		}
	})
}

// scheduleNextLoad follows the arrival of playlist from address. previous is nil after the first load.
func (p *player) scheduleNextLoad(loader *playlistLoader, address *url.URL, previous, playlist *mediaPlaylist, load func(*url.URL)) {
	interval := min(playlist.targetDuration, playlist.segments[len(playlist.segments)-1].duration)
	switch {
	case playlist.hasEnded:
		return
	case previous != nil && playlist.getLastSequence() <= previous.getLastSequence():
		playlist.missCount, interval = previous.missCount+1, playlist.targetDuration/2
	case playlist.canBlockReload:
		load(setQueryParameter(address, "_HLS_msn", strconv.FormatUint(playlist.getLastSequence()+1, 10)))
		return
	}
	p.scheduleLoad(loader, interval-time.Since(loader.request.startTime), func() { load(address) })
}
