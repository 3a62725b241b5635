//go:build !release

package player

// library is empty, so that a plain `go build` needs no npm.
const library = ""
