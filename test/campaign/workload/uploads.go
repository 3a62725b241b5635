package workload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/record"
)

// UploadLog follows a publisher's --events file.
type UploadLog struct {
	Path string
	// offset is the end of the last complete line.
	offset int64
}

// ReadNewEvents records the lines that were added since the last call. They get the recorder's
// time, because the publisher's wall clock may be skewed, so call it often.
func (l *UploadLog) ReadNewEvents(recorder *record.Recorder) error {
	file, err := os.Open(l.Path)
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
			Type, Channel string
			Sequence      uint64
			Renditions    []record.Rendition
		}
		if err := json.Unmarshal(line, &event); err != nil {
			return fmt.Errorf("parse %s: %w", l.Path, err)
		}
		upload := record.Upload{
			Time: recorder.GetTime(), Channel: event.Channel, Sequence: event.Sequence,
			IsAcknowledged: event.Type == "acknowledged", Renditions: event.Renditions,
		}
		recorder.Update(func(run *record.Record) { run.Uploads = append(run.Uploads, upload) })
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
