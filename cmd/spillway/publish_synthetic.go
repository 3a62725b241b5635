package main

import (
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/media/synthetic"
)

// syntheticFlags describe synthetic channels, one by one or in a plan file.
type syntheticFlags struct {
	channels, renditions []string
	template             synthetic.Schedule
	sizeVariation        units.Percentage
	planPath             string
	start                time.Time
	isHistoryOnly        bool
}

func addSyntheticFlags(command *cobra.Command) *syntheticFlags {
	f := &syntheticFlags{sizeVariation: 0.2}
	flags := command.Flags()
	flags.StringSliceVar(&f.channels, "channel", nil, "`names` of the synthetic or pulled channels")
	flags.StringSliceVar(&f.renditions, "renditions", []string{"400kbps", "1Mbps", "2.5Mbps", "5Mbps", "8Mbps"}, "ascending `bitrates`")
	flags.DurationVar(&f.template.SegmentDuration, "segment-duration", 2*time.Second, "duration of a segment")
	flags.Var(&f.sizeVariation, "size-variation", "largest deviation of a segment from its nominal size")
	flags.DurationVar(&f.template.History, "history", 0, "length of stream that a new channel saves at once, for replay")
	flags.Uint64Var(&f.template.Seed, "seed", 1, "determines the bytes of every segment")
	flags.StringVar(&f.planPath, "plan", "", "JSON `file` with a schedule per channel, in place of --channel and its flags")
	flags.TimeVar(&f.start, "start", time.Time{}, []string{time.RFC3339Nano}, "RFC 3339 `time` at which the history ends (default now)")
	flags.BoolVar(&f.isHistoryOnly, "history-only", false, "exit once the history is saved")
	for _, name := range []string{"channel", "renditions", "segment-duration", "size-variation", "history", "seed"} {
		command.MarkFlagsMutuallyExclusive("plan", name)
	}
	return f
}

func (f *syntheticFlags) buildPlan() (*synthetic.Plan, error) {
	if f.planPath != "" {
		return readPlan(f.planPath)
	}
	schedule := f.template
	schedule.MinSizeFactor, schedule.MaxSizeFactor = 1-float64(f.sizeVariation), 1+float64(f.sizeVariation)
	for _, text := range f.renditions {
		bitrate, err := units.ParseRate(text)
		if err != nil {
			return nil, fmt.Errorf("--renditions: %w", err)
		}
		schedule.Bitrates = append(schedule.Bitrates, int64(bitrate))
	}
	plan := &synthetic.Plan{}
	for index, channel := range f.channels {
		// Even phases spread the channels' uploads over the segment interval.
		schedule.Channel, schedule.Phase = strings.TrimSpace(channel), schedule.SegmentDuration*time.Duration(index)/time.Duration(len(f.channels))
		plan.Schedules = append(plan.Schedules, schedule)
	}
	return plan, plan.Validate()
}

func readPlan(path string) (*synthetic.Plan, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	plan, err := synthetic.ParsePlan(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return plan, nil
}
