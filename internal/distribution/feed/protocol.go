package feed

import (
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"strconv"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

// PathPrefix begins every path of the protocol, and holds its version.
const PathPrefix = "/feed/v3/"

// SegmentsPath begins the path of every segment.
const SegmentsPath = PathPrefix + "segments/"

const (
	healthPath   = PathPrefix + "health"
	timelinePath = PathPrefix + "timeline"
	entriesPath  = PathPrefix + "entries"
	findPath     = PathPrefix + "find"
	upcomingPath = PathPrefix + "upcoming"

	// errorHeader names one of protocolErrors. A status code alone, such as the 404 of
	// a node with another protocol version, must never read as a definite answer.
	errorHeader = "Spillway-Error"
	// referralHeader holds ReferralError.Edge.
	referralHeader = "Spillway-Referral"
)

// protocolErrors maps the errors that keep their identity across a hop. The last is the default.
var protocolErrors = []struct {
	err        error
	name       string
	statusCode int
}{
	{media.ErrUnknownChannel, "unknown-channel", http.StatusNotFound},
	{media.ErrExpired, "expired", http.StatusGone},
	{media.ErrLost, "lost", http.StatusGone},
	{ErrOverloaded, "overloaded", http.StatusTooManyRequests},
	{ErrUnavailable, "unavailable", http.StatusServiceUnavailable},
}

// IsDefinite reports whether err is an answer that no other node or later request can change.
func IsDefinite(err error) bool {
	return errors.Is(err, media.ErrExpired) || errors.Is(err, media.ErrUnknownChannel) || errors.Is(err, media.ErrLost)
}

func writeError(writer http.ResponseWriter, err error) {
	if referral, isReferral := errors.AsType[*ReferralError](err); isReferral {
		writer.Header().Set(referralHeader, referral.Edge)
	}
	for index, candidate := range protocolErrors {
		if errors.Is(err, candidate.err) || index == len(protocolErrors)-1 {
			writer.Header().Set(errorHeader, candidate.name)
			http.Error(writer, err.Error(), candidate.statusCode)
			return
		}
	}
}

// convertError is the inverse of writeError.
func convertError(err error) error {
	status, ok := errors.AsType[*httpcall.StatusError](err)
	if !ok {
		return err
	}
	if edge := status.Header.Get(referralHeader); edge != "" {
		return &ReferralError{edge}
	}
	for _, candidate := range protocolErrors {
		if status.Header.Get(errorHeader) == candidate.name {
			return candidate.err
		}
	}
	return status
}

// FormatSegmentTarget returns the path and query of the HTTP request for a segment.
func FormatSegmentTarget(request SegmentRequest) string {
	return fmt.Sprintf("%s%s?channel=%s&sequence=%d&index=%d&length=%d&bitrate=%d&priority=%s&hedge=%t&start=%d&end=%d&edge=%s&abandoned=%s",
		SegmentsPath, request.Digest, url.QueryEscape(request.Channel), request.Sequence, request.Index, request.Length, request.Bitrate,
		request.Priority, request.IsHedge, request.Start, request.End, url.QueryEscape(request.Edge), url.QueryEscape(request.AbandonedEdge))
}

func parseSegmentRequest(request *http.Request) (SegmentRequest, error) {
	query := queryParser{values: request.URL.Query()}
	parsed := SegmentRequest{
		SegmentID: SegmentID{query.parseChannel(), query.parseInteger("sequence", MaxSequence), query.parseOptional("index", math.MaxUint8, 0)},
		Length:    int(query.parseInteger("length", media.MaxSegmentLength)),
		Bitrate:   int64(query.parseOptional("bitrate", math.MaxInt, 0)),
		IsHedge:   query.values.Get("hedge") == "true",
		Edge:      query.values.Get("edge"), AbandonedEdge: query.values.Get("abandoned"),
	}
	if query.values.Get("priority") != Live.String() {
		parsed.Priority = Replay
	}
	parsed.End = query.parseOptional("end", parsed.Length, parsed.Length)
	parsed.Start = query.parseOptional("start", parsed.End, 0)
	return parsed, errors.Join(query.err, parsed.Digest.UnmarshalText([]byte(request.PathValue("digest"))))
}

// MaxSequence bounds the sequence numbers in requests. It leaves room to add a count to a sequence number without overflow.
const MaxSequence = 1 << 63

// queryParser reads query parameters and collects their errors in err.
type queryParser struct {
	values url.Values
	err    error
}

func (p *queryParser) parseInteger(key string, maximum uint64) uint64 {
	text := p.values.Get(key)
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil || value > maximum {
		p.err = errors.Join(p.err, fmt.Errorf("%s must be an integer from 0 to %d, got %q", key, maximum, text))
	}
	return value
}

func (p *queryParser) parseOptional(key string, maximum, defaultValue int) int {
	if !p.values.Has(key) {
		return defaultValue
	}
	return int(p.parseInteger(key, uint64(maximum)))
}

func (p *queryParser) parseChannel() string {
	channel := p.values.Get("channel")
	p.err = errors.Join(p.err, media.ValidateChannelName(channel))
	return channel
}
