// Package player serves the browser player page.
//
// A build with the tag "release" embeds hls.js, which `npm ci && npm run build`
// copies here. In any other build the page uses the browser's native HLS.
package player

import (
	"embed"
	"io/fs"
	"net/http"
	"net/url"
)

// PathPrefix is the page's path on a steering node's viewer port.
const PathPrefix = "/player/"

// contentSecurityPolicy allows the page's own scripts, any edge, and the blobs of hls.js.
const contentSecurityPolicy = "default-src 'self'; connect-src https:; media-src https: blob:; worker-src blob:; img-src data:"

//go:embed static
var staticFiles embed.FS

// HasLibrary reports whether this build embeds hls.js.
func HasLibrary() bool { return library != "" }

// FormatURL returns the address of a page that plays channel. The token is in
// the fragment, which a browser sends neither to servers nor in Referer headers.
func FormatURL(steeringHostPort, token, channel string) string {
	return "https://" + steeringHostPort + PathPrefix + "#" + url.Values{"channel": {channel}, "token": {token}}.Encode()
}

// NewHandler serves the page under PathPrefix.
func NewHandler() http.Handler {
	files, _ := fs.Sub(staticFiles, "static") // fails only for an invalid name
	libraryScript := []byte(library)
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(files))
	mux.HandleFunc("GET /hls.min.js", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "text/javascript; charset=utf-8")
		_, _ = writer.Write(libraryScript) // an error means that the viewer has disconnected
	})
	return http.StripPrefix(PathPrefix[:len(PathPrefix)-1], http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		writer.Header().Set("Cache-Control", "max-age=300")
		mux.ServeHTTP(writer, request)
	}))
}
