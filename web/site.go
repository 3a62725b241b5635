// Package web embeds the player page.
//
// A build with the tag "release" embeds the output of `npm ci && npm run build`. Any other
// build needs only Go: it embeds the sources, which then use the browser's native HLS.
package web

import "io/fs"

// OpenSite returns the page's files. The page is page/index.html. A file may have copies with the suffixes .br and .gz.
func OpenSite() fs.FS {
	site, _ := fs.Sub(siteFiles, siteDirectory) // It fails only for an invalid name.
	return site
}
