package workload

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/record"
)

// eventPollInterval limits the error of an upload's time.
const eventPollInterval = 20 * time.Millisecond

// FollowUploads records the lines of publishers' --events files until ctx ends.
// They get the recorder's time, because a publisher's wall clock may be skewed.
func (w *Workload) FollowUploads(ctx context.Context, paths ...string) {
	var logs []*uploadLog
	for _, path := range paths {
		logs = append(logs, &uploadLog{path: path})
	}
	for isActive := true; isActive; {
		isActive = Sleep(ctx, eventPollInterval)
		for _, log := range logs {
			if err := log.readNewEvents(w.recorder); err != nil {
				w.recorder.AddFailure("read the publisher's events: %v", err)
				return
			}
		}
	}
}

type uploadLog struct {
	path string
	// offset is the end of the last complete line.
	offset int64
}

func (l *uploadLog) readNewEvents(recorder *record.Recorder) error {
	file, err := os.Open(l.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	text, err := io.ReadAll(io.NewSectionReader(file, l.offset, 1<<40))
	if err != nil {
		return err
	}
	text = text[:bytes.LastIndexByte(text, '\n')+1]
	l.offset += int64(len(text))
	for line := range bytes.Lines(text) {
		var event struct {
			Type, Channel, Session, Index string
			Sequence                      uint64
			Duration                      time.Duration
			Renditions                    []record.Rendition
			Tracks                        []record.Track
		}
		if err := json.Unmarshal(line, &event); err != nil {
			return fmt.Errorf("parse %s: %w", l.path, err)
		}
		upload := record.Upload{
			Time: recorder.GetTime(), Channel: event.Channel, Sequence: event.Sequence, Duration: event.Duration,
			IsAcknowledged: event.Type == "acknowledged", Renditions: event.Renditions, Tracks: event.Tracks,
		}
		if event.Session != "" {
			upload.Candidate, upload.State = event.Session+"/"+event.Index, event.Type
		}
		recorder.Update(func(run *record.Record) { run.AddUpload(upload) })
	}
	return nil
}

// ListAcknowledged returns the uploads that were acknowledged at or after since.
func (w *Workload) ListAcknowledged(since time.Duration) []record.Upload {
	var uploads []record.Upload
	w.recorder.Update(func(run *record.Record) {
		for _, upload := range run.Uploads {
			if upload.IsAcknowledged && upload.Time >= since {
				uploads = append(uploads, upload)
			}
		}
	})
	return uploads
}
