package hlsformat

import (
	"slices"
	"sort"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

// FindPosition returns the index of the last of entries that starts at or before position, or 0.
// It skips the end of an earlier stream.
func FindPosition(entries []*media.Entry, position time.Duration) int {
	index := max(0, sort.Search(len(entries), func(index int) bool { return entries[index].Start > position })-1)
	if entries[index].IsEnd && index < len(entries)-1 {
		index++
	}
	return index
}

// SetReplayEntries lists the part of history that a player can play if it starts at startIndex.
func (p *MediaPlaylist) SetReplayEntries(history []*media.Entry, startIndex int) {
	first, next := startIndex, startIndex+1
	for first > 0 && !dropsInitSection(history, first) {
		first--
	}
	for next < len(history) && !dropsInitSection(history, next) && !changesAudioLayout(history[next-1], history[next]) {
		next++
	}
	p.Entries, p.hasEnded = history[first:next], next < len(history)
}

// ClipToStart makes a player that ignores EXT-X-START begin at position, and reports whether it also needs ClipToPlayhead.
// Such a player begins at the first entry of a playlist that has ended, but one that ends after liveEnd, the live point of its join, stays live for it.
func (p *MediaPlaylist) ClipToStart(position, liveEnd time.Duration) (isLive bool) {
	p.Entries = p.Entries[FindPosition(p.Entries, position):]
	last := p.Entries[len(p.Entries)-1]
	return !p.hasEnded && !last.IsEnd || last.GetEnd() > liveEnd
}

// ClipToPlayhead lists count entries from the one at playhead, and none later. Chromium skips to the last
// three entries of a live playlist when it starts, and whenever it has requested all that it knew. It follows SetReplayNumbers.
func (p *MediaPlaylist) ClipToPlayhead(playhead time.Duration, count int) {
	for index := FindPosition(p.Entries, playhead); index < len(p.Entries)-1; index++ {
		if p.Entries[index].IsEnd {
			continue
		}
		if count--; count == 0 {
			p.Entries, p.hasEnded = p.Entries[:index+1], false
		}
	}
}

// SetReplayNumbers keeps the media sequence numbers of a playlist with OmitsEnds constant between reloads. The segments before an end
// take its number if isBeforeJoin is true for it, so its expiry changes nothing. Those after a later end take it, so their arrival changes nothing.
// knownEnds holds the channel's ends that precede Entries, and may hold others.
func (p *MediaPlaylist) SetReplayNumbers(knownEnds []*media.Entry, isBeforeJoin func(end *media.Entry) bool) {
	for _, end := range knownEnds {
		if p.OmitsEnds && end.Sequence < p.Entries[0].Sequence && !isBeforeJoin(end) {
			first, next := p.Stream.GetMediaSequences(end)
			p.sequenceOffset -= next - first
		}
	}
	for _, entry := range p.Entries[:len(p.Entries)-1] {
		if p.OmitsEnds && entry.IsEnd && isBeforeJoin(entry) {
			first, next := p.Stream.GetMediaSequences(entry)
			p.sequenceOffset += next - first
		}
	}
}

// dropsInitSection reports whether the entry at index has video or audio that follows fMP4 in another
// container. No tag ends the scope of an EXT-X-MAP, so no playlist can list both. The container of a gap means nothing.
func dropsInitSection(entries []*media.Entry, index int) bool {
	for _, getContainer := range [...]func(*media.Entry) (media.Container, bool){getVideoContainer, getAudioContainer} {
		if container, hasMedia := getContainer(entries[index]); !hasMedia || container == media.ContainerFMP4 {
			continue
		}
		for _, previous := range slices.Backward(entries[:index]) {
			if container, hasMedia := getContainer(previous); hasMedia && container == media.ContainerFMP4 {
				return true
			} else if hasMedia {
				break
			}
		}
	}
	return false
}

func getVideoContainer(entry *media.Entry) (container media.Container, hasMedia bool) {
	for index := range entry.Renditions {
		if !entry.Renditions[index].IsGap() {
			return entry.Container, true
		}
	}
	return 0, false
}

func getAudioContainer(entry *media.Entry) (container media.Container, hasMedia bool) {
	for index := range entry.Tracks {
		if track := &entry.Tracks[index]; track.Kind == media.TrackAudio && !track.IsGap() {
			return track.Container, true
		}
	}
	return 0, false
}

// changesAudioLayout reports whether entry begins a stream that would be silent with the multivariant playlist of the previous stream.
func changesAudioLayout(previous, entry *media.Entry) bool {
	return previous.IsEnd && slices.ContainsFunc(previous.Tracks, isSeparateAudio) != slices.ContainsFunc(entry.Tracks, isSeparateAudio)
}

// SetReplayStream replaces the renditions and tracks of newest by those of the stream in which the replay starts.
// entries is ascending, and includes the entry at that position. A stream can gain tracks, so its entry with the most segments counts.
func (m *Multivariant) SetReplayStream(entries []*media.Entry, newest *media.Entry) {
	entries = entries[FindPosition(entries, m.LiveEnd-m.ReplayOffset):]
	described, last := entries[0], entries[0]
	for index, entry := range entries[1:] {
		if last.IsEnd || dropsInitSection(entries, index+1) {
			break
		}
		if last = entry; entry.CountSegments() >= described.CountSegments() && !entry.IsEnd {
			described = entry
		}
	}
	m.Renditions, m.Program = described.Renditions, described.Program
	if last.Sequence < newest.Sequence {
		m.Recent = nil
	}
	m.replayFile = File{HasStart: true, Number: uint64(entries[0].Discontinuity), LiveDiscontinuity: newest.Discontinuity}
	m.replayPosition = entries[0].Start + entries[0].Duration/2
	var playlist MediaPlaylist
	if playlist.SetReplayEntries(entries, 0); playlist.hasEnded {
		m.unlistedDuration = m.LiveEnd - playlist.Entries[len(playlist.Entries)-1].GetEnd()
	}
}
