package ingest

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

const stateVersion = 1

// channelState is what an encoder sends only once, and so must survive a restart of this process.
type channelState struct {
	Version      int               `json:"version"`
	Ladder       ladder            `json:"ladder"`
	InitSections map[string][]byte `json:"init_sections"`
}

func (c *channel) getStatePath() string {
	return filepath.Join(c.options.StateDirectory, c.name+".json")
}

func (c *channel) saveState() error {
	state := channelState{stateVersion, c.assembler.declaredLadder, make(map[string][]byte)}
	for path, file := range c.catalog.initSections {
		state.InitSections[path] = file.body
	}
	data, err := json.Marshal(state)
	if err != nil {
		return err
	}
	return renameio.WriteFile(c.getStatePath(), data, 0o600)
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
	c.assembler.declaredLadder = state.Ladder
	for path, body := range state.InitSections {
		c.catalog.addInitSection(upload{path: path, body: body})
	}
	return nil
}
