package translate

import (
	"time"

	"github.com/bolero-sports/spillway/internal/media/remux"
)

// GetOpenSegment returns the complete fragments that are in no File yet. It only grows until TakeFiles has a result.
func (t *CMAFTrack) GetOpenSegment() []byte { return t.segment }

// RestoreOpenSegment takes the previous process's result of GetOpenSegment, which the exported fields can precede.
func (t *CMAFTrack) RestoreOpenSegment(segment []byte, arrivalTime time.Time) error {
	if len(segment) == 0 {
		return nil
	}
	hasStart := false
	for boxType, box := range remux.ListBoxes(segment) {
		switch boxType {
		case "moof":
			if err := t.beginFragment(box); err != nil {
				return err
			}
			t.Further.Latest = t.Further.mergeCurrent(t.Further.Latest)
		case "mdat":
			if t.fragment != nil && t.hasSamples {
				if !hasStart {
					t.segmentStart, hasStart = t.fragment.Start, true
				}
				t.recordFragment(t.fragment, computeChecksum(t.fragment, box))
			}
			t.DiscardPartialFragment()
		}
	}
	// The held fragments have joined the segment.
	t.segment, t.restoredTime, t.Further.Held = segment, arrivalTime, nil
	return nil
}

// IsRestored reports whether the open segment has had no fragment since RestoreOpenSegment.
func (t *CMAFTrack) IsRestored() bool { return !t.restoredTime.IsZero() }
