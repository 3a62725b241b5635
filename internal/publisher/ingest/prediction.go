package ingest

import (
	"fmt"
	"regexp"
	"strconv"
)

var (
	numberPattern     = regexp.MustCompile(`\d{1,18}`)
	lastNumberPattern = regexp.MustCompile(`^(.*?)(\d{1,18})(\.\w+)$`)
)

// predictListing returns the listing that would follow segments, for an encoder that fails between a file and its
// playlist. The path is empty if the names show no progression, or if the file can have an unknown key.
func predictListing(segments []listedSegment) listedSegment {
	last := segments[len(segments)-1]
	if last.isLast || last.isOpaque || len(last.keySet) > 0 {
		return listedSegment{}
	}
	next := last.newSuccessor()
	if len(segments) > 1 {
		next.path = extrapolatePath(segments[len(segments)-2].path, last.path)
	} else if match := lastNumberPattern.FindStringSubmatch(last.path); match != nil {
		next.path = fmt.Sprintf("%s%0*d%s", match[1], len(match[2]), parseDigits(match[2])+1, match[3])
	}
	return next
}

// extrapolatePath advances each number in last by its difference from that in earlier.
func extrapolatePath(earlier, last string) string {
	earlierNumbers := numberPattern.FindAllString(earlier, -1)
	if len(earlierNumbers) != len(numberPattern.FindAllString(last, -1)) {
		return ""
	}
	return numberPattern.ReplaceAllStringFunc(last, func(digits string) string {
		number := 2*parseDigits(digits) - parseDigits(earlierNumbers[0])
		earlierNumbers = earlierNumbers[1:]
		return fmt.Sprintf("%0*d", len(digits), number)
	})
}

func parseDigits(digits string) int64 {
	number, _ := strconv.ParseInt(digits, 10, 64) // The patterns match only valid numbers.
	return number
}

// findPredictingTrack returns the track whose next playlist would list path, or "" if there is none or a playlist has listed it.
func (c *catalog) findPredictingTrack(path string) string {
	for track, clock := range c.clocks {
		if clock.predicted.path == path && c.listings[path].clock != clock {
			return track
		}
	}
	return ""
}

// skipsSequence reports whether no later version of the playlist will list sequence: it has ended, begun anew, or moved beyond it.
func (p *mediaPlaylist) skipsSequence(sequence uint64) bool {
	if len(p.segments) == 0 {
		return p.isEnded
	}
	return p.segments[0].sequence > sequence || len(p.segments) == 1 && p.segments[0].sequence != sequence
}
