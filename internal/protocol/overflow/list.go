package overflow

import (
	"cmp"
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// pathwayPrefix begins the pathway ID of every CDN.
const pathwayPrefix = "ffffffff"

// GetPathwayID returns the CDN's Content Steering pathway. It has the form of an edge's, so that a player can exclude it.
func (c *CDN) GetPathwayID() string {
	if c.Name == "" {
		return PathwayID
	}
	return fmt.Sprintf("%s%08x", pathwayPrefix, uint32(xxhash.Sum64String(c.Name)))
}

// IsPathwayID reports whether id is that of a CDN, also of one that a reload has removed.
func IsPathwayID(id string) bool { return strings.HasPrefix(id, pathwayPrefix) }

// List is some of a deployment's CDNs. Its methods do not modify it.
type List []CDN

// SelectCDNs returns those for which isSelected is true.
func (l List) SelectCDNs(isSelected func(CDN) bool) List {
	return slices.DeleteFunc(slices.Clone(l), func(cdn CDN) bool { return !isSelected(cdn) })
}

// RankCDNs returns those that take new viewers, in the order of weighted rendezvous hashing. Each is first for its
// weight's part of the sessions, and every node that writes one of a session's playlists or manifests has the same order.
func (l List) RankCDNs(session wire.SessionID) List {
	computeScore := func(cdn CDN) float64 {
		hash := xxhash.Sum64(binary.BigEndian.AppendUint64([]byte(cdn.Name), uint64(session)))
		return -math.Log(float64(hash)/math.MaxUint64) / cdn.Weight
	}
	ranked := l.SelectCDNs(func(cdn CDN) bool { return cdn.Weight > 0 })
	slices.SortFunc(ranked, func(a, b CDN) int { return cmp.Compare(computeScore(a), computeScore(b)) })
	return ranked
}

// ListPathwayIDs returns the pathway ID of each CDN.
func (l List) ListPathwayIDs() (ids []string) {
	for _, cdn := range l {
		ids = append(ids, cdn.GetPathwayID())
	}
	return ids
}

// FindPuller returns the CDN whose credential header has, or nil.
func (l List) FindPuller(header http.Header) *CDN {
	for index := range l {
		if subtle.ConstantTimeCompare([]byte(header.Get("Spillway-Pull-Key")), []byte(l[index].PullKey)) == 1 {
			return &l[index]
		}
	}
	return nil
}
