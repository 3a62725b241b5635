package ingest

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"github.com/bolero-sports/spillway/internal/system/disk"
)

const stateVersion = 1

// channelState is what an encoder sends only once, and so must survive a restart of this process.
type channelState struct {
	Version      int               `json:"version"`
	Ladder       ladder            `json:"ladder"`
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
	state := channelState{Version: stateVersion, Ladder: c.assembler.declaredLadder, InitSections: make(map[string][]byte)}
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
	if state.Version != stateVersion {
		return fmt.Errorf("%s: version must be %d, got %d", c.getStatePath(), stateVersion, state.Version)
	}
	if state.Checksum != nil && *state.Checksum != state.computeChecksum() {
		return fmt.Errorf("%s: content does not match its checksum", c.getStatePath())
	}
	c.assembler.declaredLadder = state.Ladder
	for path, body := range state.InitSections {
		c.catalog.addInitSection(upload{path: path, body: body})
	}
	return nil
}
