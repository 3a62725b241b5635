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
// That file holds the path, a newline and the body. Its name has the arrival time, the content's checksum, and its session's number if it has one.
const waitingNameFormat, waitingSessionFormat = "%020d-%08x", "-%016x"

// maxStoredPlaylistLength bounds a playlist that is stored beside its waiting segments. They wait for the next version of a longer one.
const maxStoredPlaylistLength = 512 << 10

// maxRetainedPlaylistLength bounds a version that remains in memory after a later one has arrived.
const maxRetainedPlaylistLength = 32 << 10

func (c *channel) getWaitingDirectory() string {
	return filepath.Join(c.options.StateDirectory, c.name+".waiting")
}

// listWaitingUploads returns the segments of which no part has been submitted, from the pending ones on, and then their playlists. An element can be a repeat.
func (s *encoderSession) listWaitingUploads() (files []*upload) {
	for index := range s.catalog.pending {
		files = append(files, &s.catalog.pending[index])
	}
	isNil := func(file *upload) bool { return file == nil }
	files = slices.DeleteFunc(append(files, s.assembler.listWaitingUploads()...), isNil)
	for _, file := range files {
		files = append(files, s.catalog.listPlaylists(file.path)...)
	}
	return slices.DeleteFunc(files, isNil)
}

// listPartlySubmittedUploads returns the split video segments of which a later part is in no submission, and their playlists. An element can be nil or a repeat.
func (s *encoderSession) listPartlySubmittedUploads() (files []*upload) {
	for _, part := range s.assembler.listWaitingParts() {
		if part.source == nil && part.hasVideo() && part.receipt != nil && part.receipt.file.body != nil {
			files = append(append(files, &part.receipt.file), s.catalog.listPlaylists(part.receipt.file.path)...)
		}
	}
	return files
}

// isPartlySubmitted reports whether a restored file is too long for one entry, and the previous process has submitted its first part.
// The catalog discards it as a repeat. Its other parts cannot follow the restart's discontinuity, because they can lack a keyframe.
func (s *encoderSession) isPartlySubmitted(file upload) bool {
	listed, lastEntry := s.catalog.listings[file.path], s.assembler.lastHeader
	return lastEntry != nil && listed.duration > getMaxDuration(lastEntry.TargetDuration) && s.catalog.savedProgress[listed.track].Digests[listed.sequence] == file.digest
}

// findPlaylist returns the newest version of the playlist that lists path or is about to, or nil.
func (c *catalog) findPlaylist(path string) *upload {
	if clock := cmp.Or(c.clocks[c.findPredictingTrack(path)], c.listings[path].clock); clock != nil {
		return clock.playlist
	}
	return nil
}

// listPlaylists returns the result of findPlaylist, and the last version that has listed path, which a sliding playlist can have passed. Either can be nil.
func (c *catalog) listPlaylists(path string) []*upload {
	return []*upload{c.findPlaylist(path), c.listings[path].playlist}
}

// listWaitingParts returns the audio and video that is in no submission yet. An element can be a repeat.
func (a *assembler) listWaitingParts() (parts []trackPart) {
	for _, pending := range a.aligner.slots {
		for track, part := range pending.parts {
			if pending.submission == nil {
				parts = append(append(parts, pending.files[track]...), part)
			}
		}
	}
	for _, gaps := range a.fileGaps {
		parts = append(parts, slices.Concat(gaps.lateFiles...)...)
	}
	for _, queued := range a.aligner.audioQueue {
		parts = append(parts, queued.trackPart)
	}
	return parts
}

func (a *assembler) listWaitingUploads() (files []*upload) {
	for _, part := range a.listWaitingParts() {
		files = append(files, part.source)
	}
	for _, queue := range a.textQueues {
		for _, cue := range queue.cues {
			if !cue.isSent && (len(files) == 0 || files[len(files)-1] != cue.source) {
				files = append(files, cue.source)
			}
		}
	}
	return files
}

// storeUpload returns the path of file in the waiting directory, with suffix at the end of its name.
func (c *channel) storeUpload(file *upload, suffix string) (string, error) {
	if previous := c.waitingPaths[&file.body[0]]; previous != "" {
		path := filepath.Join(c.getWaitingDirectory(), filepath.Base(previous)[:len(fmt.Sprintf(waitingNameFormat, 0, 0))]+suffix)
		if path == previous || os.Rename(previous, path) != nil {
			// The next call retries, and the next process can assign the file again.
			return previous, nil
		}
		return path, nil
	}
	data := slices.Concat([]byte(file.formatPath()+"\n"), file.body)
	path := filepath.Join(c.getWaitingDirectory(), fmt.Sprintf(waitingNameFormat, file.arrivalTime.UnixNano(), crc32.ChecksumIEEE(data))+suffix)
	if err := os.WriteFile(path, data, 0o600); err != nil {
		return "", errors.Join(err, os.RemoveAll(path))
	}
	return path, nil
}

