package hls

import (
	"net/url"
	"slices"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
)

// When its pathway changes, hls.js keeps waiting for a segment that it has requested from the previous edge, for 10 s if
// that is silent. Only a change of variant ends the wait, and only an error causes one. So a player that fails over
// spends one manifest on a temporary pathway, whose first playlist is refused. It avoids a refused variant on that
// pathway for good, which is why the next manifest moves it to the edge's own. See journal/hls-moves.md.
const (
	interruptParameter     = "interrupt"
	interruptPathwaySuffix = "-interrupt"
)

// addInterruptPathway puts the temporary pathway to the new primary edge first.
func addInterruptPathway(manifest *hlsformat.Manifest, r *manifestRequest, renditionCount int, tracks []media.Track) {
	clone := r.route.BuildClone(r.route.Primary, r.ticket.Candidates, renditionCount, tracks)
	clone.ID += interruptPathwaySuffix
	for id, uri := range clone.Replacement.VariantURIs {
		address, err := url.Parse(uri)
		if err != nil {
			return
		}
		query := address.Query()
		query.Set(interruptParameter, "1")
		address.RawQuery = query.Encode()
		clone.Replacement.VariantURIs[id] = address.String()
	}
	manifest.Priority, manifest.Clones = slices.Insert(manifest.Priority, 0, clone.ID), append(manifest.Clones, clone)
}

// interruptPlayer refuses the session's first playlist on the temporary pathway. After an error
// on the lowest variant hls.js tries the highest, so it returns
// the rendition that later playlists should list.
func (s *session) interruptPlayer(renditionIndex int) (listedIndex int, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.interruptedIndex == 0 {
		s.interruptedIndex = renditionIndex + 1
		return 0, errInterrupt
	}
	return min(renditionIndex, s.interruptedIndex-1), nil
}
