package ingest

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"github.com/bolero-sports/spillway/internal/publisher"
	"github.com/bolero-sports/spillway/internal/system/disk"
)

const (
	stateVersion = 3
	// firstSeparateAudioVersion is that of the first program that did not multiplex a single audio track.
	firstSeparateAudioVersion = 3
	// unknownPlaylistPath stands for the path of the multivariant playlist, which version 1 did not keep. No upload has it.
	unknownPlaylistPath = "/"
	// statePaddingLength reserves disk space for the initialization sections of another encoder.
	statePaddingLength = 32 << 10
)

// channelState is what must survive a restart of this process: what an encoder sends only once, and how far its tracks are submitted.
type channelState struct {
	Version int `json:"version"`
	// Ladder is the only ladder of a version 1 file. Ladders has one for each multivariant playlist.
	Ladder       []variant         `json:"ladder"`
	Ladders      map[string]ladder `json:"ladders,omitempty"`
	InitSections map[string][]byte `json:"init_sections"`
	// InitVersions has the versions of each path, of which InitSections has the last one's bytes.
	InitVersions map[string][]initVersion `json:"init_versions,omitempty"`
	// RestartCounts has the multivariant.restartCount of each of Ladders.
	RestartCounts map[string]int `json:"restart_counts,omitempty"`
	// LastEntry and EndedTracks let the next process end the stream.
	LastEntry    *publisher.Submission `json:"last_entry,omitempty"`
	EndedTracks  []string              `json:"ended_tracks,omitempty"`
	IsOpaque     bool                  `json:"opaque,omitempty"`
	IsEnded      bool                  `json:"ended,omitempty"`
	EmbedsAudio  bool                  `json:"embeds_audio,omitempty"`
	InfersLadder bool                  `json:"infers_ladder,omitempty"`
	// Progress and OpenEntries let the next process continue the timeline.
	Progress    map[string]trackProgress `json:"progress,omitempty"`
	OpenEntries []savedEntry             `json:"open_entries,omitempty"`
	// Revision counts the writes of the file.
	Revision uint64 `json:"revision,omitempty"`
	// Checksum is last, and covers the other fields. It is nil in a file of the first release.
	Checksum *uint32 `json:"checksum,omitempty"`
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

// saveState leaves hasUnsavedState set after an error, so that submitDue retries.
func (c *channel) saveState() error {
	state := channelState{
		Version: stateVersion, Revision: c.catalog.stateRevision + 1, IsEnded: c.isEnded, IsOpaque: c.switcher.isLeadOpaque, EmbedsAudio: c.embedsAudio, InfersLadder: c.catalog.infersLadder,
		EndedTracks: c.listEndedRenditions(), Ladders: make(map[string]ladder), RestartCounts: make(map[string]int),
		LastEntry: c.assembler.lastHeader, Progress: c.encodeProgress(), OpenEntries: c.assembler.listSavedEntries(time.Now()),
	}
	for path, declared := range c.catalog.multivariants {
		state.Ladders[path], state.RestartCounts[path] = declared.ladder, declared.restartCount
	}
	state.InitSections, state.InitVersions = c.catalog.initSections.encodeState()
	fields, _ := json.Marshal(state) // The next call has the same error.
	state.Checksum = new(computeChecksum(fields))
	data, err := json.Marshal(state)
	if err == nil {
		err = writeStateFile(c.getStatePath(), data)
	}
	if c.catalog.hasUnsavedState = err != nil; err == nil {
		c.catalog.stateRevision = state.Revision
	}
	return err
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

func (c *channel) loadState() error {
	data, err := os.ReadFile(c.getStatePath())
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var state channelState
	if err := json.Unmarshal(data, &state); err != nil {
		return fmt.Errorf("%s: %w", c.getStatePath(), err)
	}
	if state.Version < 1 || state.Version > stateVersion {
		return fmt.Errorf("%s: version must be from 1 to %d, got %d", c.getStatePath(), stateVersion, state.Version)
	}
	if state.Checksum != nil && *state.Checksum != computeChecksum(data) {
		return fmt.Errorf("%s: content does not match its checksum", c.getStatePath())
	}
	c.reconcileState(&state)
	c.embedsAudio = state.EmbedsAudio || state.Version < firstSeparateAudioVersion
	c.catalog.infersLadder = state.InfersLadder || state.LastEntry != nil && len(state.Ladders) == 0
	if len(state.Ladder) > 0 {
		c.catalog.addMultivariant(unknownPlaylistPath, migrateLadder(ladder{Variants: state.Ladder}), time.Time{})
	}
	for path, declared := range state.Ladders {
		c.catalog.multivariants[path] = multivariant{ladder: migrateLadder(declared), restartCount: state.RestartCounts[path]}
	}
	c.catalog.initSections.decodeState(state.InitSections, state.InitVersions)
	c.catalog.savedProgress, c.assembler.savedEntries = state.Progress, state.OpenEntries
	c.catalog.wasOpaque, c.switcher.isLeadOpaque = state.IsOpaque, state.IsOpaque
	c.catalog.startTime, c.catalog.wasEnded = c.options.startTime, state.IsEnded || len(state.EndedTracks) > 0
	if c.isEnded = state.IsEnded; state.LastEntry == nil {
		return nil
	}
	c.assembler.lastHeader, c.assembler.nextProgramTime = state.LastEntry, advanceTime(state.LastEntry.ProgramTime, state.LastEntry.Duration)
	for _, track := range state.EndedTracks {
		c.endedTracks[track] = time.Now()
	}
	return c.saveState()
}

// listEndingChannels returns the channels whose encoders had announced the end when the previous process stopped.
func listEndingChannels(directory string) (names []string) {
	// A file that cannot be read is reported when its channel is next used.
	files, _ := os.ReadDir(directory)
	for _, file := range files {
		var state channelState
		if data, err := os.ReadFile(filepath.Join(directory, file.Name())); err == nil && json.Unmarshal(data, &state) == nil && len(state.EndedTracks) > 0 {
			names = append(names, strings.TrimSuffix(file.Name(), ".json"))
		}
	}
	return names
}
