package timeline

import (
	"slices"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/origin/selection"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// saveLateSegments fills the gaps of the candidate that late names. Segments that do not fit it become missed media.
func (s *State) saveLateSegments(late *upload.Entry, command *Command, change *Change) {
	selected, key := s.Selections[late.Channel], late.Candidate.GetKey()
	heldIndex := selected.findHeld(key)
	if heldIndex >= 0 && selected.mergeHeld(heldIndex, late, change) {
		return
	}
	isKept := heldIndex >= 0
	for _, channel := range []*Channel{s.Channels[late.Channel], s.Channels[late.Channel+media.MissedSuffix]} {
		if saved := channel.findPlacedEntry(key); saved != nil {
			if channel.fillGaps(saved, late, change) {
				selected.FillHole(newCandidate(late, 0))
				return
			}
			isKept = true
		}
	}
	decision := selection.Decision{State: upload.StateMissed, SkippedBy: key}
	if !isKept {
		decision = selected.ClassifyLate(newCandidate(late, command.getTime().getOriginTime()), s.Clock)
	} else if s.hasCopy(late.Channel, key) {
		decision = selection.Decision{State: upload.StateCovered, NeedsCopy: true}
	}
	if (decision.State == upload.StateMissed || decision.NeedsCopy) && late.HasEncoderSegment() {
		s.saveMissedMedia(*late, &decision, command, change)
	}
}

// fillGaps reports whether late agrees with saved, and if so adds its segments.
func (c *Channel) fillGaps(saved *media.Entry, late *upload.Entry, change *Change) bool {
	revised, added, isCompatible := mergeSegments(saved, late)
	if !isCompatible || !mergeFiles(revised, saved, late) {
		return false
	}
	if len(added) > 0 {
		c.storeRevision(revised, added, change)
	}
	return true
}

// mergeHeld is fillGaps for Held[index]. No viewer has seen that, so its filler is not kept.
func (s *Selection) mergeHeld(index int, late *upload.Entry, change *Change) bool {
	held := s.Held[index]
	if len(held.Renditions) != len(late.Renditions) || len(held.Tracks) != len(late.Tracks) || held.IsEnd {
		return false
	}
	merged := new(*held)
	merged.Renditions, merged.Tracks = slices.Clone(held.Renditions), slices.Clone(held.Tracks)
	targets, uploaded := media.Entry{Renditions: merged.Renditions, Program: merged.Program}, media.Entry{Renditions: late.Renditions, Program: late.Program}
	for segmentIndex := range targets.CountSegments() {
		trackIndex := segmentIndex - len(held.Renditions)
		switch target, segment := targets.GetSegment(segmentIndex), uploaded.GetSegment(segmentIndex); {
		case !segment.HasMedia() || segment.Digest == target.Digest:
		case target.HasMedia():
			return false
		case trackIndex >= 0:
			merged.Tracks[trackIndex] = late.Tracks[trackIndex]
		default:
			*target = *segment
			target.Bitrate = held.Renditions[segmentIndex].Bitrate
		}
	}
	s.Held[index] = merged
	change.Added = upload.AppendSegments(change.Added, merged.Renditions, merged.Tracks...)
	change.Removed = upload.AppendSegments(change.Removed, held.Renditions, held.Tracks...)
	merged.Candidate.Kind = merged.DeriveKind()
	s.UpdateContent(newCandidate(merged, 0))
	return true
}
