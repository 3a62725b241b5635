package hls

import (
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/system/memo"
)

// requestCacheCapacity bounds each table of a requestCache, and maxCachedTextLength the path or query of an element.
const requestCacheCapacity, maxCachedTextLength = 4096, 128

// requestCache holds what the requests of many viewers have in common. Each value depends only on its key, so nothing invalidates it.
type requestCache struct {
	// paths has the part of a path after its ticket.
	paths   memo.Table[string, mediaPath]
	queries memo.Table[playlistQueryKey, playlistQuery]
	files   memo.Table[fileKey, storedFile]
}

func newRequestCache() requestCache {
	return requestCache{
		paths: memo.NewTable[string, mediaPath](requestCacheCapacity), queries: memo.NewTable[playlistQueryKey, playlistQuery](requestCacheCapacity),
		files: memo.NewTable[fileKey, storedFile](requestCacheCapacity),
	}
}

// mediaPath is the result of parseRequestFile.
type mediaPath struct {
	file hlsformat.File
	dash dashFile
}

// splitPath returns false for a request whose route can depend on more than rest.
func splitPath(request *http.Request) (ticketText, rest string, isPlain bool) {
	path, hasPrefix := strings.CutPrefix(request.URL.Path, hlsformat.PathPrefix)
	ticketText, rest, _ = strings.Cut(path, "/")
	return ticketText, rest, hasPrefix && len(ticketText) > len("..") && request.URL.RawPath == "" && (request.Method == http.MethodGet || request.Method == http.MethodHead)
}

// addPath lets later requests like request, which the mux has routed, bypass it. An MPD needs the mux's path values.
func (c *requestCache) addPath(request *http.Request, path mediaPath) {
	if _, rest, isPlain := splitPath(request); isPlain && len(rest) <= maxCachedTextLength && path.dash.selection == nil {
		path.file.TrackID, path.file.Language = strings.Clone(path.file.TrackID), strings.Clone(path.file.Language)
		c.paths.SetValue(strings.Clone(rest), path)
	}
}

type playlistQueryKey struct {
	trackID string
	partialQuery
}

// playlistQuery is what the query of a media playlist says.
type playlistQuery struct {
	// language is empty unless the query has a valid one.
	language string
	// sequenceText is _HLS_msn. blocksReload is set by that or _HLS_part.
	sequenceText                                  string
	isValid, blocksReload, hasInterrupt, isStepUp bool
	route                                         hlsformat.Route
}

func parsePlaylistQuery(key playlistQueryKey) playlistQuery {
	values, _ := url.ParseQuery(key.before + key.after) // As in URL.Query, malformed pairs are ignored.
	route, err := hlsformat.ParseRoute("", values)
	var file hlsformat.File
	file.TrackID = key.trackID
	file.ReadLanguage(values)
	return playlistQuery{
		language: file.Language, sequenceText: values.Get("_HLS_msn"), isValid: err == nil, blocksReload: values.Has("_HLS_msn") || values.Has("_HLS_part"),
		hasInterrupt: values.Has(interruptParameter), isStepUp: values.Get(hlsformat.PathwayParameter) == hlsformat.StartPathwayID, route: route,
	}
}

func (c *requestCache) getQuery(r *mediaRequest) *playlistQuery {
	key := playlistQueryKey{r.file.TrackID, removeParameter(r.URL.RawQuery, "CMCD=")} // CMCD differs in every request.
	if len(key.before)+len(key.after) > maxCachedTextLength {
		return new(parsePlaylistQuery(key))
	}
	if query := c.queries.GetValue(key); query != nil {
		return query
	}
	key = playlistQueryKey{strings.Clone(key.trackID), partialQuery{strings.Clone(key.before), strings.Clone(key.after)}}
	return c.queries.SetValue(key, parsePlaylistQuery(key))
}

// partialQuery is the text before and after one parameter of a query.
type partialQuery struct{ before, after string }

// removeParameter removes the first parameter that begins with prefix, unless prefix occurs earlier within another.
func removeParameter(query, prefix string) partialQuery {
	index := strings.Index(query, prefix)
	if index < 0 || index > 0 && query[index-1] != '&' {
		return partialQuery{before: query}
	}
	_, after, _ := strings.Cut(query[index:], "&")
	return partialQuery{query[:index], after}
}

// fileKey has all from which hlsformat.File.Locate finds a file. A revision is another entry.
type fileKey struct {
	entry                         *media.Entry
	trackID, language             string
	renditionIndex                int
	index                         uint64
	priority                      feed.Priority
	isInit, repeatsInit, isFiller bool
}

// storedFile describes a segment or an initialization section.
type storedFile struct {
	hlsformat.Location
	fields headerFields
	// name and contentLength are those of the bytes at Location.
	name          string
	contentLength []string
}

// getFile returns nil if entry lacks file.
func (c *requestCache) getFile(file *hlsformat.File, entry *media.Entry, priority feed.Priority) *storedFile {
	key := fileKey{entry, file.TrackID, file.Language, file.RenditionIndex, file.Index, priority, file.IsInit, file.RepeatsInit, file.IsFiller}
	if stored := c.files.GetValue(key); stored != nil {
		return stored
	}
	location, isFound := file.Locate(entry)
	if !isFound {
		return nil
	}
	stored := storedFile{Location: location, fields: captureFields(location.SetHeaders), contentLength: []string{strconv.Itoa(location.End - location.Start)}}
	if !location.IsGap() {
		stored.name = formatBodyName(entry, location, priority)
	}
	key.trackID, key.language = strings.Clone(key.trackID), strings.Clone(key.language)
	return c.files.SetValue(key, stored)
}

func formatBodyName(entry *media.Entry, location hlsformat.Location, priority feed.Priority) string {
	source := feed.NewSegmentRequest(entry, location.SegmentIndex, priority)
	source.Start, source.End = location.Start, location.End
	return source.FormatName()
}

// headerFields is a part of a header that many responses share.
type headerFields []headerField

type headerField struct {
	name   string
	values []string
}

// captureFields returns the fields that setFields adds to a header.
func captureFields(setFields func(http.Header)) headerFields {
	header := http.Header{}
	setFields(header)
	return listFields(header)
}

func listFields(header http.Header) (fields headerFields) {
	for name, values := range header {
		fields = append(fields, headerField{name, slices.Clip(values)})
	}
	return fields
}

func (f headerFields) copyTo(header http.Header) {
	for _, field := range f {
		header[field.name] = field.values
	}
}
