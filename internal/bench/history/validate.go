package history

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bolero-sports/spillway/internal/bench/scenario"
)

var kinds = []Kind{
	KindJoin, KindAttached, KindPart, KindSegment, KindSkip, KindJump,
	KindRetryAfter, KindStreamLate, KindUnreachable, KindFailed, KindLeave,
}

// fileState validates the records of one history file.
type fileState struct {
	plan       *scenario.Scenario
	hasTrailer bool
}

func (f *fileState) acceptRecord(record *Record) error {
	isSet := []bool{record.Header != nil, record.Event != nil, record.Upload != nil, record.Fault != nil, record.Trailer != nil}
	if fieldCount := len(slices.DeleteFunc(isSet, func(value bool) bool { return !value })); fieldCount != 1 {
		return fmt.Errorf("record must have one of header, event, upload, fault and trailer, got %d", fieldCount)
	}
	switch {
	case f.hasTrailer:
		return errors.New("record follows the trailer")
	case (f.plan == nil) != (record.Header != nil):
		return errors.New("the first record, and no other, must be the header")
	case record.Header != nil:
		f.plan = record.Header.Scenario
		return validateHeader(record.Header)
	case record.Event != nil:
		return f.validateEvent(record.Event)
	case record.Upload != nil:
		return validateIndex("upload.channel", record.Upload.Channel, len(f.plan.Channels))
	case record.Fault != nil:
		return f.validateFault(record.Fault)
	default:
		f.hasTrailer = true
		return f.validateTrailer(record.Trailer)
	}
}

func validateHeader(header *Header) error {
	plan := header.Scenario
	switch {
	case header.Version < 1 || header.Version > FileVersion:
		return fmt.Errorf("header.version must be between 1 and %d, got %d", FileVersion, header.Version)
	case plan == nil:
		return errors.New("header.scenario is missing")
	case plan.Duration <= 0 || plan.Duration > maxDuration:
		return fmt.Errorf("scenario duration must be positive and at most %s, got %s", maxDuration, plan.Duration)
	}
	for _, channel := range plan.Channels {
		if channel.SegmentDuration <= 0 || len(channel.Renditions) == 0 {
			return fmt.Errorf("channel %q must have a rendition and a positive segment duration", channel.Name)
		}
	}
	return validateIndex("scenario edge count", plan.EdgeCount, len(plan.Nodes)+1)
}

func (f *fileState) validateEvent(event *Event) error {
	if !slices.Contains(kinds, event.Kind) {
		return fmt.Errorf("event.kind must be one of %v, got %q", kinds, event.Kind)
	}
	if event.Time < -maxDuration || event.Time > maxDuration {
		return fmt.Errorf("event.time must be within %s of the start, got %s", maxDuration, event.Time)
	}
	if event.Kind == KindPart && (event.PartOffset < 0 || event.PartLength <= 0 || event.PartLength > event.Length-event.PartOffset) {
		return fmt.Errorf("event.part_offset and part_length must be a range within length %d, got %d and %d", event.Length, event.PartOffset, event.PartLength)
	}
	var edgeErr error
	if event.Edge != NoEdge {
		edgeErr = validateIndex("event.edge", event.Edge, f.plan.EdgeCount)
	}
	return errors.Join(edgeErr,
		validateIndex("event.profile.region", event.Profile.Region, len(f.plan.Regions)),
		validateIndex("event.profile.platform_kind", int(event.Profile.PlatformKind), len(scenario.PlatformKindNames)),
		validateIndex("event.profile.link", event.Profile.Link, len(f.plan.Links)),
		validateIndex("event.profile.channel", event.Profile.Channel, len(f.plan.Channels)))
}

func (f *fileState) validateFault(fault *Fault) error {
	for _, node := range fault.Nodes {
		if err := validateIndex("fault node", node, len(f.plan.Nodes)); err != nil {
			return err
		}
	}
	return nil
}

func (f *fileState) validateTrailer(trailer *Trailer) error {
	for _, missing := range trailer.Copies.Missing {
		if err := validateIndex("trailer.copies.missing.channel", missing.Channel, len(f.plan.Channels)); err != nil {
			return err
		}
	}
	for edge := range trailer.SentBytes {
		if err := validateIndex("trailer.sent_bytes key", edge, f.plan.EdgeCount); err != nil {
			return err
		}
	}
	return nil
}

func validateIndex(name string, index, count int) error {
	if index < 0 || index >= count {
		return fmt.Errorf("%s must be in [0, %d), got %d", name, count, index)
	}
	return nil
}
