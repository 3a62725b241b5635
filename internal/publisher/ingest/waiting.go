package ingest

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/system/disk"
)

// A segment that has been answered with status 200, and is not in the spool yet, has a file in the channel's waiting directory.
// That file holds the path, a newline and the body. Its name has the arrival time and the content's checksum.
const waitingNameFormat = "%020d-%08x"

func (c *channel) getWaitingDirectory() string {
	return filepath.Join(c.options.StateDirectory, c.name+".waiting")
}

// listWaitingUploads returns the segments of which no part has been submitted. An element can be nil or a repeat.
func (c *channel) listWaitingUploads() (files []*upload) {
	for index := range c.catalog.pending {
		files = append(files, &c.catalog.pending[index])
	}
	// A standby encoder's segments repeat those on air.
	if !c.switcher.hasStandby() {
		for _, held := range c.switcher.held {
			files = append(files, &held.upload)
		}
	}
	return append(files, c.assembler.listWaitingUploads()...)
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
		if file == nil || stored[&file.body[0]] != "" {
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
		if stored[key] == "" {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	c.waitingPaths = stored
	return err
}

// syncWaitingUpload makes an upload durable if it still waits. Other uploads proceed meanwhile.
func (c *channel) syncWaitingUpload(body []byte) {
	if len(body) == 0 {
		return
	}
	c.mutex.Lock()
	path := c.waitingPaths[&body[0]]
	c.mutex.Unlock()
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err == nil {
		err = errors.Join(file.Sync(), file.Close(), disk.SyncDirectory(c.getWaitingDirectory()), disk.SyncDirectory(c.options.StateDirectory))
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		c.reporter.reportError(c.name, err)
	}
}

// restoreWaitingUploads gives the catalog the segments that the previous process has left. The encoder's next playlists list them again.
func (c *channel) restoreWaitingUploads() error {
	if err := os.MkdirAll(c.getWaitingDirectory(), 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(c.getWaitingDirectory())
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
		c.catalog.addSegment(upload{string(uploadPath), body, time.Now()})
		c.waitingPaths[&body[0]], c.catalog.restoredTimes[string(uploadPath)] = path, time.Unix(0, arrivalNanos)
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
