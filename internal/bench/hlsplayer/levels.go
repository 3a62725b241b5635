package hlsplayer

import (
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/scenario"
)

// level is one variant on one pathway.
type level struct {
	pathway, stableID           string
	url                         *url.URL
	peakBitrate, averageBitrate float64
	// audioTracks is the variant's audio group, with the default first.
	audioTracks []*audioTrack
	// playlist is nil before the first load.
	playlist *mediaPlaylist
	// loadErrorCount counts the errors that caused a switch, and segmentErrorCount the failed segment requests.
	loadErrorCount, segmentErrorCount int
}

// levelState is the levels of the current pathway, of which one has its playlist reloaded.
type levelState struct {
	// list is in ascending order of bitrate.
	list []*level
	// loading is the level that had loadIndex when it was chosen.
	loading   *level
	loadIndex int
	playlistLoader
	// lastLoadDuration is the time from the first to the last byte of the latest playlist.
	lastLoadDuration time.Duration
}

func (p *player) setLoadLevel(index int) {
	if levels := &p.levels; levels.loading != levels.list[index] {
		levels.loading, levels.loadIndex, p.stream.isMonitored = levels.list[index], index, false
		p.loadPlaylist(levels.loading.url)
		p.selectAudio()
	}
}

func (p *player) loadPlaylist(address *url.URL) {
	p.levels.cancelLoad()
	p.levels.request = p.fetch(p.ctx, address.String(), &playlistPolicy, p.handlePlaylist)
}

func (p *player) handlePlaylist(result *response) {
	playlist := result.parsePlaylist()
	if playlist == nil {
		p.handlePlaylistError(result)
		return
	}
	level, previous := p.levels.loading, p.levels.loading.playlist
	p.levels.playlistErrorCount, p.levels.lastLoadDuration = 0, time.Since(playlist.loadTime)
	if level.playlist = playlist; level.segmentErrorCount == 0 {
		level.loadErrorCount = 0
	}
	p.scheduleNextLoad(&p.levels.playlistLoader, level.url, previous, playlist, p.loadPlaylist)
	p.applyPlaylist(playlist)
}

func (p *player) handlePlaylistError(result *response) {
	isRetried, isBelowLimit, delay := p.getRetry(result, &playlistPolicy, p.levels.playlistErrorCount)
	p.levels.playlistErrorCount++
	switch {
	case p.isMedia3() && result.status == http.StatusServiceUnavailable && result.url.Query().Has("_HLS_msn"):
		p.loadPlaylist(p.levels.loading.url)
	case !isRetried && p.switchAfterError(p.levels.loadIndex):
	case isBelowLimit:
		p.scheduleLoad(&p.levels.playlistLoader, delay, func() { p.loadPlaylist(p.levels.loading.url) })
	default:
		p.fatalErr = fmt.Errorf("load a media playlist: %w", result.err)
	}
}

// switchAfterError moves to the next lower level without an error, wrapping around, or else to another pathway.
// Without Content Steering, Media3 tries the other pathways first.
func (p *player) switchAfterError(failedIndex int) (isResolved bool) {
	if p.PlatformKind == scenario.PlatformUnsteered && p.penalizePathway() {
		return true
	}
	levels := &p.levels
	levels.list[failedIndex].loadErrorCount++
	for distance := len(levels.list) - 1; distance > 0; distance-- {
		if index := (levels.loadIndex + distance) % len(levels.list); levels.list[index].loadErrorCount == 0 {
			levels.playlistErrorCount = 0
			p.forceLevel(index)
			return true
		}
	}
	return p.penalizePathway()
}

func (p *player) forceLevel(index int) {
	p.selection.forcedIndex = index
	p.setLoadLevel(index)
}
