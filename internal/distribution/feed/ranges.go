package feed

import (
	"context"
	"io"
	"net/http"

	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

// rangesHeader is in the responses of RecommendRanges.
const rangesHeader = "Spillway-Prefer-Ranges"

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

// FetchRange is DownloadBytes on connections that carry nothing else.
func (c *Client) FetchRange(ctx context.Context, request SegmentRequest, start int, buffer []byte, onProgress func(Progress)) error {
	return c.DownloadBytes(httpcall.WithPool(ctx, rangePoolIndex), request, start, buffer, func(progress Progress) {
		onProgress(Progress{IsWaiting: progress.IsWaiting})
	})
}

// selectRange returns the requested bytes of segment. It reads the last range
// sequentially, because only then can a Source detect that its copy is damaged.
func selectRange(segment io.Reader, request SegmentRequest) (io.Reader, error) {
	start, length := int64(request.Start), int64(request.End-request.Start)
	if _, isPartial := segment.(PartialSegment); isPartial {
		return io.LimitReader(segment, length), nil
	}
	if request.End < request.Length {
		if file, ok := segment.(io.ReaderAt); ok {
			return io.NewSectionReader(file, start, length), nil
		}
		segment = io.LimitReader(segment, start+length)
	}
	_, err := io.CopyN(io.Discard, segment, start)
	return segment, err
}
