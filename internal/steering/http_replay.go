package steering

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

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
