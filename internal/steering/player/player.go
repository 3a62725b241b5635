// Package player serves the browser player page.
package player

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"html"
	"io/fs"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/bolero-sports/spillway/internal/transport/httpcall"
	"github.com/bolero-sports/spillway/web"
)

// PathPrefix is the page's path on a steering node's viewer port.
const PathPrefix = "/player/"

// contentSecurityPolicy allows the page's own scripts and WebAssembly, any edge or key, and the blobs of hls.js.
const contentSecurityPolicy = "default-src 'self'; script-src 'self' 'wasm-unsafe-eval'; connect-src https: data:; media-src https: blob: data:; img-src data:"

const (
	pagePath = "page/index.html"
	// buildIDPlaceholder begins the URL of each resource in the page.
	buildIDPlaceholder = "BUILD_ID"
	// steeringPrefix precedes the page's list of steering nodes.
	steeringPrefix = `<meta name="steering" content="`
	// A returning viewer starts from its cached page, without a round trip, and gets a new build on the visit after.
	pageCacheControl     = "max-age=300, stale-while-revalidate=604800"
	resourceCacheControl = "max-age=31536000, immutable"
)

var contentTypes = map[string]string{".js": "text/javascript; charset=utf-8", ".css": "text/css; charset=utf-8", ".wasm": "application/wasm"}

// encodingSuffixes names the compressed copies of a file.
var encodingSuffixes = map[string]string{"br": ".br", "gzip": ".gz"}

// HasLibrary reports whether this build embeds hls.js and the WebAssembly viewer.
func HasLibrary() bool { return web.IsBundled }

// FormatURL returns the address of a page that plays channel. The token is in
// the fragment, which a browser sends neither to servers nor in Referer headers.
func FormatURL(steeringHostPort, token, channel string) string {
	return "https://" + steeringHostPort + PathPrefix + "#" + url.Values{"channel": {channel}, "token": {token}}.Encode()
}

// NewHandler serves the page under PathPrefix. listSteering returns the HOST:PORT of the nodes at which the page joins if this one fails.
func NewHandler(listSteering func() []string) http.Handler {
	return newSiteHandler(web.OpenSite(), listSteering)
}

// site is the page's files by path. The resources' URLs contain buildID, so that browsers can keep them for good.
type site struct {
	files   map[string][]byte
	buildID string
}

func newSiteHandler(files fs.FS, listSteering func() []string) http.Handler {
	getSite := sync.OnceValue(func() *site { return readSite(files) })
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+PathPrefix+"{$}", func(writer http.ResponseWriter, _ *http.Request) {
		nodes := steeringPrefix + html.EscapeString(strings.Join(listSteering(), " "))
		writeFile(writer, "text/html; charset=utf-8", pageCacheControl, bytes.Replace(getSite().files[pagePath], []byte(steeringPrefix), []byte(nodes), 1))
	})
	mux.HandleFunc("GET "+PathPrefix+"{build}/{path...}", func(writer http.ResponseWriter, request *http.Request) {
		getSite().serveResource(writer, request)
	})
	return mux
}

func readSite(files fs.FS) *site {
	s, digest := &site{files: map[string][]byte{}}, sha256.New()
	// Reading embedded files cannot fail.
	_ = fs.WalkDir(files, ".", func(name string, _ fs.DirEntry, _ error) error {
		if content, err := fs.ReadFile(files, name); err == nil {
			s.files[name] = content
			digest.Write(content)
		}
		return nil
	})
	s.buildID = hex.EncodeToString(digest.Sum(nil)[:8])
	s.files[pagePath] = bytes.ReplaceAll(s.files[pagePath], []byte(buildIDPlaceholder), []byte(s.buildID))
	return s
}

func (s *site) serveResource(writer http.ResponseWriter, request *http.Request) {
	name := request.PathValue("path")
	content, contentType := s.files[name], contentTypes[path.Ext(name)]
	if content == nil || contentType == "" {
		http.NotFound(writer, request)
		return
	}
	// Brotli is the smaller.
	available := slices.DeleteFunc([]string{"br", "gzip"}, func(coding string) bool { return s.files[name+encodingSuffixes[coding]] == nil })
	if coding := httpcall.SelectEncoding(request.Header, available...); coding != "" {
		writer.Header().Set("Content-Encoding", coding)
		content = s.files[name+encodingSuffixes[coding]]
	}
	writer.Header().Set("Vary", "Accept-Encoding")
	cacheControl := resourceCacheControl
	if request.PathValue("build") != s.buildID {
		// During an upgrade, a page from another node gets this build's file.
		cacheControl = "no-store"
	}
	writeFile(writer, contentType, cacheControl, content)
}

func writeFile(writer http.ResponseWriter, contentType, cacheControl string, content []byte) {
	header := writer.Header()
	header.Set("Content-Type", contentType)
	header.Set("Content-Length", strconv.Itoa(len(content)))
	header.Set("Cache-Control", cacheControl)
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	_, _ = writer.Write(content) // An error means that the viewer has disconnected.
}
