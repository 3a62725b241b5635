package ingest

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"github.com/bolero-sports/spillway/internal/system/disk"
)

const stateVersion = 2

// channelState is what an encoder sends only once, and so must survive a restart of this process.
type channelState struct {
	Version int `json:"version"`
	// Ladder is the only ladder of a version 1 file. Ladders has one for each multivariant playlist.
	Ladder       []variant         `json:"ladder"`
	Ladders      map[string]ladder `json:"ladders,omitempty"`
	InitSections map[string][]byte `json:"init_sections"`
	// Checksum covers the other fields. It is nil in a file of the first release.
	Checksum *uint32 `json:"checksum,omitempty"`
}

func (s channelState) computeChecksum() uint32 {
	s.Checksum = nil
	data, _ := json.Marshal(s) // no field's type can fail
	return crc32.ChecksumIEEE(data)
}

func (c *channel) getStatePath() string {
	return filepath.Join(c.options.StateDirectory, c.name+".json")
}

func (c *channel) saveState() error {
	state := channelState{Version: stateVersion, Ladders: make(map[string]ladder), InitSections: make(map[string][]byte)}
	for path, declared := range c.catalog.multivariants {
		state.Ladders[path] = declared.ladder
	}
	for path, file := range c.catalog.initSections {
		state.InitSections[path] = file.body
	}
	state.Checksum = new(state.computeChecksum())
	data, err := json.Marshal(state)
	if err != nil {
		return err
	}
	if err := renameio.WriteFile(c.getStatePath(), data, 0o600); err != nil {
		return err
	}
	return disk.SyncDirectory(c.options.StateDirectory)
}

func (c *channel) removeState() error { return os.RemoveAll(c.getStatePath()) }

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
	if state.Checksum != nil && *state.Checksum != state.computeChecksum() {
		return fmt.Errorf("%s: content does not match its checksum", c.getStatePath())
	}
	if len(state.Ladder) > 0 {
		// Version 1 did not keep the playlist's path, and no upload has this one.
		c.catalog.addMultivariant("/", ladder{Variants: state.Ladder}, time.Time{})
	}
	for path, declared := range state.Ladders {
		c.catalog.addMultivariant(path, declared, time.Time{})
	}
	for path, body := range state.InitSections {
		c.catalog.addInitSection(upload{path: path, body: body})
	}
	return nil
}
