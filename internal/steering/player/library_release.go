//go:build release

package player

import _ "embed"

//go:embed hls.min.js
var library string
