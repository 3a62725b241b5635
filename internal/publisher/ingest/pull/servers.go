package pull

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

// A multivariant playlist can reorder its servers, omit one or add one. So a server is identified by its URLs, never by its position.

// maxServerCount bounds the listed servers that are used.
const maxServerCount = 8

// server is one source of a redundant stream. The origin's mutex guards it.
type server struct {
	// addresses has the newest URL of each media playlist, and observations what that has shown. Both are keyed by directory.
	addresses    map[string]resource
	observations map[string]*observation
	// identity has the results of computeIdentity for addresses.
	identity []addressIdentity
	backoff  probeBackoff
}

// addressIdentity has checksums, because it is saved, and a URL can hold a credential.
type addressIdentity struct {
	Host uint32 `json:"host"`
	Path uint32 `json:"path"`
}

func computeIdentity(source resource) addressIdentity {
	return addressIdentity{computeURIChecksum(source.address.Host), computeURIChecksum(source.address.Path)}
}

func newServer() *server {
	return &server{addresses: map[string]resource{}, observations: map[string]*observation{}}
}

// countCommonDirectories returns the length of the common prefix of two URLs, in hosts and directories.
func countCommonDirectories(a, b resource) (count int) {
	first, second := strings.Split(a.address.Host+a.address.Path, "/"), strings.Split(b.address.Host+b.address.Path, "/")
	for count < min(len(first), len(second))-1 && first[count] == second[count] {
		count++
	}
	return count
}

// matchPairs returns a different column for each row, or -1. The highest similarity is matched first, then the lowest indexes. A negative one is never matched.
func matchPairs(rowCount, columnCount int, getSimilarity func(row, column int) int) []int {
	type pair struct{ row, column, similarity int }
	var pairs []pair
	for row := range rowCount {
		for column := range columnCount {
			pairs = append(pairs, pair{row, column, getSimilarity(row, column)})
		}
	}
	slices.SortStableFunc(pairs, func(a, b pair) int { return cmp.Compare(b.similarity, a.similarity) })
	columns := slices.Repeat([]int{-1}, rowCount)
	for _, next := range pairs {
		if next.similarity >= 0 && columns[next.row] < 0 && !slices.Contains(columns, next.column) {
			columns[next.row] = next.column
		}
	}
	return columns
}

// groupAddresses returns the servers in the playlist's order. The track with the most URLs has one on each. Those of the other tracks go by their prefixes, and then by their order.
func groupAddresses(tracks map[string][]resource) (servers []*server) {
	var references []resource
	directories := slices.Sorted(maps.Keys(tracks))
	for _, directory := range directories {
		if addresses := tracks[directory]; len(addresses) > len(references) {
			references = addresses[:min(len(addresses), maxServerCount)]
		}
	}
	for range references {
		servers = append(servers, newServer())
	}
	for _, directory := range directories {
		addresses := tracks[directory]
		for row, column := range matchPairs(len(addresses), len(references), func(row, column int) int { return countCommonDirectories(addresses[row], references[column]) }) {
			if column >= 0 {
				servers[column].addresses[directory] = addresses[row]
				servers[column].identity = append(servers[column].identity, computeIdentity(addresses[row]))
			}
		}
	}
	return servers
}

// compareIdentity returns 1 for a common URL, 0 for a common host, because a path can have a session ID, and otherwise -1.
func (s *server) compareIdentity(other *server) int {
	similarity := -1
	for _, own := range s.identity {
		if slices.Contains(other.identity, own) {
			return 1
		} else if slices.ContainsFunc(other.identity, func(candidate addressIdentity) bool { return candidate.Host == own.Host }) {
			similarity = 0
		}
	}
	return similarity
}

// updateServers returns the servers of tracks, and reuses those of known. selected, unless nil, is in the result even if it is no longer listed.
// Unless wasRedundant, an only server is the known one, because a CDN can name another host with each playlist.
func updateServers(known []*server, selected *server, tracks map[string][]resource, wasRedundant bool) []*server {
	listed := groupAddresses(tracks)
	if !wasRedundant && len(listed) == 1 && len(known) == 1 {
		known[0].identity = listed[0].identity
	}
	for row, column := range matchPairs(len(listed), len(known), func(row, column int) int { return listed[row].compareIdentity(known[column]) }) {
		if column >= 0 {
			known[column].addresses, known[column].identity = listed[row].addresses, listed[row].identity
			listed[row] = known[column]
		}
	}
	if selected != nil && !slices.Contains(listed, selected) {
		listed = append(listed, selected)
	}
	for _, kept := range listed {
		maps.DeleteFunc(kept.addresses, func(directory string, _ resource) bool { return tracks[directory] == nil })
		maps.DeleteFunc(kept.observations, func(directory string, _ *observation) bool { return kept.addresses[directory].address == nil })
	}
	return listed
}
