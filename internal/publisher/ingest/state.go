package ingest

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"github.com/bolero-sports/spillway/internal/publisher"
	"github.com/bolero-sports/spillway/internal/system/disk"
)

const (
	stateVersion = 4
	// firstSessionVersion is that of the first program that kept encoder processes apart.
	firstSessionVersion = 4
	// firstSeparateAudioVersion is that of the first program that did not multiplex a single audio track.
	firstSeparateAudioVersion = 3
	// unknownPlaylistPath stands for the path of the multivariant playlist, which version 1 did not keep. No upload has it.
	unknownPlaylistPath = "/"
	// statePaddingLength reserves disk space for the initialization sections of another encoder.
	statePaddingLength = 32 << 10
)

// channelState is what must survive a restart of this process: what encoders send only once, and how far their tracks are submitted.
type channelState struct {
	Version    int            `json:"version"`
	Sessions   []sessionState `json:"sessions,omitempty"`
	Headers    headerStore    `json:"headers"`
	EndRequest *endRequest    `json:"end_request,omitempty"`
	IsEnded    bool           `json:"ended,omitempty"`
	// Revision counts the writes of the file.
	Revision uint64 `json:"revision,omitempty"`
	// Checksum is last, and covers the other fields. It is nil in a file of the first release.
	Checksum *uint32 `json:"checksum,omitempty"`
}

// sessionState has the fields of a session and its catalog.
type sessionState struct {
	Number        uint64                    `json:"number,string"`
	ID            string                    `json:"id,omitempty"`
	Tracks        map[string]*trackPosition `json:"tracks,omitempty"`
	MainTrack     string                    `json:"main_track,omitempty"`
	Multivariants map[string]multivariant   `json:"multivariants,omitempty"`
	InitSections  map[string]*initSection   `json:"init_sections,omitempty"`
	// IsEnding means that the encoder has announced the end, and IsEnded that the end is submitted.
	IsEnding bool `json:"ending,omitempty"`
	IsEnded  bool `json:"ended,omitempty"`
	timelineState
}

// timelineState lets the next process continue or end a session's entries. Its fields are the same in all versions.
type timelineState struct {
	LastEntry    *publisher.Submission    `json:"last_entry,omitempty"`
	IsOpaque     bool                     `json:"opaque,omitempty"`
	EmbedsAudio  bool                     `json:"embeds_audio,omitempty"`
	InfersLadder bool                     `json:"infers_ladder,omitempty"`
	Progress     map[string]trackProgress `json:"progress,omitempty"`
	OpenEntries  []savedEntry             `json:"open_entries,omitempty"`
}

// computeChecksum covers the stored bytes, because the fields of another version would be encoded differently.
func computeChecksum(data []byte) uint32 {
	if index := bytes.LastIndex(data, []byte(`,"checksum":`)); index >= 0 {
		data = append(data[:index:index], '}')
	}
	return crc32.ChecksumIEEE(data)
}

func (c *channel) getStatePath() string {
	return filepath.Join(c.options.StateDirectory, c.name+".json")
}

// saveChanges writes the state if it is outdated. In a backlog, the last upload saves the progress of all, so that the others wait for fewer syncs.
func (c *channel) saveChanges() {
	if c.hasUnsavedState || slices.ContainsFunc(c.sessions, func(s *encoderSession) bool {
		return s.catalog.hasUnsavedState || s.hasUnsavedProgress && c.blockedUploadCount.Load() == 0
	}) {
		if err := c.saveState(); err != nil {
			c.reporter.reportError(c.name, err)
		}
	}
}

// saveState leaves hasUnsavedState set after an error, so that submitDue retries.
func (c *channel) saveState() error {
	state := channelState{
		Version: stateVersion, Revision: c.stateRevision + 1, IsEnded: c.isEnded, EndRequest: c.endRequest,
		Headers: headerStore{c.headers.Multivariants, c.listUnusedInitSections()},
	}
	for _, s := range c.sessions {
		state.Sessions = append(state.Sessions, s.encodeState())
	}
	fields, _ := json.Marshal(state) // The next call has the same error.
	state.Checksum = new(computeChecksum(fields))
	data, err := json.Marshal(state)
	if err == nil {
		err = writeStateFile(c.getStatePath(), data)
	}
	if c.hasUnsavedState = err != nil; err == nil {
		c.stateRevision = state.Revision
	}
	for _, s := range c.sessions {
		s.catalog.stateRevision, s.catalog.hasUnsavedState, s.hasUnsavedProgress = c.stateRevision, false, false
	}
	return err
}

