//go:build release

package web

import "embed"

// IsBundled reports whether the site has hls.js and the WebAssembly viewer.
const IsBundled = true

const siteDirectory = "dist/site"

//go:embed dist/site
var siteFiles embed.FS
