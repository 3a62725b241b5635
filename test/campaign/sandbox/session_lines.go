package sandbox

import (
	"bytes"
	"encoding/json"
	"os"

	"github.com/bolero-sports/spillway/test/campaign/record"
)

// RecordSessionLines replaces record.Record.SessionLines by those that the edges have logged so far.
func (s *Sandbox) RecordSessionLines() error {
	var lines []record.SessionLine
	readTime := s.recorder.GetTime()
	for _, edge := range s.ListNodes(record.RoleEdge) {
		log, err := os.ReadFile(edge.getPath(".log"))
		if err != nil {
			return err
		}
		for text := range bytes.Lines(log) {
			var line record.SessionLine
			// The version before an upgrade logs no record_id.
			if json.Unmarshal(text, &line) == nil && line.RecordID != "" && (line.Message == record.SessionContinues || line.Message == record.SessionEnded) {
				lines = append(lines, line)
			}
		}
	}
	s.recorder.Update(func(run *record.Record) { run.SessionLines, run.SessionLinesTime = lines, readTime })
	return nil
}
