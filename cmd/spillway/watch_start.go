package main

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/internal/config/units"
)

// startFlag is the value of watch's --from or --to.
type startFlag struct{ options *client.Options }

func (startFlag) Type() string   { return "duration|time" }
func (startFlag) String() string { return "" }

func (f startFlag) Set(text string) (err error) {
	f.options.StartTime = time.Time{}
	if f.options.ReplayOffset, err = units.ParseDuration(text); err == nil {
		return nil
	}
	if f.options.StartTime, err = time.Parse(time.RFC3339, strings.ToUpper(strings.Replace(strings.TrimSpace(text), " ", "T", 1))); err != nil {
		return fmt.Errorf("must be a duration such as 10m, or a time with its zone such as 2027-01-07T20:31:00Z, got %q", text)
	}
	return nil
}

// selectClip applies --to, if hasEnd is set.
func (f *watchFlags) selectClip(hasEnd bool) error {
	switch start, end := &f.options, &f.end; {
	case !hasEnd:
		return nil
	case start.StartTime.IsZero() != end.StartTime.IsZero(), start.ReplayOffset <= end.ReplayOffset && !end.StartTime.After(start.StartTime), end.ReplayOffset < 0:
		return errors.New("--to needs an earlier --from, and both must be times or both durations")
	case f.settings.ReplayDuration > 0:
		return errors.New("--to excludes --replay-for")
	}
	f.options.Download, f.settings.EndTime, f.settings.ClipDuration = true, f.end.StartTime, f.options.ReplayOffset-f.end.ReplayOffset
	f.settings.ClipOffset = f.options.ReplayOffset
	return nil
}
