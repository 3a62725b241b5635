package hls

import (
	"bytes"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// maxCachedManifestLength bounds the query and the body of a cachedManifest together.
const maxCachedManifestLength = 6 << 10

// cachedManifest is the latest request of a ticket for its steering manifest, and the answer. Both repeat until the viewer moves. It is immutable.
type cachedManifest struct {
	// query is a result of removeThroughput, and route what it says.
	query  partialQuery
	route  hlsformat.Route
	choice manifestChoice
	fields headerFields
	body   []byte
}

// manifestChoice is all that a manifest depends on, besides its ticket and its query.
type manifestChoice struct {
	manifestSettings
	edges []wire.Candidate
	// workingCDNs and allCDNs are ranked pathway IDs.
	workingCDNs, allCDNs []string
	tracks               []media.Track
}

type manifestSettings struct {
	primary                                 wire.Candidate
	pathway, serverHost                     string
	ttl                                     time.Duration
	renditionCount                          int
	ignoresClones, isStarting, hasInterrupt bool
}

func (c *manifestChoice) isEqual(other *manifestChoice) bool {
	return c.manifestSettings == other.manifestSettings && slices.Equal(c.edges, other.edges) && slices.Equal(c.workingCDNs, other.workingCDNs) && slices.Equal(c.allCDNs, other.allCDNs) &&
		slices.EqualFunc(c.tracks, other.tracks, func(a, b media.Track) bool {
			return a.Kind == b.Kind && a.Group == b.Group && a.Name == b.Name && a.IsEmbedded == b.IsEmbedded
		})
}

// removeThroughput removes the parameter that changes with every request.
func removeThroughput(query string) partialQuery {
	if strings.Contains(query, "_DASH_throughput=") {
		return removeParameter(query, "_DASH_throughput=")
	}
	return removeParameter(query, "_HLS_throughput=")
}

// readRoute sets r.route from the query of r. The route of a cachedManifest has an outdated Estimate.
func (r *manifestRequest) readRoute() (err error) {
	if cached := r.opened.manifest.Load(); cached != nil && cached.query == removeThroughput(r.URL.RawQuery) {
		r.route, r.cached = cached.route, cached
		return nil
	}
	text := strings.Clone(r.URL.RawQuery)
	values, _ := url.ParseQuery(text) // As in URL.Query, malformed pairs are ignored.
	if r.route, err = hlsformat.ParseRoute(r.opened.text, values); err != nil {
		return errBadQuery
	}
	if r.route.Secret = r.ticket.Secret; !r.route.ReadPrimary(values) {
		return errForbidden
	}
	if r.route.FirstEstimate == "" && len(text) <= maxCachedManifestLength { // Estimate matters only beside FirstEstimate.
		r.cached = &cachedManifest{query: removeThroughput(text), route: r.route}
	}
	return nil
}

// sendManifest answers r with the manifest for choice.
func (h *Handler) sendManifest(writer http.ResponseWriter, r *manifestRequest, choice *manifestChoice) {
	cached := r.cached
	if cached == nil || cached.body == nil || !cached.choice.isEqual(choice) {
		recorder := responseRecorder{header: http.Header{}}
		r.buildManifest(choice).WriteResponse(&recorder)
		cached = &cachedManifest{choice: *choice, fields: listFields(recorder.header), body: recorder.Bytes()}
		if length := len(r.URL.RawQuery) + len(cached.body); r.cached != nil && length <= maxCachedManifestLength {
			cached.query, cached.route = r.cached.query, r.cached.route
			r.opened.manifest.Store(cached)
			h.tickets.Load().size.Add(int64(length))
		}
	}
	cached.fields.copyTo(writer.Header())
	_, _ = writer.Write(cached.body) // An error means that the viewer has disconnected.
}

// responseRecorder keeps a successful response.
type responseRecorder struct {
	bytes.Buffer
	header http.Header
}

func (r *responseRecorder) Header() http.Header { return r.header }
func (r *responseRecorder) WriteHeader(int)     {}
