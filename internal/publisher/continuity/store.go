package continuity

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/system/disk"
)

const (
	stateVersion, stateExtension = 1, ".json"
	// maxChannelCount bounds the channels in memory and on disk. It is twice the active channels of ingest.
	maxChannelCount = 128
	// saveInterval is the greatest age of the picture that filler holds after a crash of the publisher.
	saveInterval = 10 * time.Second
)

// storedChannel is a channel with its state file.
type storedChannel struct {
	name string
	// mutex is held during a submission, and guards the fields up to saveTime.
	mutex sync.Mutex
	channel
	lastError string
	isUnsaved bool
	saveTime  time.Time
	isSaving  atomic.Bool
	// fileMutex keeps the writes of the file in order. It is locked after mutex.
	fileMutex sync.Mutex
}

type stateFile struct {
	Version int `json:"version"`
	*channel
}

func (s *Sink) getStatePath(c *storedChannel) string {
	return s.directory.GetPath(c.name + stateExtension)
}

func (s *Sink) getChannel(name string) *storedChannel {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c := &storedChannel{name: name}
	if index := slices.IndexFunc(s.channels, func(other *storedChannel) bool { return other.name == name }); index >= 0 {
		c = s.channels[index]
		s.channels = slices.Delete(s.channels, index, index+1)
	} else if len(s.channels) == maxChannelCount {
		if s.directory != nil {
			_ = os.Remove(s.getStatePath(s.channels[0])) // The next process tries again.
		}
		s.channels = slices.Delete(s.channels, 0, 1)
	}
	s.channels = append(s.channels, c)
	return c
}

func (s *Sink) loadChannels(directoryPath string) (err error) {
	if s.directory, err = disk.OpenDirectory(directoryPath); err != nil {
		return err
	}
	files, err := os.ReadDir(directoryPath)
	for _, stored := range files {
		if name, isState := strings.CutSuffix(stored.Name(), stateExtension); isState {
			err = errors.Join(err, s.loadChannel(s.getChannel(name)))
		}
	}
	return err
}

func (s *Sink) loadChannel(c *storedChannel) error {
	state := stateFile{channel: &channel{}}
	data, err := os.ReadFile(s.getStatePath(c))
	if err == nil {
		err = json.Unmarshal(data, &state)
	}
	if err == nil && state.Version != stateVersion {
		err = fmt.Errorf("version must be %d, got %d", stateVersion, state.Version)
	}
	if err != nil {
		return fmt.Errorf("channel %s: %w", c.name, err)
	}
	c.Sessions = slices.DeleteFunc(state.Sessions, func(stored *encoderSession) bool { return stored == nil })
	for _, stored := range c.Sessions {
		index, _ := s.GetLastSubmission(c.name, stored.ID)
		stored.isStale = index != stored.LastIndex
	}
	return nil
}

// saveChannel encodes the state, for which the caller holds the mutex of c. It must then call writeFile, with or without that mutex.
func (s *Sink) saveChannel(c *storedChannel) (writeFile func()) {
	data, err := json.Marshal(stateFile{stateVersion, &c.channel})
	c.isOffsetChanged, c.isUnsaved = false, false
	c.fileMutex.Lock()
	return func() {
		defer c.fileMutex.Unlock()
		if err == nil && s.directory != nil {
			err = s.directory.WriteFile(s.getStatePath(c), data)
		}
		if err != nil {
			s.logger.Warn("continuity state was not stored", "channel", c.name, "error", err)
		}
	}
}

// scheduleSave stores the state in the background if it is due. The caller holds the mutex of c.
func (s *Sink) scheduleSave(c *storedChannel) {
	if c.isUnsaved = true; time.Since(c.saveTime) < saveInterval || c.isSaving.Swap(true) {
		return
	}
	c.saveTime = time.Now()
	sources := c.listSources()
	s.saves.Go(func() {
		defer c.isSaving.Store(false)
		for _, next := range sources {
			_, _ = next.getTemplate() // This moves the parsing out of the lock. The state holds the error.
		}
		c.mutex.Lock()
		writeFile := s.saveChannel(c)
		c.mutex.Unlock()
		writeFile()
	})
}
