package remux

import "time"

// FindChunkBoundary returns the length and the duration of the fewest fragments of an fMP4 segment's body that have at
// least minDuration. The length is 0 if no fragment follows them. It reads no sample, so those may be encrypted.
func FindChunkBoundary(initSection, body []byte, minDuration time.Duration) (length int, duration time.Duration) {
	offset := 0
	for boxType, box := range listBoxes(body) {
		offset += len(box)
		if boxType != "mdat" {
			continue
		}
		if length > 0 {
			return length, duration
		}
		if clip, err := ParseFMP4(initSection, body[:offset]); err == nil && clip.GetDuration() >= minDuration {
			length, duration = offset, clip.GetDuration()
		}
	}
	return 0, 0
}
