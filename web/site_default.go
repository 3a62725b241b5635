//go:build !release

package web

import "embed"

// IsBundled reports whether the site has hls.js and the WebAssembly viewer.
const IsBundled = false

const siteDirectory = "."

//go:embed page src
var siteFiles embed.FS
