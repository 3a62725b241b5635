package synthetic

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"time"
)

// Plan is the schedule of many synthetic channels. Its JSON form, with
// durations in nanoseconds, is the file of `spillway publish --plan`.
type Plan struct {
	Schedules []Schedule `json:"schedules"`
}

// Schedule is a Stream with the times at which its segments are due.
type Schedule struct {
	Stream
	// History is the length of stream that is due before the live start.
	History time.Duration `json:"history,omitempty"`
	// Phase is the delay from the live start to the first segment after the history.
	Phase time.Duration `json:"phase,omitempty"`
	// Session, unless 0, makes the segments candidates of that encoder session, which the origin numbers.
	// Their bytes then match their sequence numbers only while no other spool publishes the channel.
	Session uint64 `json:"session,omitempty"`
}

// ParsePlan decodes and validates the JSON form of a Plan. An unknown key is an error.
func ParsePlan(data []byte) (*Plan, error) {
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(data, []byte("\uFEFF"))))
	decoder.DisallowUnknownFields()
	plan := &Plan{}
	if err := decoder.Decode(plan); err != nil {
		return nil, err
	}
	return plan, plan.Validate()
}

// Validate reports the first invalid or duplicate schedule.
func (p *Plan) Validate() error {
	if len(p.Schedules) == 0 {
		return errors.New("schedules must not be empty")
	}
	channels := make(map[string]bool, len(p.Schedules))
	for _, schedule := range p.Schedules {
		if err := schedule.Validate(); err != nil {
			return err
		}
		if schedule.History < 0 || schedule.Phase < 0 {
			return fmt.Errorf("history and phase of channel %s must not be negative, got %s and %s", schedule.Channel, schedule.History, schedule.Phase)
		}
		if channels[schedule.Channel] {
			return fmt.Errorf("channel %s has two schedules", schedule.Channel)
		}
		channels[schedule.Channel] = true
	}
	return nil
}

// GetHistoryCount returns the number of segments in History, rounded up. They
// have the sequence numbers from 1 to that count.
func (s *Schedule) GetHistoryCount() uint64 {
	return uint64((s.History + s.SegmentDuration - 1) / s.SegmentDuration)
}

// GetDueOffset returns the time from the live start at which sequence is
// published. It is negative for the history.
func (s *Schedule) GetDueOffset(sequence uint64) time.Duration {
	liveIndex := int64(sequence) - int64(s.GetHistoryCount()) - 1
	offset := time.Duration(liveIndex) * s.SegmentDuration
	if liveIndex < 0 {
		return offset
	}
	return s.Phase + offset
}
