package ingest

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/system/disk"
)

// A segment that has been answered with status 200, and is not in the spool yet, has a file in the channel's waiting directory.
// That file holds the path, a newline and the body. Its name has the arrival time and the content's checksum.
const waitingNameFormat = "%020d-%08x"

// maxStoredPlaylistLength bounds a playlist that is stored beside its waiting segments. They wait for the next version of a longer one.
const maxStoredPlaylistLength = 512 << 10

func (c *channel) getWaitingDirectory() string {
	return filepath.Join(c.options.StateDirectory, c.name+".waiting")
}

// listWaitingUploads returns the segments of which no part has been submitted, from the pending ones on, and then their playlists. An element can be a repeat.
func (c *channel) listWaitingUploads() (files []*upload) {
	for index := range c.catalog.pending {
		files = append(files, &c.catalog.pending[index])
	}
	// A standby encoder's segments repeat those on air.
	if !c.switcher.hasStandby() {
		for _, held := range c.switcher.held {
			if !held.run.isRetry {
				files = append(files, &held.upload)
			}
		}
	}
	files = append(files, c.backlog.listUploads()...)
	isNil := func(file *upload) bool { return file == nil }
	files = slices.DeleteFunc(append(files, c.assembler.listWaitingUploads()...), isNil)
	for _, file := range files {
		files = append(files, c.catalog.findPlaylist(file.path))
	}
	return slices.DeleteFunc(files, isNil)
}

// findPlaylist returns the newest version of the playlist that lists path or is about to, or nil.
func (c *catalog) findPlaylist(path string) *upload {
	if clock := cmp.Or(c.clocks[c.findPredictingTrack(path)], c.listings[path].clock); clock != nil {
		return clock.playlist
	}
	return nil
}

func (a *assembler) listWaitingUploads() (files []*upload) {
	var parts []trackPart
	for _, pending := range a.aligner.slots {
		for track, part := range pending.parts {
			if pending.submission == nil {
				parts = append(append(parts, pending.files[track]...), part)
			}
		}
	}
	for _, gaps := range a.fileGaps {
		parts = append(parts, gaps.lateFiles...)
	}
	for _, part := range parts {
		files = append(files, part.source)
	}
	for _, queued := range a.aligner.audioQueue {
		files = append(files, queued.source)
	}
	for _, queue := range a.textQueues {
		for _, cue := range queue.cues {
			if !cue.isSent {
				files = append(files, cue.source)
			}
		}
	}
	return files
}

// storeWaitingUploads makes the waiting directory hold listWaitingUploads. It leaves the syncs to syncWaitingUpload.
func (c *channel) storeWaitingUploads() (err error) {
	stored := make(map[*byte]string)
	for _, file := range c.listWaitingUploads() {
		if stored[&file.body[0]] != "" {
			continue
		}
		path := c.waitingPaths[&file.body[0]]
		if path == "" {
			data := slices.Concat([]byte(file.path+"\n"), file.body)
			path = filepath.Join(c.getWaitingDirectory(), fmt.Sprintf(waitingNameFormat, file.arrivalTime.UnixNano(), crc32.ChecksumIEEE(data)))
			if writeErr := os.WriteFile(path, data, 0o600); writeErr != nil {
				// The next call retries.
				err = errors.Join(writeErr, os.RemoveAll(path))
				continue
			}
		}
		stored[&file.body[0]] = path
	}
	for key, path := range c.waitingPaths {
		if stored[key] != "" {
			continue
		}
		if removeErr := os.RemoveAll(path); removeErr != nil {
			err, stored[key] = errors.Join(err, removeErr), path
		}
	}
	c.waitingPaths = stored
	return err
}

// isRestorable reports whether the waiting directory has file and a playlist that lists it, and the last write of the state has succeeded.
func (c *channel) isRestorable(file *upload) bool {
	playlist := c.catalog.findPlaylist(file.path)
	if playlist == nil || c.waitingPaths[&playlist.body[0]] == "" || c.waitingPaths[&file.body[0]] == "" || c.catalog.hasUnsavedState {
		return false
	}
	parsed, _ := parseMediaPlaylist(*playlist) // addPlaylist has reported an error.
	return slices.ContainsFunc(parsed.segments, func(listed listedSegment) bool { return listed.sequence == c.catalog.listings[file.path].sequence })
}

