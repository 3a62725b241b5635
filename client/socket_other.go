//go:build !linux

package client

var openSocket socketOpener = openPortableSocket
