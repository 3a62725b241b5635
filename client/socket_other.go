//go:build !linux

package client

const socketReadsMarks = false

var openSocket socketOpener = openPortableSocket
