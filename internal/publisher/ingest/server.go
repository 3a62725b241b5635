// Package ingest receives an encoder's HLS push over HTTP, and turns it into one
// submission per segment interval, with explicit gaps and discontinuities.
package ingest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/semaphore"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/node/telemetry"
	"github.com/bolero-sports/spillway/internal/publisher"
	"github.com/bolero-sports/spillway/internal/system/disk"
	"github.com/bolero-sports/spillway/internal/transport/connlimit"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

const (
	// DefaultRenditionDeadline is about half of a viewer's margin.
	DefaultRenditionDeadline = 700 * time.Millisecond
	// MaxUploadLength holds the one long segment that ffmpeg sends at 8 Mbit/s after an outage of a minute.
	MaxUploadLength = 64 << 20

	maxChannelCount    = 64
	maxConnectionCount = 2048
	// maxBufferedLength bounds the bodies of all uploads in progress.
	maxBufferedLength = 8 * MaxUploadLength
	maxPathLength     = 256
	readChunkLength   = 256 << 10
	// idleTimeout allows the upload of an initialization section, which ffmpeg opens one segment before it has the bytes.
	idleTimeout     = time.Minute
	headerTimeout   = 10 * time.Second
	shutdownTimeout = time.Second
)

// Sink receives the submissions. *publisher.Publisher implements it.
type Sink interface {
	Submit(ctx context.Context, submission *publisher.Submission) (index uint64, err error)
	SubmitLate(ctx context.Context, index uint64, submission *publisher.Submission) error
}

// Options configures Serve.
type Options struct {
	Sink Sink
	// Token is the credential that every request must carry.
	Token string
	// StateDirectory keeps each channel's multivariant playlist and initialization sections.
	StateDirectory string
	// SegmentDuration is the encoder's nominal segment duration, and the channels' target duration.
	SegmentDuration time.Duration
	// RenditionDeadline is how long the first rendition of a segment waits for the others.
	RenditionDeadline time.Duration
	Logger            *slog.Logger
}

// Validate checks the options that a user sets.
func (o *Options) Validate() error {
	const minSegmentDuration, maxSegmentDuration = 500 * time.Millisecond, 30 * time.Second
	if o.SegmentDuration < minSegmentDuration || o.SegmentDuration > maxSegmentDuration {
		return fmt.Errorf("segment duration must be from %v to %v, got %v", minSegmentDuration, maxSegmentDuration, o.SegmentDuration)
	}
	if o.RenditionDeadline <= 0 || o.RenditionDeadline > maxLateness {
		return fmt.Errorf("rendition deadline must be positive and at most %v, got %v", maxLateness, o.RenditionDeadline)
	}
	return nil
}

type server struct {
	options  Options
	reporter *reporter
	buffers  *semaphore.Weighted

	mutex    sync.Mutex
	channels map[string]*channel
}

// Serve accepts uploads on listener until ctx is cancelled, and then submits the segments that it still holds.
func Serve(ctx context.Context, listener net.Listener, options Options) error {
	if err := errors.Join(options.Validate(), disk.CreateDirectory(options.StateDirectory)); err != nil {
		return errors.Join(err, listener.Close())
	}
	registry := telemetry.NewRegistry()
	s := &server{
		options: options, reporter: newReporter(options.Logger, registry),
		buffers: semaphore.NewWeighted(maxBufferedLength), channels: make(map[string]*channel),
	}
	defer s.closeChannels()
	httpServer := &http.Server{
		Handler:           s.newHandler(promhttp.HandlerFor(registry, promhttp.HandlerOpts{})),
		ReadHeaderTimeout: headerTimeout, IdleTimeout: idleTimeout,
		ErrorLog: slog.NewLogLogger(options.Logger.Handler(), slog.LevelWarn),
	}
	defer httpServer.Close()
	serveErr := make(chan error, 1)
	go func() { serveErr <- httpServer.Serve(connlimit.NewListener(listener, maxConnectionCount)) }()
	select {
	case err := <-serveErr:
		return err
	case <-ctx.Done():
		shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
		defer cancel()
		// An upload that outlasts the timeout is cut off by Close.
		_ = httpServer.Shutdown(shutdownContext)
		return nil
	}
}