func (s *encoderSession) encodeState() sessionState {
	return sessionState{
		Number: s.number, ID: s.id, Tracks: s.tracks, MainTrack: s.getMainTrack(), Multivariants: s.catalog.multivariants, InitSections: s.catalog.initSections,
		IsEnding: !s.endListTime.IsZero(), IsEnded: s.isEnded,
		timelineState: timelineState{
			LastEntry: s.assembler.lastHeader, IsOpaque: s.sequencer.isLeadOpaque, EmbedsAudio: s.embedsAudio, InfersLadder: s.catalog.infersLadder,
			Progress: s.encodeProgress(), OpenEntries: s.assembler.listSavedEntries(time.Now()),
		},
	}
}

func (s *encoderSession) decodeState(state sessionState) {
	for track, position := range state.Tracks {
		position.isRestored, s.tracks[track], s.updateTime = true, position, selectLatest(s.updateTime, position.Time)
	}
	maps.Copy(s.catalog.multivariants, state.Multivariants)
	maps.Copy(s.catalog.initSections, state.InitSections)
	s.firstTrack, s.isEnded, s.embedsAudio = state.MainTrack, state.IsEnded, state.EmbedsAudio
	s.catalog.infersLadder, s.catalog.savedProgress, s.assembler.savedEntries = state.InfersLadder, state.Progress, state.OpenEntries
	s.catalog.wasOpaque, s.sequencer.isLeadOpaque = state.IsOpaque, state.IsOpaque
	if state.LastEntry != nil {
		s.assembler.lastHeader, s.assembler.nextProgramTime = state.LastEntry, advanceTime(state.LastEntry.ProgramTime, state.LastEntry.Duration)
	}
	if state.IsEnding {
		s.endListTime = time.Now()
	}
}

// writeStateFile replaces the file atomically. On a full disk it overwrites the file's blocks: a torn
// write fails the checksum, whereas an outdated file would give segments the wrong initialization section.
func writeStateFile(path string, data []byte) error {
	replaceErr := renameio.WriteFile(path, padJSON(data, len(data)+statePaddingLength), 0o600)
	if replaceErr == nil {
		return disk.SyncDirectory(filepath.Dir(path))
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_SYNC, 0)
	if err != nil {
		return replaceErr
	}
	info, err := file.Stat()
	if err == nil {
		_, err = file.Write(padJSON(data, int(info.Size())))
	}
	return errors.Join(err, file.Close())
}

func padJSON(data []byte, minLength int) []byte {
	return append(data, bytes.Repeat([]byte(" "), max(0, minLength-len(data)))...)
}

// readState returns the file at path in the current version.
func readState(path string) (state channelState, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return state, err
	}
	switch err = json.Unmarshal(data, &state); {
	case err != nil:
	case state.Version < 1 || state.Version > stateVersion:
		err = fmt.Errorf("version must be from 1 to %d, got %d", stateVersion, state.Version)
	case state.Checksum != nil && *state.Checksum != computeChecksum(data), state.Checksum == nil && state.Version >= firstSessionVersion:
		err = errors.New("content does not match its checksum")
	case state.Version < firstSessionVersion:
		err = migrateState(data, &state)
	}
	if err != nil {
		return channelState{}, fmt.Errorf("%s: %w", path, err)
	}
	return state, nil
}

func (c *channel) loadState() error {
	state, err := readState(c.getStatePath())
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	c.stateRevision, c.headers, c.endRequest, c.isEnded = state.Revision, state.Headers, state.EndRequest, state.IsEnded
	for _, saved := range state.Sessions {
		c.reconcileState(&saved)
		c.addSession(saved.Number, saved.ID).decodeState(saved)
	}
	c.hasUnsavedState = true
	return nil
}

// listEndingChannels returns the channels whose encoders had announced the end when the previous process stopped.
func listEndingChannels(directory string) (names []string) {
	// A file that cannot be read is reported when its channel is next used.
	files, _ := os.ReadDir(directory)
	for _, file := range files {
		state, _ := readState(filepath.Join(directory, file.Name()))
		if state.EndRequest != nil || slices.ContainsFunc(state.Sessions, func(saved sessionState) bool { return saved.IsEnding }) {
			names = append(names, strings.TrimSuffix(file.Name(), ".json"))
		}
	}
	return names
}
