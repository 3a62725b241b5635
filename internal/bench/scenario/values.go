package scenario

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/config/strictyaml"
	"github.com/bolero-sports/spillway/internal/config/units"
)

// maxTime keeps sums of scenario times far from overflow.
const maxTime = 720 * time.Hour

// The scalar types of the file. Each implements encoding.TextUnmarshaler and checks its own bounds.
type (
	timeValue         time.Duration
	meanInterval      time.Duration
	probability       float64
	timeRange         Range[time.Duration]
	replayOffset      Range[time.Duration]
	rateRange         Range[units.Rate]
	optionalRateRange Range[units.Rate]
	probabilityRange  Range[float64]
	factorRange       Range[float64]
	selection         string
	peerSet           string
)

const (
	selectRandom  selection = "random"
	selectBusiest selection = "busiest"
	peersAll      peerSet   = "all"
	peersServers  peerSet   = "servers"
)

func (v timeValue) String() string { return time.Duration(v).String() }

func (v *timeValue) UnmarshalText(text []byte) (err error) {
	*(*time.Duration)(v), err = parseTime(string(text))
	return err
}

func (v *meanInterval) UnmarshalText(text []byte) (err error) {
	if word := strings.ToLower(string(text)); word == "never" || word == "unlimited" {
		return nil
	}
	if *(*time.Duration)(v), err = parseTime(string(text)); err == nil && *v == 0 {
		return fmt.Errorf("must be above 0s, got %q", text)
	}
	return err
}

func (r *optionalRateRange) UnmarshalText(text []byte) error {
	if strings.EqualFold(string(text), "unlimited") {
		return nil
	}
	return (*rateRange)(r).UnmarshalText(text)
}

func (v *probability) UnmarshalText(text []byte) (err error) {
	*(*float64)(v), err = parseProbability(string(text))
	return err
}

func (r *timeRange) UnmarshalText(text []byte) error {
	return (*Range[time.Duration])(r).parseBounds(text, parseTime)
}

func (r *replayOffset) UnmarshalText(text []byte) error {
	if strings.EqualFold(string(text), "live") {
		return nil
	}
	return (*timeRange)(r).UnmarshalText(text)
}

func (r *rateRange) UnmarshalText(text []byte) error {
	return (*Range[units.Rate])(r).parseBounds(text, func(text string) (units.Rate, error) {
		rate, err := units.ParseRate(text)
		return rate, requireValue(err, rate > 0, "positive", text)
	})
}

func (r *probabilityRange) UnmarshalText(text []byte) error {
	return (*Range[float64])(r).parseBounds(text, parseProbability)
}

func (r *factorRange) UnmarshalText(text []byte) error {
	return (*Range[float64])(r).parseBounds(text, parseFactor)
}

func parseFactor(text string) (float64, error) {
	value, err := units.ParsePercentage(text)
	return float64(value), requireValue(err, value > 0, "above 0%", text)
}

func (s *selection) UnmarshalText(text []byte) error {
	return strictyaml.ParseChoice(s, text, selectRandom, selectBusiest)
}

func (p *peerSet) UnmarshalText(text []byte) error {
	return strictyaml.ParseChoice(p, text, peersAll, peersServers)
}

// UnmarshalText accepts the name of a role in any letter case.
func (r *Role) UnmarshalText(text []byte) error { return strictyaml.ParseChoice(r, text, Roles...) }

// UnmarshalText accepts the name of a disk state in any letter case.
func (d *Disk) UnmarshalText(text []byte) error {
	return strictyaml.ParseChoice(d, text, DiskKeep, DiskWipe, DiskSnapshot)
}

// UnmarshalText accepts the name of an action in any letter case.
func (a *Action) UnmarshalText(text []byte) error {
	return strictyaml.ParseChoice(a, text, ActionKill, ActionPause, ActionRestart, ActionRollingRestart, ActionPartition,
		ActionLimitCapacity, ActionDegradeNetwork, ActionDelayReports, ActionDropReports)
}

// UnmarshalText accepts a positive integer or percentage.
func (c *TargetCount) UnmarshalText(text []byte) error {
	if number, err := strconv.Atoi(string(text)); err == nil && number > 0 {
		*c = TargetCount{Number: number}
		return nil
	}
	if fraction, err := parseProbability(string(text)); err == nil && fraction > 0 {
		*c = TargetCount{Fraction: fraction}
		return nil
	}
	return fmt.Errorf("must be a positive integer or a percentage up to 100%%, got %q", text)
}

// requireValue returns parseError, or an error if the parsed text is not valid.
func requireValue(parseError error, isValid bool, requirement, text string) error {
	if parseError != nil || isValid {
		return parseError
	}
	return fmt.Errorf("must be %s, got %q", requirement, text)
}

func parseTime(text string) (time.Duration, error) {
	duration, err := units.ParseDuration(text)
	return duration, requireValue(err, duration >= 0 && duration <= maxTime, "between 0s and 720h", text)
}

func parseProbability(text string) (float64, error) {
	fraction, err := units.ParsePercentage(text)
	return float64(fraction), requireValue(err, fraction >= 0 && fraction <= 1, "between 0% and 100%", text)
}

// parseBounds accepts "MIN..MAX" and a single value.
func (r *Range[T]) parseBounds(text []byte, parseValue func(string) (T, error)) (err error) {
	minText, maxText, hasBoth := strings.Cut(string(text), "..")
	if !hasBoth {
		maxText = minText
	}
	if r.Min, err = parseValue(strings.TrimSpace(minText)); err != nil {
		return err
	}
	r.Max, err = parseValue(strings.TrimSpace(maxText))
	return requireValue(err, r.Min <= r.Max, "a range from the lower to the higher value", string(text))
}