// storeWaitingUploads makes the waiting directory hold the uploads that are not completely submitted. It leaves the syncs to syncWaitingUpload.
func (c *channel) storeWaitingUploads() (err error) {
	stored := make(map[*byte]string)
	addUpload := func(file *upload, suffix string) {
		if file == nil || stored[&file.body[0]] != "" {
			return
		}
		if path, writeErr := c.storeUpload(file, suffix); writeErr != nil {
			// The next call retries.
			err = writeErr
		} else {
			stored[&file.body[0]] = path
		}
	}
	for _, s := range c.sessions {
		files := append(s.listWaitingUploads(), s.listPartlySubmittedUploads()...)
		for _, file := range c.unlisted {
			if file.id == s.id {
				files = append(files, s.catalog.findPlaylist(file.path))
			}
		}
		for _, file := range files {
			addUpload(file, fmt.Sprintf(waitingSessionFormat, s.number))
		}
	}
	for index := range c.unlisted {
		addUpload(&c.unlisted[index], "")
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
func (c *channel) isRestorable(s *encoderSession, file *upload) bool {
	playlist := s.catalog.findPlaylist(file.path)
	if playlist == nil || c.waitingPaths[&playlist.body[0]] == "" || c.waitingPaths[&file.body[0]] == "" || c.hasUnsavedState {
		return false
	}
	parsed, _ := parseMediaPlaylist(*playlist) // addPlaylist has reported an error.
	return slices.ContainsFunc(parsed.segments, func(listed listedSegment) bool { return listed.sequence == s.catalog.listings[file.path].sequence })
}

// syncWaitingUpload makes an upload and its playlist durable if it still waits. Other uploads proceed meanwhile.
func (c *channel) syncWaitingUpload(uploadPath string, body []byte) {
	var paths []string
	c.mutex.Lock()
	files := []*upload{{body: body}}
	for _, s := range c.sessions {
		if key := parseFileKey(uploadPath); key.ID == s.id {
			files = append(files, s.catalog.listPlaylists(key.Path)...)
		}
	}
	for _, file := range files {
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
	for _, pattern := range []string{"*.waiting/*", "*.formats/*" + openSegmentExtension} {
		paths, _ := fs.Glob(os.DirFS(directory), pattern) // The pattern is valid.
		for _, path := range paths {
			names = append(names, strings.TrimSuffix(filepath.Dir(path), filepath.Ext(filepath.Dir(path))))
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// restorePlaylist lists the segments of a stored playlist, of which files have been restored. Its clock counts from the original arrival, and its timeouts from now.
func (s *encoderSession) restorePlaylist(playlist upload, files []upload) error {
	version, err := parseVersion(s.assembler.channel, playlist)
	// A failed disk keeps files that are long submitted.
	if len(version.segments) == 0 || version.getNewest().sequence+1 < s.catalog.savedProgress[playlist.path].getNextSequence() {
		return err
	}
	s.recordPosition(version)
	s.tracks[playlist.path].isRestored = true
	s.catalog.addListings(playlist, version.segments)
	for path, listed := range s.catalog.listings {
		// The other files have been submitted, and a restarted encoder can use their paths again.
		if slices.ContainsFunc(files, func(file upload) bool { return file.getKey() == fileKey{s.id, path} }) {
			listed.updateTime = time.Now()
		}
		listed.isUsed, listed.clock.beginTime, listed.clock.hasFirstVersion = true, time.Now(), false
		s.catalog.listings[path] = listed
	}
	return err
}

// restoreSession returns the session with number. The state lacks it if its file is damaged or was not written.
func (c *channel) restoreSession(number uint64, id string) *encoderSession {
	if index := slices.IndexFunc(c.sessions, func(s *encoderSession) bool { return s.number == number }); index >= 0 {
		return c.sessions[index]
	}
	return c.addSession(number, id)
}

// restoreWaitingUploads gives the sessions the segments and playlists that the previous process has left.
func (c *channel) restoreWaitingUploads() error {
	if err := os.MkdirAll(c.getWaitingDirectory(), 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(c.getWaitingDirectory())
	var segments []upload
	playlists := make(map[*encoderSession][]upload)
	for _, entry := range entries {
		var arrivalNanos int64
		var checksum uint32
		var number uint64
		path := filepath.Join(c.getWaitingDirectory(), entry.Name())
		fieldCount, _ := fmt.Sscanf(entry.Name(), waitingNameFormat+waitingSessionFormat, &arrivalNanos, &checksum, &number) // The third field is optional.
		data, readErr := os.ReadFile(path)
		uploadPath, body, _ := bytes.Cut(data, []byte("\n"))
		if fieldCount < 2 || len(body) == 0 || crc32.ChecksumIEEE(data) != checksum {
			err = errors.Join(err, fmt.Errorf("%s: the waiting segment is damaged, and is discarded", path), readErr, os.RemoveAll(path))
			continue
		}
		file := upload{path: string(uploadPath), body: body, arrivalTime: time.Unix(0, arrivalNanos)}.withSessionID()
		if c.waitingPaths[&body[0]] = path; classifyFile(file) == kindPlaylist {
			owner := c.restoreSession(number, file.id)
			playlists[owner] = append(playlists[owner], file)
			continue
		}
		file = c.openReceipt(file)
		file.firstArrivalTime, file.arrivalTime = file.arrivalTime, time.Now()
		if segments = append(segments, file); fieldCount > 2 {
			c.restoreSession(number, file.id).addSegment(file)
		} else {
			c.unlisted = append(c.unlisted, file)
		}
	}
	for _, s := range c.sessions {
		for _, playlist := range playlists[s] {
			err = errors.Join(err, s.restorePlaylist(playlist, segments))
		}
		c.assignMultivariants(s)
		// A file has no listing if its name was predicted, or its playlist was too long to store.
		s.catalog.pending = slices.DeleteFunc(s.catalog.pending, func(file upload) bool {
			_, isListed := s.catalog.listings[file.path]
			if !isListed {
				c.unlisted = append(c.unlisted, file)
			} else if s.isPartlySubmitted(file) {
				c.reporter.reportError(c.name, &unplacedError{file, errors.New("the publisher has stopped between the parts of this split segment, so its end can be in no entry")})
			}
			return !isListed
		})
	}
	return err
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
