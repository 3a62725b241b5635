package feed

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

// rangesHeader is in the responses of RecommendRanges.
const rangesHeader = "Spillway-Prefer-Ranges"

// byteRange is the bytes [start, end) of a segment.
type byteRange struct{ start, end int }

// RecommendRanges makes handler's health check recommend that distant clients fetch a segment as concurrent
// ranges. It is for a node whose TCP congestion control shrinks its window at every loss.
func RecommendRanges(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == healthPath {
			writer.Header().Set(rangesHeader, "true")
		}
		handler.ServeHTTP(writer, request)
	})
}

// FetchRange fills buffer with the bytes of the segment from start. The caller must check
// the digest of the whole segment. onProgress is that of FetchSegment.
func (c *Client) FetchRange(ctx context.Context, request SegmentRequest, start int, buffer []byte, onProgress func(Progress)) error {
	request.Start = start
	target := fmt.Sprintf("%s&end=%d", FormatSegmentTarget(request), start+len(buffer))
	response, err := c.requestBytes(httpcall.WithPool(ctx, rangePoolIndex), target, onProgress)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if _, err := io.ReadFull(progressReader{response.Body, onProgress}, buffer); err != nil {
		return fmt.Errorf("read segment %s from offset %d: %w", request.Digest, start, err)
	}
	return nil
}

// selectRange returns the selected bytes of segment, which has segmentLength. It reads the last
// range sequentially, because only then can a Source detect that its copy is damaged.
func selectRange(segment io.Reader, segmentLength int, selected byteRange) (io.Reader, error) {
	start, length := int64(selected.start), int64(selected.end-selected.start)
	if _, isPartial := segment.(PartialSegment); isPartial {
		return io.LimitReader(segment, length), nil
	}
	if selected.end < segmentLength {
		if file, ok := segment.(io.ReaderAt); ok {
			return io.NewSectionReader(file, start, length), nil
		}
		segment = io.LimitReader(segment, start+length)
	}
	_, err := io.CopyN(io.Discard, segment, start)
	return segment, err
}

type progressReader struct {
	reader     io.Reader
	onProgress func(Progress)
}

func (r progressReader) Read(buffer []byte) (int, error) {
	r.onProgress(Progress{})
	return r.reader.Read(buffer)
}
