package hlsplayer

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"
)

// audioTrack is one EXT-X-MEDIA tag with a playlist.
type audioTrack struct {
	language, stableID string
	url                *url.URL
}

// audioState loads a separate audio track, side by side with the video and one segment at a time.
type audioState struct {
	// track is nil if the variants contain the audio.
	track *audioTrack
	// pathway is that of track.
	pathway string
	playlistLoader
	playlist *mediaPlaylist

	nextSequence      uint64
	download          *request
	segmentErrorCount int
	retryTime         time.Time
	// received holds the segments that wait for their video. One below nextSequence that is absent was skipped.
	received map[uint64][]byte
}

// selectAudio follows the audio group of the loading level. In hls.js, a change of track aborts the download, unlike a change of level.
// Each pathway has its own group, so a change of pathway is one of track even if the URL stays.
func (p *player) selectAudio() {
	tracks, audio := p.levels.loading.audioTracks, &p.audio
	if len(tracks) == 0 {
		return
	}
	track := tracks[max(0, slices.IndexFunc(tracks, func(track *audioTrack) bool { return track.language == p.AudioLanguage }))]
	if audio.track == nil || *audio.track.url != *track.url || audio.pathway != p.levels.loading.pathway {
		if !p.isMedia3() {
			audio.download.abort()
			audio.download = nil
		}
		audio.track, audio.pathway = track, p.levels.loading.pathway
		audio.playlist, audio.playlistErrorCount, audio.segmentErrorCount = nil, 0, 0
		p.loadAudioPlaylist(track.url)
	}
}

// seek continues at sequence, and forgets what was received.
func (a *audioState) seek(sequence uint64) {
	a.download.abort()
	a.download, a.nextSequence, a.received = nil, sequence, map[uint64][]byte{}
}

func (p *player) loadAudioPlaylist(address *url.URL) {
	audio := &p.audio
	audio.cancelLoad()
	audio.request = p.fetch(withAudioMark(p.ctx), address.String(), &playlistPolicy, func(result *response) {
		if playlist := result.parsePlaylist(); playlist != nil {
			p.scheduleNextLoad(&audio.playlistLoader, audio.track.url, audio.playlist, playlist, p.loadAudioPlaylist)
			audio.playlist, audio.playlistErrorCount = playlist, 0
		} else if delay, shouldRetry := p.handleAudioError(result, &playlistPolicy, &audio.playlistErrorCount); shouldRetry {
			p.scheduleLoad(&audio.playlistLoader, delay, func() { p.loadAudioPlaylist(audio.track.url) })
		}
	})
}

// handleAudioError changes the pathway, because every level of the current one has the same audio.
func (p *player) handleAudioError(result *response, policy *loadPolicy, errorCount *int) (delay time.Duration, shouldRetry bool) {
	isRetried, isBelowLimit, delay := p.getRetry(result, policy, *errorCount)
	if *errorCount++; !isRetried && p.penalizePathway() {
		return 0, false
	}
	if !isBelowLimit {
		p.fatalErr = fmt.Errorf("load the audio track: %w", result.err)
	}
	return delay, isBelowLimit
}

func (p *player) loadNextAudioSegment() {
	audio, playlist := &p.audio, p.audio.playlist
	if playlist == nil || !p.stream.hasPosition || audio.download != nil || time.Now().Before(audio.retryTime) {
		return
	}
	// hls.js needs the timestamps of a live stream's first video segment before it requests audio.
	if !p.IsPlatform && p.selection.lastIndex == noLevel {
		return
	}
	// The audio stays at most one segment ahead of the video.
	lastSequence := min(playlist.getLastSequence(), p.stream.nextSequence+1)
	for audio.nextSequence = max(audio.nextSequence, playlist.getFirstSequence()); audio.nextSequence <= lastSequence; audio.nextSequence++ {
		next := playlist.segments[audio.nextSequence-playlist.getFirstSequence()]
		if _, encoded, isInline := strings.Cut(next.url.Opaque, ";base64,"); isInline && next.url.Scheme == "data" && !p.IsPlatform {
			audio.received[audio.nextSequence], p.fatalErr = base64.StdEncoding.DecodeString(encoded)
		} else if !next.isGap {
			audio.download = p.fetch(withAudioMark(p.ctx), next.url.String(), &segmentPolicy, p.handleAudioSegment)
			return
		}
	}
}

func (p *player) handleAudioSegment(result *response) {
	audio := &p.audio
	if audio.download = nil; result.err != nil {
		delay, _ := p.handleAudioError(result, &segmentPolicy, &audio.segmentErrorCount)
		audio.retryTime = time.Now().Add(delay)
		return
	}
	audio.received[audio.nextSequence], audio.segmentErrorCount = bytes.Clone(result.body.Bytes()), 0
	audio.nextSequence++
}
