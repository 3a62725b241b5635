package feed

import (
	"bytes"
	"compress/flate"
	"fmt"
	"io"
)

const (
	// compressionParameter is "true" in the query of a client that reads compressed frames.
	compressionParameter = "deflate"
	// compressedFlag is set in the length of a frame whose payload is compressed with DEFLATE.
	compressedFlag = 1 << 31
	// minCompressedLength is above every frame of a running feed. Longer ones are snapshots and replay windows, whose entries repeat their tags.
	minCompressedLength = 1 << 20
)

func compressFrame(frame []byte) []byte {
	compressed := appendFrame(nil, func(header []byte) []byte {
		// The level is valid, and a bytes.Buffer cannot fail.
		buffer := bytes.NewBuffer(header)
		compressor, _ := flate.NewWriter(buffer, flate.BestSpeed)
		_, _ = compressor.Write(frame[frameHeaderLength:])
		_ = compressor.Close()
		return buffer.Bytes()
	})
	compressed[0] |= compressedFlag >> 24
	return compressed
}

func decompressPayload(compressed []byte) ([]byte, error) {
	payload, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(compressed)), maxFrameLength+1))
	if len(payload) > maxFrameLength {
		return nil, fmt.Errorf("decompressed frame length must be at most %d", maxFrameLength)
	}
	return payload, err
}