// syncWaitingUpload makes an upload and its playlist durable if it still waits. Other uploads proceed meanwhile.
func (c *channel) syncWaitingUpload(uploadPath string, body []byte) {
	var paths []string
	c.mutex.Lock()
	for _, file := range []*upload{{body: body}, c.catalog.findPlaylist(uploadPath)} {
		if file != nil && len(file.body) > 0 && c.waitingPaths[&file.body[0]] != "" {
			paths = append(paths, c.waitingPaths[&file.body[0]])
		}
	}
	c.mutex.Unlock()
	var errs []error
	for _, path := range paths {
		if file, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
			errs = append(errs, file.Sync(), file.Close())
		} else if !errors.Is(err, os.ErrNotExist) {
			errs = append(errs, err)
		}
	}
	if len(errs) > 0 {
		errs = append(errs, disk.SyncDirectory(c.getWaitingDirectory()), disk.SyncDirectory(c.options.StateDirectory))
	}
	if err := errors.Join(errs...); err != nil {
		c.reporter.reportError(c.name, err)
	}
}

// listWaitingChannels returns the channels for which the previous process has left uploads.
func listWaitingChannels(directory string) (names []string) {
	paths, _ := fs.Glob(os.DirFS(directory), "*.waiting/*") // The pattern is valid.
	for _, path := range paths {
		names = append(names, strings.TrimSuffix(filepath.Dir(path), ".waiting"))
	}
	return slices.Compact(names)
}

// restorePlaylist lists the segments of a stored playlist. Its clock counts from the original arrival, and its timeouts from now.
func (c *channel) restorePlaylist(playlist upload) error {
	parsed, err := parseMediaPlaylist(playlist)
	// A failed disk keeps files that are long submitted.
	if count := len(parsed.segments); count == 0 || parsed.segments[count-1].sequence+1 < c.catalog.savedProgress[playlist.path].getNextSequence() {
		return err
	}
	c.addListings(playlist, parsed.segments)
	for path, listed := range c.catalog.listings {
		// The other files have been submitted, and a restarted encoder can use their paths again.
		if _, isRestored := c.catalog.restoredTimes[path]; isRestored {
			listed.updateTime = time.Now()
		}
		listed.isUsed, listed.clock.beginTime, listed.clock.hasFirstVersion = true, time.Now(), false
		c.catalog.listings[path] = listed
	}
	return err
}

// restoreWaitingUploads gives the catalog the segments and playlists that the previous process has left.
func (c *channel) restoreWaitingUploads() error {
	if err := os.MkdirAll(c.getWaitingDirectory(), 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(c.getWaitingDirectory())
	var playlists []upload
	for _, entry := range entries {
		var arrivalNanos int64
		var checksum uint32
		path := filepath.Join(c.getWaitingDirectory(), entry.Name())
		_, nameErr := fmt.Sscanf(entry.Name(), waitingNameFormat, &arrivalNanos, &checksum)
		data, readErr := os.ReadFile(path)
		uploadPath, body, _ := bytes.Cut(data, []byte("\n"))
		if nameErr != nil || len(body) == 0 || crc32.ChecksumIEEE(data) != checksum {
			err = errors.Join(err, fmt.Errorf("%s: the waiting segment is damaged, and is discarded", path), readErr, os.RemoveAll(path))
			continue
		}
		file := upload{path: string(uploadPath), body: body, arrivalTime: time.Unix(0, arrivalNanos)}
		if c.waitingPaths[&body[0]] = path; classifyFile(file) == kindPlaylist {
			playlists = append(playlists, file)
			continue
		}
		c.catalog.addSegment(upload{path: file.path, body: body, arrivalTime: time.Now()})
		c.catalog.restoredTimes[file.path] = file.arrivalTime
	}
	for _, playlist := range playlists {
		err = errors.Join(err, c.restorePlaylist(playlist))
	}
	return err
}

// isFromEarlierEncoder reports whether the file of listed is a restored one that is older than the encoder process that lists its name.
func (c *catalog) isFromEarlierEncoder(listed listing) bool {
	arrivalTime, isRestored := c.restoredTimes[listed.path]
	processAge := float64(listed.sequence+1) * listed.duration.Seconds()
	return isRestored && listed.clock.originTime.Add(listed.start+listed.duration).Sub(arrivalTime).Seconds() > min(processAge*3/4, maxOutage.Seconds())
}

// measureRestoredAge returns the time since the previous process has received the slot's renditions, or 0. Another publisher can have saved that media meanwhile.
func (s *slot) measureRestoredAge(now time.Time) (age time.Duration) {
	for track, part := range s.parts {
		if !part.restoredTime.IsZero() && s.files[track] == nil {
			age = max(age, now.Sub(part.restoredTime))
		}
	}
	return age
}
