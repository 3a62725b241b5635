package hlsformat

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
)

// NewReplayPlaylist returns the playlist of file for the streams of history from the one at firstIndex to the one at lastIndex.
// Steering names one stream, unless it has not found the end of the first.
func NewReplayPlaylist(history []*media.Entry, firstIndex, lastIndex int, file *File) MediaPlaylist {
	return MediaPlaylist{
		Presentation: presentation.SelectStreams(history, min(firstIndex, lastIndex), lastIndex), Track: file.Track, Kind: ReplayPlaylist,
		Options: Options{Profile: file.Profile, HadEndedAtJoin: file.HadEndedAtJoin},
	}
}

// NewChannelPlaylist returns the playlist of file for a URL that names no stream. It has all of history around the entry at index, with the origin's numbers.
func NewChannelPlaylist(history []*media.Entry, index int, file *File) MediaPlaylist {
	return MediaPlaylist{Presentation: presentation.SelectChannel(history, index), Track: file.Track, Kind: ReplayPlaylist, Options: Options{Profile: file.Profile, ListsEnds: true}}
}

// NewClipPlaylist returns the playlist of file for the media time from start to end.
func NewClipPlaylist(history []*media.Entry, start, end time.Duration, file *File) MediaPlaylist {
	clip := presentation.SelectClip(history, start, end)
	if listed := file.Profile.ClipTimeline(clip.Entries, ReplayPlaylist); len(listed) < len(clip.Entries) {
		clip = presentation.SelectClip(history, start, listed[len(listed)-1].GetEnd())
	}
	return MediaPlaylist{Presentation: clip, Track: file.Track, Kind: ReplayPlaylist, Options: Options{Profile: file.Profile, IsClip: true}}
}

// gapMargin exceeds the rounding of a playlist's durations, which could otherwise move a start into the gap before it.
const gapMargin = 10 * time.Millisecond

// SetReplayStream makes m describe the stream in which the replay starts. entries is ascending, and includes the entry at that position and the end of its stream.
func (m *Multivariant) SetReplayStream(entries []*media.Entry, newest *media.Entry) {
	stream := presentation.SelectStream(entries[presentation.FindStart(entries, m.LiveEnd-m.ReplayOffset):], 0)
	// hls.js never starts inside a gap.
	first := stream.Entries[max(0, slices.IndexFunc(stream.Entries, presentation.HasPicture))]
	if m.ClipEnd > 0 && first.Start >= m.ClipEnd {
		first = stream.Entries[0]
	}
	if first != stream.Entries[0] {
		m.ReplayOffset = m.LiveEnd - first.Start - min(gapMargin, first.Duration/2)
	}
	// A stream can gain tracks, so its entry with the most segments counts.
	described := stream.Entries[0]
	for _, entry := range stream.Entries {
		if entry.CountSegments() >= described.CountSegments() && !entry.IsEnd && (m.ClipEnd == 0 || entry.Start < m.ClipEnd) {
			described = entry
		}
	}
	m.Renditions, m.Program = described.Renditions, described.Program
	if stream.GetLastEntry().Sequence < newest.Sequence {
		m.Recent = nil
	}
	m.replayFile = File{Scope: ScopeStream, Number: uint64(first.Discontinuity), LiveDiscontinuity: first.Discontinuity}
	m.replayFile.HadEndedAtJoin = stream.GetLastEntry().IsEnd && !excludesDateStepMarks(first)
	m.replayPosition, m.replayStart = first.Start+first.Duration/2, max(first.Start, m.LiveEnd-m.ReplayOffset)
	if stream.HasEnded() {
		m.unlistedDuration = m.LiveEnd - stream.GetEnd()
	}
	if m.ClipEnd > 0 {
		m.unlistedDuration = max(m.unlistedDuration, m.LiveEnd-m.ClipEnd)
		m.ClipEnd = m.LiveEnd - m.unlistedDuration
		m.replayFile = File{Scope: ScopeClip, ClipStart: m.replayPosition, ClipEnd: m.ClipEnd}
	}
}

// GetReplayStart returns the media time at which the replay of SetReplayStream starts. It never precedes the oldest segment, as ReplayOffset can.
func (m *Multivariant) GetReplayStart() time.Duration { return m.replayStart }
