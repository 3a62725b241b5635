package steering

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

// replayPageAlignment lets the replays of different positions share one lookup.
const replayPageAlignment = feed.MaxListCount / 4

// maxReplayPageCount bounds the lookups in which one join searches for the end of its playlist.
const maxReplayPageCount = 8

// parameterError describes an invalid parameter of a join.
type parameterError string

func (e parameterError) Error() string { return string(e) }

var (
	errClipUnfinished = errors.New("to is after the live point")
	errEmptyClip      = errors.New("the channel has no media between from and to")
)

// parseTimeParameter reads the parameter of query with name.
func parseTimeParameter(query url.Values, name string) (time.Time, error) {
	// An unescaped '+' of a time zone arrives as a space.
	parsed, err := time.Parse(time.RFC3339, strings.ToUpper(strings.ReplaceAll(query.Get(name), " ", "+")))
	if err != nil {
		return parsed, parameterError(name + " must be a time such as 2027-01-07T20:31:00Z")
	}
	return parsed, nil
}

// resolveInterval sets the RewindDuration or the ClipEnd of playlist from the query. A replay can be sought through its whole stream anyway.
func (s *server) resolveInterval(request *http.Request, newest *media.Entry, playlist *hlsformat.Multivariant) error {
	query := request.URL.Query()
	if text := query.Get(hlsformat.RewindParameter); text != "" {
		duration, err := units.ParseDuration(text)
		if err != nil || duration < 0 {
			return parameterError(fmt.Sprintf("%s must be a duration such as 30m, got %q", hlsformat.RewindParameter, text))
		}
		if playlist.ReplayOffset == 0 {
			playlist.RewindDuration = hlsformat.RoundRewindDuration(min(duration, s.env.GetConfig().Origin.GetRetention(newest.Channel)))
		}
	}
	if query.Get("to") == "" {
		return nil
	}
	startTime, startErr := parseTimeParameter(query, "from")
	endTime, endErr := parseTimeParameter(query, "to")
	switch isPastEnd := endTime.After(newest.GetProgramTime().Add(newest.Duration)); {
	case startErr != nil || endErr != nil:
		return cmp.Or(endErr, startErr)
	case !endTime.After(startTime):
		return parameterError("to must be later than from")
	case isPastEnd && s.mayLackEntries() && (!newest.IsEnd || playlist.ReplayOffset == 0):
		return errUnknownLivePoint
	case isPastEnd && !newest.IsEnd:
		return errClipUnfinished
	case isPastEnd:
		playlist.ClipEnd = newest.GetEnd()
	default:
		ctx, cancel := context.WithTimeout(request.Context(), shieldTimeout)
		defer cancel()
		last, err := s.relay.FindEntryAt(ctx, newest.Channel, endTime.Add(-time.Millisecond))
		if err != nil {
			return err
		}
		if playlist.ClipEnd = last.GetEnd(); !last.GetProgramTime().Before(endTime) {
			playlist.ClipEnd = last.Start
		}
	}
	if playlist.ClipEnd <= newest.GetEnd()-playlist.ReplayOffset {
		return errEmptyClip
	}
	return nil
}

// resolveReplayOffset returns the distance from the end of newest to the wall-clock time in the query's "from", or else offset.
func (s *server) resolveReplayOffset(request *http.Request, newest *media.Entry, offset time.Duration) (time.Duration, error) {
	query := request.URL.Query()
	if query.Get("from") == "" {
		return offset, nil
	}
	startTime, err := parseTimeParameter(query, "from")
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(request.Context(), shieldTimeout)
	defer cancel()
	entry, err := s.relay.FindEntryAt(ctx, newest.Channel, startTime)
	if err != nil {
		return 0, err
	}
	if retained := s.skipExpiredEntries(ctx, entry); retained != entry {
		return 0, media.ErrExpired
	}
	return max(0, newest.GetEnd()-entry.Start-max(0, startTime.Sub(entry.GetProgramTime()))), nil
}

// listReplayEntries returns the entries for Multivariant.SetReplayStream of a replay that starts offset before the end of newest.
func (s *server) listReplayEntries(ctx context.Context, newest *media.Entry, offset time.Duration) ([]*media.Entry, error) {
	ctx, cancel := context.WithTimeout(ctx, shieldTimeout)
	defer cancel()
	first, err := s.relay.FindEntryByPosition(ctx, newest.Channel, newest.GetEnd()-offset)
	if err != nil {
		return nil, err
	}
	// Every stream begins with a discontinuity.
	if first = s.skipExpiredEntries(ctx, first); first.Discontinuity == newest.Discontinuity && presentation.HasPicture(first) {
		return []*media.Entry{first, newest}, nil
	}
	var entries []*media.Entry
	from := first.Sequence - (first.Sequence-1)%replayPageAlignment
	for range maxReplayPageCount {
		page, _ := s.relay.ListEntries(ctx, newest.Channel, from, feed.MaxListCount)
		if entries, from = append(entries, page...), from+feed.MaxListCount; len(page) == 0 || from > newest.Sequence {
			break
		}
	}
	if entries = feed.ClipEntries(entries, first.Sequence, len(entries)); len(entries) > 0 {
		return entries, nil
	}
	// Without the later entries, the tracks that the stream gains after first are missing, and the playlist counts as reaching the live point.
	return []*media.Entry{first}, nil
}

// skipExpiredEntries returns entry, or the oldest retained entry if the origin says that entry has expired.
// The relay answers lookups from the pushed entries, which outlast their retention if the channel has paused.
func (s *server) skipExpiredEntries(ctx context.Context, entry *media.Entry) *media.Entry {
	recent := s.relay.ListRecent(entry.Channel)
	if len(recent) == 0 || entry.Sequence < recent[0].Sequence || time.Since(s.relay.GetSavedTime(entry)) < s.env.GetConfig().Origin.GetRetention(entry.Channel) {
		return entry
	}
	// After a failed lookup, the edge decides.
	retained, _ := s.relay.ListEntries(ctx, entry.Channel, recent[0].Sequence-1, len(recent)+1)
	if len(retained) > 0 && retained[0].Sequence > entry.Sequence {
		return retained[0]
	}
	return entry
}

func writeReplayError(writer http.ResponseWriter, err error) {
	switch _, isInvalid := errors.AsType[parameterError](err); {
	case isInvalid:
		http.Error(writer, err.Error(), http.StatusBadRequest)
	case errors.Is(err, errClipUnfinished):
		viewerhttp.WriteRefusal(writer, http.StatusNotFound, unknownChannelRetryAfter, err.Error())
	case errors.Is(err, errEmptyClip):
		http.Error(writer, err.Error(), http.StatusNotFound)
	case errors.Is(err, media.ErrExpired):
		http.Error(writer, "from is before the replay window", http.StatusNotFound)
	case errors.Is(err, errUnknownLivePoint):
		viewerhttp.WriteRefusal(writer, http.StatusServiceUnavailable, unknownChannelRetryAfter, err.Error())
	default:
		viewerhttp.WriteRefusal(writer, http.StatusServiceUnavailable, unknownChannelRetryAfter, "no shield answers")
	}
}
