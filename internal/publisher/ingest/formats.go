package ingest

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"github.com/bolero-sports/spillway/internal/publisher/ingest/translate"
	"github.com/bolero-sports/spillway/internal/system/disk"
)

// CMAF ingest, DASH push and a pull reach the sessions as the files of an HLS push. This file has what they share.

// addFiles adds files as uploads of the encoder with id, and returns when they are durable.
func (c *registeredChannel) addFiles(id string, sender uint32, files []translate.File) (err error) {
	for _, file := range files {
		err = cmp.Or(err, c.addUpload(upload{path: id + "/" + file.Path, body: file.Body, arrivalTime: time.Now(), firstArrivalTime: file.RestoredTime, sender: sender, isTranslated: true}))
	}
	for _, file := range files {
		c.syncWaitingUpload(id+"/"+file.Path, file.Body)
	}
	return err
}

// findStoredInitSection returns the newest initialization section with key, or nil. The caller holds c.mutex.
func (c *channel) findStoredInitSection(key fileKey) []byte {
	for _, section := range slices.Backward(c.headers.InitSections) {
		if section.fileKey == key {
			return section.Body
		}
	}
	for _, s := range slices.Backward(c.sessions) {
		if section := s.catalog.initSections[key.Path]; s.id == key.ID && section != nil {
			return section.Body
		}
	}
	return nil
}

// getFormatDirectory returns the directory for what an encoder of those formats sends only once.
func (c *channel) getFormatDirectory() string {
	return filepath.Join(c.options.StateDirectory, c.name+".formats")
}

func (c *channel) getFormatStatePath(prefix string, key any) string {
	return filepath.Join(c.getFormatDirectory(), fmt.Sprintf("%s-%.8x.json", prefix, sha256.Sum256(fmt.Append(nil, key))))
}

// writeFormatState reports an error instead of returning it, because the media continues without that state.
func (c *channel) writeFormatState(prefix string, key, state any) {
	data, err := json.Marshal(state)
	if err == nil {
		err = disk.CreateDirectory(c.getFormatDirectory())
	}
	if err == nil {
		err = renameio.WriteFile(c.getFormatStatePath(prefix, key), data, disk.FileMode)
	}
	if err == nil {
		err = disk.SyncDirectory(c.getFormatDirectory())
	}
	if err != nil {
		c.reporter.reportError(c.name, fmt.Errorf("after a restart of the publisher, the encoder would have to repeat its headers: %w", err))
	}
}

func (c *channel) removeFormatState(prefix string, key any) {
	if err := os.RemoveAll(c.getFormatStatePath(prefix, key)); err != nil {
		c.reporter.reportError(c.name, err)
	}
}

// readFormatStates calls addState for each file with prefix. It removes one that is damaged.
func readFormatStates[State any](c *channel, prefix string, addState func(state *State)) (err error) {
	entries, _ := os.ReadDir(c.getFormatDirectory()) // The channel of an HLS encoder has no such directory.
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), prefix) {
			continue
		}
		path, state := filepath.Join(c.getFormatDirectory(), entry.Name()), new(State)
		data, readErr := os.ReadFile(path)
		if readErr = cmp.Or(readErr, json.Unmarshal(data, state)); readErr != nil {
			err = errors.Join(err, fmt.Errorf("%s is unreadable, so the encoder must repeat its headers: %w", path, readErr), os.RemoveAll(path))
		} else {
			addState(state)
		}
	}
	return err
}