func (s *server) newHandler(metrics http.Handler) http.Handler {
	mux := http.NewServeMux()
	for pattern, handler := range map[[2]string]http.HandlerFunc{
		{http.MethodPut, "/ingest/{channel}/{path...}"}:  s.serveUpload,
		{http.MethodPost, "/ingest/{channel}/{path...}"}: s.serveUpload,
		// Retention belongs to the origin, so an encoder's deletions are acknowledged and ignored.
		{http.MethodDelete, "/ingest/{channel}/{path...}"}: func(http.ResponseWriter, *http.Request) {},
		{http.MethodGet, "/status"}:                        s.serveStatus,
		{http.MethodGet, "/metrics"}:                       metrics.ServeHTTP,
	} {
		for _, prefix := range []string{"", "/token/{token}"} {
			mux.HandleFunc(pattern[0]+" "+prefix+pattern[1], func(writer http.ResponseWriter, request *http.Request) {
				if hasToken(request, s.options.Token) {
					handler(writer, request)
				} else {
					s.refuseRequest(writer, "", http.StatusUnauthorized, fmt.Errorf("request from %s has a missing or wrong token", request.RemoteAddr))
				}
			})
		}
	}
	mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		// The path is not quoted, since it may hold the token.
		s.refuseRequest(writer, "", http.StatusNotFound, fmt.Errorf("request from %s must be a PUT to /ingest/CHANNEL/FILE", request.RemoteAddr))
	})
	return mux
}

func (s *server) refuseRequest(writer http.ResponseWriter, channel string, statusCode int, err error) {
	s.reporter.reportError(channel, err)
	http.Error(writer, err.Error(), statusCode)
}

func (s *server) serveStatus(writer http.ResponseWriter, _ *http.Request) {
	httpcall.WriteJSON(writer, s.reporter.getStatus())
}

func (s *server) serveUpload(writer http.ResponseWriter, request *http.Request) {
	path := request.PathValue("path")
	if len(path) > maxPathLength {
		s.refuseRequest(writer, "", http.StatusRequestURITooLong, fmt.Errorf("file path must have at most %d bytes, got %d", maxPathLength, len(path)))
		return
	}
	target, err := s.getOrAddChannel(request.PathValue("channel"))
	if err != nil {
		s.refuseRequest(writer, "", http.StatusBadRequest, err)
		return
	}
	target.beginUpload(path)
	var body bytes.Buffer
	defer func() { s.buffers.Release(int64(body.Len())) }()
	statusCode, err := s.readBody(writer, request, &body)
	if err != nil {
		target.abortUpload(path)
	} else {
		statusCode, err = http.StatusBadRequest, target.addUpload(upload{path, body.Bytes(), time.Now()})
	}
	if err != nil {
		s.refuseRequest(writer, target.name, statusCode, fmt.Errorf("%s: %w", path, err))
	}
}

// readBody reads the whole request into body, and acquires body.Len() of s.buffers.
func (s *server) readBody(writer http.ResponseWriter, request *http.Request, body *bytes.Buffer) (statusCode int, err error) {
	for {
		if err := http.NewResponseController(writer).SetReadDeadline(time.Now().Add(idleTimeout)); err != nil {
			return http.StatusBadRequest, err
		}
		length, err := io.CopyN(body, request.Body, readChunkLength)
		switch {
		case !s.buffers.TryAcquire(length):
			body.Truncate(body.Len() - int(length))
			return http.StatusServiceUnavailable, fmt.Errorf("uploads in progress exceed %d bytes", maxBufferedLength)
		case body.Len() > MaxUploadLength:
			return http.StatusRequestEntityTooLarge, fmt.Errorf("file length must be at most %d bytes", MaxUploadLength)
		case errors.Is(err, io.EOF):
			return http.StatusOK, nil
		case err != nil:
			return http.StatusBadRequest, fmt.Errorf("upload is incomplete after %d bytes: %w", body.Len(), err)
		}
	}
}

func (s *server) getOrAddChannel(name string) (*channel, error) {
	if err := media.ValidateChannelName(name); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.channels[name] == nil {
		if len(s.channels) == maxChannelCount {
			return nil, fmt.Errorf("channel %q exceeds the limit of %d channels per process", name, maxChannelCount)
		}
		s.channels[name] = newChannel(name, &s.options, s.reporter)
	}
	return s.channels[name], nil
}

func (s *server) closeChannels() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, channel := range s.channels {
		channel.closeChannel()
	}
}
