package steering

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

// replayPageAlignment lets the replays of different positions share one lookup.
const replayPageAlignment = feed.MaxListCount / 4

// maxReplayPageCount bounds the lookups in which one join searches for the end of its playlist.
const maxReplayPageCount = 8

var errStartTime = errors.New("from must be a time such as 2027-01-07T20:31:00Z")

// resolveReplayOffset returns the distance from the end of newest to the wall-clock time in the query's "from", or else offset.
func (s *server) resolveReplayOffset(request *http.Request, newest *media.Entry, offset time.Duration) (time.Duration, error) {
	text := request.URL.Query().Get("from")
	if text == "" {
		return offset, nil
	}
	// An unescaped '+' of a time zone arrives as a space.
	startTime, err := time.Parse(time.RFC3339, strings.ToUpper(strings.ReplaceAll(text, " ", "+")))
	if err != nil {
		return 0, errStartTime
	}
	ctx, cancel := context.WithTimeout(request.Context(), shieldTimeout)
	defer cancel()
	entry, err := s.relay.FindEntryAt(ctx, newest.Channel, startTime)
	if err != nil {
		return 0, err
	}
	return max(0, newest.GetEnd()-entry.Start-max(0, startTime.Sub(entry.GetProgramTime()))), nil
}

// listReplayEntries returns the entries for Multivariant.SetReplayStream of a replay that starts offset before the end of newest.
func (s *server) listReplayEntries(ctx context.Context, newest *media.Entry, offset time.Duration) ([]*media.Entry, error) {
	ctx, cancel := context.WithTimeout(ctx, shieldTimeout)
	defer cancel()
	first, err := s.relay.FindEntryByPosition(ctx, newest.Channel, newest.GetEnd()-offset)
	// Every stream begins with a discontinuity.
	if err != nil || first.Discontinuity == newest.Discontinuity && presentation.HasPicture(first) {
		return []*media.Entry{first, newest}, err
	}
	var entries []*media.Entry
	from := first.Sequence - (first.Sequence-1)%replayPageAlignment
	for range maxReplayPageCount {
		page, _ := s.relay.ListEntries(ctx, newest.Channel, from, feed.MaxListCount)
		if entries, from = append(entries, page...), from+feed.MaxListCount; len(page) == 0 || from > newest.Sequence {
			break
		}
	}
	if len(entries) > 0 {
		return entries, nil
	}
	// Without the later entries, the tracks that the stream gains after first are missing, and the playlist counts as reaching the live point.
	return []*media.Entry{first}, nil
}

func writeReplayError(writer http.ResponseWriter, err error) {
	switch {
	case errors.Is(err, errStartTime):
		http.Error(writer, err.Error(), http.StatusBadRequest)
	case errors.Is(err, media.ErrExpired):
		http.Error(writer, "from is before the replay window", http.StatusNotFound)
	default:
		viewerhttp.WriteRefusal(writer, http.StatusServiceUnavailable, unknownChannelRetryAfter, "no shield answers")
	}
}
