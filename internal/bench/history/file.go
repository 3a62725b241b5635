package history

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/bolero-sports/spillway/internal/bench/scenario"
)

// FileVersion identifies the format of a history file. A file of version 1 is also valid as version 2.
const FileVersion = 2

const (
	// maxLineLength leaves room for the header of a scenario with 100,000 nodes.
	maxLineLength   = 64 << 20
	writeBufferSize = 1 << 20
	byteOrderMark   = "\ufeff"
)

// Record is one line of a history file, and has one field set. The first line
// is the Header and the last is the Trailer.
type Record struct {
	Header  *Header  `json:"header,omitempty"`
	Event   *Event   `json:"event,omitempty"`
	Upload  *Upload  `json:"upload,omitempty"`
	Fault   *Fault   `json:"fault,omitempty"`
	Trailer *Trailer `json:"trailer,omitempty"`
}

// Header describes the run.
type Header struct {
	Version  int                `json:"version"`
	Scenario *scenario.Scenario `json:"scenario"`
}

// Trailer holds what is known only after the run.
type Trailer struct {
	// SentBytes is EdgeLoad.SentBytes by edge index.
	SentBytes map[int]Series `json:"sent_bytes"`
	// ReadBacks is nil if this generator's machine did not read the segments back.
	ReadBacks []ReadBack `json:"read_backs"`
	// Copies covers the origin replicas of this generator's machine.
	Copies Copies `json:"copies,omitzero"`
	// HasTruncatedUploads is Run.HasTruncatedUploads.
	HasTruncatedUploads bool `json:"truncated_uploads,omitempty"`
}

// Writer writes a history file as JSON lines. It is safe for concurrent use.
type Writer struct {
	mutex  sync.Mutex
	output *bufio.Writer
	err    error
}

// NewWriter starts the history of a run of plan.
func NewWriter(output io.Writer, plan *scenario.Scenario) *Writer {
	writer := &Writer{output: bufio.NewWriterSize(output, writeBufferSize)}
	// The faults that were injected have records of their own.
	described := *plan
	described.Faults = nil
	writer.Write(Record{Header: &Header{Version: FileVersion, Scenario: &described}})
	return writer
}

// Write appends record. Flush reports the first error.
func (w *Writer) Write(record Record) {
	line, err := json.Marshal(record)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err == nil {
		_, err = w.output.Write(append(line, '\n'))
	}
	if w.err == nil {
		w.err = err
	}
}

// Flush writes the buffered records.
func (w *Writer) Flush() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err != nil {
		return w.err
	}
	return w.output.Flush()
}

// ReadRecords calls handle for each record of a complete history file, in
// order. Every index in a record is valid for the header's scenario.
func ReadRecords(input io.Reader, handle func(*Record) error) error {
	scanner := bufio.NewScanner(input)
	scanner.Buffer(nil, maxLineLength)
	var state fileState
	for lineNumber := 1; scanner.Scan(); lineNumber++ {
		line := bytes.TrimSpace(bytes.TrimPrefix(scanner.Bytes(), []byte(byteOrderMark)))
		if len(line) == 0 {
			continue
		}
		var record Record
		err := json.Unmarshal(line, &record)
		if err == nil {
			err = state.acceptRecord(&record)
		}
		if err == nil {
			err = handle(&record)
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
	}
	if err := scanner.Err(); err != nil {
		return err
	}
	if !state.hasTrailer {
		return errors.New("history has no trailer: the file is truncated or the run did not finish")
	}
	return nil
}
