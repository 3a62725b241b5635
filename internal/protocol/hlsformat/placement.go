package hlsformat

import (
	"crypto/hmac"
	"net/url"
	"strconv"
	"strings"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// PlacementPattern is the call with which a broadcaster's backend has a steering node place a viewer. The reply is a Placement.
	PlacementPattern = "POST " + PathPrefix + "{token}/{channel}/placement"
	// PlacedPattern is the pattern of such a viewer's multivariant playlist on an edge.
	PlacedPattern = "GET " + PathPrefix + "{ticket}/" + MultivariantFileName
)

// Placement holds the URLs of one viewer's multivariant playlist.
type Placement struct {
	// URL is on the primary edge. FallbackURLs are on the others, that of another region first.
	URL          string   `json:"url"`
	FallbackURLs []string `json:"fallback_urls"`
}

// IssueTicket sets m.Edges to edges, and m.Ticket to ticket with those candidates.
func (m *Multivariant) IssueTicket(cipher *auth.TicketCipher, ticket *auth.Ticket, edges []wire.Candidate) {
	ticket.Candidates = nil
	for _, edge := range edges {
		ticket.Candidates = append(ticket.Candidates, edge.ID)
	}
	m.Ticket = SealTicket(cipher, ticket, ticket.GetSessionEndTime())
	m.Edges, m.secret = edges, ticket.Secret
}

// BuildPlacement follows IssueTicket. Its URLs carry all of m that an edge cannot read from the timeline.
func (m *Multivariant) BuildPlacement() Placement {
	query := (&Route{ReplayOffset: m.ReplayOffset, LiveEnd: m.LiveEnd, ClipEnd: m.ClipEnd, RewindDuration: m.RewindDuration, IsBlocking: m.IsBlocking}).buildPlaybackQuery()
	for _, edge := range m.Edges {
		query.Add("host", edge.HTTPSHost)
	}
	if query.Set("tag", m.computeHostsTag()); m.MaxBitrate > 0 {
		query.Set("max_bitrate", strconv.FormatInt(m.MaxBitrate, 10))
	}
	var urls []string
	for index := range m.Edges {
		urls = append(urls, formatURL(m.Edges[(len(m.Edges)-index)%len(m.Edges)].HTTPSHost, m.Ticket, MultivariantFileName)+"?"+query.Encode())
	}
	return Placement{URL: urls[0], FallbackURLs: urls[1:]}
}

// ParsePlacedURL is the inverse of BuildPlacement. ticket is the opened form of ticketText. It returns nil for a query that steering has not made.
func ParsePlacedURL(ticketText string, ticket *auth.Ticket, query url.Values) *Multivariant {
	route, err := ParseRoute(ticketText, query)
	if err != nil || len(query["host"]) != len(ticket.Candidates) {
		return nil
	}
	m := &Multivariant{Ticket: ticketText, ReplayOffset: route.ReplayOffset, LiveEnd: route.LiveEnd, IsBlocking: route.IsBlocking, secret: ticket.Secret}
	m.ClipEnd, m.RewindDuration = route.ClipEnd, route.RewindDuration
	m.MaxBitrate, _ = strconv.ParseInt(query.Get("max_bitrate"), 10, 64) // 0 if it is absent
	for index, host := range query["host"] {
		m.Edges = append(m.Edges, wire.Candidate{ID: ticket.Candidates[index], HTTPSHost: host})
	}
	if !hmac.Equal([]byte(query.Get("tag")), []byte(m.computeHostsTag())) {
		return nil
	}
	return m
}

func (m *Multivariant) computeHostsTag() string {
	lines := []string{"spillway hls hosts"}
	for _, edge := range m.Edges {
		lines = append(lines, edge.HTTPSHost)
	}
	return computeURLTag(m.secret, strings.Join(lines, "\n"))
}
