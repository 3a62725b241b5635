package ingest

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

// sharedState is the state before version 4, in which all encoders of a channel shared one catalog.
type sharedState struct {
	// Ladder is the only ladder of a version 1 file. Ladders has one for each multivariant playlist.
	Ladder       []variant         `json:"ladder"`
	Ladders      map[string]ladder `json:"ladders"`
	InitSections map[string][]byte `json:"init_sections"`
	// InitVersions has the versions of each path, of which InitSections has the last one's bytes.
	InitVersions map[string][]sharedInitVersion `json:"init_versions"`
	// RestartCounts has how many media playlists have begun anew since the upload of each of Ladders.
	RestartCounts map[string]int `json:"restart_counts"`
	EndedTracks   []string       `json:"ended_tracks"`
	timelineState
}

type sharedInitVersion struct {
	Body []byte `json:"body"`
	// IsActive means that an encoder uses it.  ZeroTime is when its timestamps were 0.
	IsActive bool      `json:"active"`
	ZeroTime time.Time `json:"zero_time"`
}

// migrateState makes session 0 of the encoder that was on air. The headers of a standby wait for its next playlist.
func migrateState(data []byte, state *channelState) error {
	var shared sharedState
	if err := json.Unmarshal(data, &shared); err != nil {
		return err
	}
	onAir := sessionState{
		Tracks: make(map[string]*trackPosition), Multivariants: make(map[string]multivariant), InitSections: make(map[string]*initSection),
		IsEnding: len(shared.EndedTracks) > 0 && shared.LastEntry != nil, IsEnded: state.IsEnded, timelineState: shared.timelineState,
	}
	onAir.EmbedsAudio = shared.EmbedsAudio || state.Version < firstSeparateAudioVersion
	onAir.InfersLadder = shared.InfersLadder || shared.LastEntry != nil && len(shared.Ladders) == 0
	if len(shared.Ladder) > 0 {
		onAir.MainTrack = shared.Ladder[0].Track
		onAir.Multivariants[unknownPlaylistPath] = multivariant{Ladder: migrateLadder(ladder{Variants: shared.Ladder})}
	}
	for _, path := range slices.Sorted(maps.Keys(shared.Ladders)) {
		declared := multivariant{header{fileKey: fileKey{Path: path}}, migrateLadder(shared.Ladders[path]), shared.RestartCounts[path] > 0}
		if onAir.Multivariants[path] = declared; path != unknownPlaylistPath {
			state.Headers.Multivariants = append(state.Headers.Multivariants, declared)
		}
	}
	var zeroTime time.Time
	for _, track := range slices.Sorted(maps.Keys(shared.Progress)) {
		if position := shared.Progress[track].Timeline; position != nil {
			onAir.MainTrack, zeroTime = track, position.Time.Add(-position.End)
		}
	}
	for track, progress := range shared.Progress {
		nextSequence := progress.getNextSequence()
		if progress.Timeline != nil {
			nextSequence = progress.Timeline.NextSequence
		}
		onAir.Tracks[track] = &trackPosition{Sequence: max(1, nextSequence) - 1, Time: progress.Time, ListsOneSegment: true, IsEnded: state.IsEnded || slices.Contains(shared.EndedTracks, track)}
	}
	for path, newest := range shared.InitSections {
		bodies := shared.listInitBodies(path, newest, zeroTime)
		onAir.InitSections[path] = &initSection{header: header{fileKey: fileKey{Path: path}}, Body: bodies[0]}
		if len(shared.Ladders) < 2 {
			bodies = bodies[1:]
		}
		for _, body := range bodies {
			state.Headers.InitSections = append(state.Headers.InitSections, &initSection{header: header{fileKey: fileKey{Path: path}, Time: time.Now()}, Body: body})
		}
	}
	state.Sessions = []sessionState{onAir}
	return nil
}

// listInitBodies returns the versions of path that encoders use. The first is that of the encoder whose timestamps were 0 at zeroTime.
func (s *sharedState) listInitBodies(path string, newest []byte, zeroTime time.Time) (bodies [][]byte) {
	versions := slices.DeleteFunc(s.InitVersions[path], func(version sharedInitVersion) bool { return !version.IsActive && version.Body != nil })
	slices.Reverse(versions)
	slices.SortStableFunc(versions, func(a, b sharedInitVersion) int {
		return cmp.Compare(a.ZeroTime.Sub(zeroTime).Abs(), b.ZeroTime.Sub(zeroTime).Abs())
	})
	for _, version := range versions {
		if version.Body == nil {
			version.Body = newest
		}
		bodies = append(bodies, version.Body)
	}
	if len(bodies) == 0 {
		return [][]byte{newest}
	}
	return bodies
}

// migrateLadder makes an alternate track of the audio that a variant named before version 3 of the state.
func migrateLadder(stored ladder) ladder {
	for index := range stored.Variants {
		listed := &stored.Variants[index]
		if listed.AudioTrack == "" {
			continue
		}
		listed.AudioGroup = cmp.Or(listed.AudioGroup, listed.AudioTrack)
		position := slices.IndexFunc(stored.Alternates, func(a alternate) bool { return a.Kind == media.TrackAudio && a.Group == listed.AudioGroup })
		if position < 0 {
			position = len(stored.Alternates)
			stored.Alternates = append(stored.Alternates, alternate{Track: media.Track{Group: listed.AudioGroup, Name: media.TrackAudio.String(), IsDefault: true}})
		}
		stored.Alternates[position].Path, stored.Alternates[position].IsEmbedded, listed.AudioTrack = listed.AudioTrack, false, ""
	}
	return stored
}
