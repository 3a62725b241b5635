package ingest

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"compress/zlib"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"net"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"time"
	"unicode"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/bolero-sports/spillway/internal/node/telemetry"
	"github.com/bolero-sports/spillway/internal/publisher"
	"github.com/bolero-sports/spillway/internal/publisher/ingest/translate"
	"github.com/bolero-sports/spillway/internal/system/disk"
	"github.com/bolero-sports/spillway/internal/system/process"
	"github.com/bolero-sports/spillway/internal/transport/connlimit"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
	"github.com/bolero-sports/spillway/internal/transport/httplimit"
)

const (
	// DefaultRenditionDeadline is about half of a viewer's margin.
	DefaultRenditionDeadline = 700 * time.Millisecond
	// DefaultEndDelay outlasts the restart of an encoder by a supervisor.
	DefaultEndDelay = 10 * time.Second
	// MaxUploadLength holds the one long segment that ffmpeg sends at 8 Mbit/s after an outage of a minute.
	MaxUploadLength = 64 << 20

	maxConnectionCount = 2048
	maxPathLength      = 256
	// idleTimeout allows the upload of an initialization section, which ffmpeg opens one segment before it has the bytes.
	idleTimeout     = time.Minute
	headerTimeout   = 10 * time.Second
	shutdownTimeout = time.Second
	uploadMethods   = "OPTIONS, PUT, POST, DELETE, MKCOL, GET, HEAD, PROPFIND"
)

var emptySegments = regexp.MustCompile(`/(\.?/)+`)

// Sink receives the submissions. *publisher.Publisher implements it.
type Sink interface {
	Submit(ctx context.Context, submission *publisher.Submission) (index uint64, err error)
	SubmitLate(ctx context.Context, index uint64, submission *publisher.Submission) error
	GetLastSubmission(channel string, session uint64) (index uint64, sourceState json.RawMessage)
}

// Options configures Serve.
type Options struct {
	// IsStreamOpen is optional, and reports whether the origin lacks the end of a channel. Another publisher may have continued it.
	IsStreamOpen func(channel string) bool
	Sink         Sink
	// Token is the credential that every request must carry.
	Token string
	// StateDirectory keeps the sessions' state, and the files that are in no submission.
	StateDirectory string
	// SegmentDuration is the channels' target duration, unless their encoders send longer segments.
	SegmentDuration time.Duration
	// RenditionDeadline is how long the first rendition of a segment waits for the others.
	RenditionDeadline time.Duration
	// EndDelay is how long after EXT-X-ENDLIST an encoder can start again without ending the stream.
	EndDelay time.Duration
	// HasSharedTimestamps is as in publisher.Submission.
	HasSharedTimestamps bool
	Logger              *slog.Logger
	// Pulls is optional. PullClient, unless nil, replaces the client of each.
	Pulls      []Pull
	PullClient *http.Client
}

// Validate checks the options that a user sets.
func (o *Options) Validate() error {
	const minSegmentDuration = 500 * time.Millisecond
	if o.SegmentDuration < minSegmentDuration || o.SegmentDuration > maxTargetDuration {
		return fmt.Errorf("segment duration must be from %v to %v, got %v", minSegmentDuration, maxTargetDuration, o.SegmentDuration)
	}
	if o.RenditionDeadline <= 0 || o.RenditionDeadline > maxLateness {
		return fmt.Errorf("rendition deadline must be positive and at most %v, got %v", maxLateness, o.RenditionDeadline)
	}
	if o.EndDelay < 0 {
		return fmt.Errorf("end delay must not be negative, got %v", o.EndDelay)
	}
	return nil
}

type server struct {
	options  Options
	reporter *reporter
	channels *registry
	order    uploadOrder
}

// Serve accepts uploads on listener until ctx is cancelled, and then submits the segments that it still holds. listener can be nil if there are pulls.
func Serve(ctx context.Context, listener net.Listener, options Options) error {
	if err := errors.Join(options.Validate(), disk.CreateDirectory(options.StateDirectory)); err != nil {
		if listener != nil {
			err = errors.Join(err, listener.Close())
		}
		return err
	}
	metrics := telemetry.NewRegistry()
	s := &server{options: options, reporter: newReporter(&options, metrics)}
	s.channels = newRegistry(&s.options, s.reporter)
	s.channels.resumeChannels(listEndingChannels(options.StateDirectory))
	defer s.channels.closeChannels()
	defer s.channels.resumeWaitingChannels()()
	var pulls sync.WaitGroup
	defer pulls.Wait()
	ctx, stopPulls := context.WithCancel(ctx)
	defer stopPulls()
	for _, source := range options.Pulls {
		pulls.Go(func() { s.followOrigin(ctx, source) })
	}
	httpServer := &http.Server{
		Handler:           s.newHandler(promhttp.HandlerFor(metrics, promhttp.HandlerOpts{})),
		ReadHeaderTimeout: headerTimeout, IdleTimeout: idleTimeout,
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			return s.order.attachTicket(connlimit.AttachConnection(ctx, connection), connection)
		},
		ErrorLog: slog.NewLogLogger(options.Logger.Handler(), slog.LevelWarn),
	}
	httplimit.LimitBodySilence(httpServer, idleTimeout)
	httplimit.LimitFinalWrite(httpServer, idleTimeout)
	defer httpServer.Close()
	serveErr := make(chan error, 1)
	if listener != nil {
		go func() {
			serveErr <- httpServer.Serve(connlimit.NewFairListener(pipelineListener{listener}, func() int { return min(maxConnectionCount, process.GetFileLimit()/2) }))
		}()
	}
	select {
	case err := <-serveErr:
		return err
	case <-ctx.Done():
		s.channels.waitForRenditions()
		shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
		defer cancel()
		// An upload that outlasts the timeout is cut off by Close.
		_ = httpServer.Shutdown(shutdownContext)
		return nil
	}
}

func (s *server) newHandler(metrics http.Handler) http.Handler {
	// methodMux gets the requests whose method no pattern of mux has.
	mux, methodMux := http.NewServeMux(), http.NewServeMux()
	for pattern, handler := range map[[2]string]http.HandlerFunc{
		{http.MethodPut, "/ingest/{channel}/{path...}"}:  s.serveUpload,
		{http.MethodPost, "/ingest/{channel}/{path...}"}: s.serveUpload,
		// Retention belongs to the origin, so an encoder's deletions are acknowledged and ignored.
		{http.MethodDelete, "/ingest/{channel}/{path...}"}: func(http.ResponseWriter, *http.Request) {},
		// WebDAV clients create each directory before they upload to it.
		{"MKCOL", "/ingest/{path...}"}:            func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusCreated) },
		{http.MethodOptions, "/ingest/{path...}"}: serveOptions,
		{"PROPFIND", "/ingest/{path...}"}:         serveMissingFile,
		{http.MethodGet, "/ingest/{path...}"}:     serveMissingFile,
		{http.MethodGet, "/status"}:               s.serveStatus,
		{http.MethodGet, "/metrics"}:              metrics.ServeHTTP,
	} {
		for _, prefix := range []string{"", "/token/{token}"} {
			mux.HandleFunc(pattern[0]+" "+prefix+pattern[1], func(writer http.ResponseWriter, request *http.Request) {
				if hasToken(request, s.options.Token) {
					connlimit.SetOwner(request.Context(), request.PathValue("channel"))
					handler(writer, request)
					return
				}
				// Many clients send Basic credentials only after this challenge. One that waits for it has made no error.
				writer.Header().Set("WWW-Authenticate", `Basic realm="ingest"`)
				if request.Header.Get("Authorization") == "" && request.Header.Get("Expect") != "" && request.PathValue("token") == "" {
					writer.WriteHeader(http.StatusUnauthorized)
					return
				}
				s.refuseRequest(writer, "", selectRefusalStatus(request), fmt.Errorf("request from %s has a missing or wrong token", request.RemoteAddr))
			})
		}
	}
	for pattern, methods := range map[string]string{"/ingest/{channel}/{path...}": uploadMethods, "/status": "GET, HEAD", "/metrics": "GET, HEAD"} {
		for _, prefix := range []string{"", "/token/{token}"} {
			methodMux.HandleFunc(prefix+pattern, func(writer http.ResponseWriter, request *http.Request) {
				writer.Header().Set("Allow", methods)
				s.refuseRequest(writer, "", http.StatusMethodNotAllowed, fmt.Errorf("method of the request from %s must be one of %s, got %.32q", request.RemoteAddr, methods, request.Method))
			})
		}
	}
	mux.Handle("/", methodMux)
	methodMux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		// The path is not quoted, since it may hold the token.
		s.refuseRequest(writer, "", http.StatusNotFound, fmt.Errorf("request from %s must be a PUT to /ingest/CHANNEL/FILE", request.RemoteAddr))
	})
	// The ServeMux would redirect a path with an empty segment, as after a URL's trailing slash, and ffmpeg ignores that.
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request.URL.Path, request.URL.RawPath = emptySegments.ReplaceAllString(request.URL.Path, "/"), emptySegments.ReplaceAllString(request.URL.RawPath, "/")
		defer getTicket(request).release()
		mux.ServeHTTP(writer, request)
	})
}

func (s *server) refuseRequest(writer http.ResponseWriter, channel string, statusCode int, err error) {
	s.reporter.reportError(channel, err)
	// The server would otherwise wait for the rest of the body before it responds.
	writer.Header().Set("Connection", "close")
	http.Error(writer, err.Error(), statusCode)
}

func (s *server) serveStatus(writer http.ResponseWriter, _ *http.Request) {
	httpcall.WriteJSON(writer, s.reporter.getStatus())
}

func (s *server) serveUpload(writer http.ResponseWriter, request *http.Request) {
	path := request.PathValue("path")
	getTicket(request).setScope(request.PathValue("channel"))
	if len(path) > maxPathLength {
		s.refuseRequest(writer, "", http.StatusRequestURITooLong, fmt.Errorf("file path must have at most %d bytes, got %d", maxPathLength, len(path)))
		return
	}
	if strings.ContainsFunc(path, unicode.IsControl) {
		s.refuseRequest(writer, "", http.StatusBadRequest, fmt.Errorf("file path must have no control characters, got %q", path))
		return
	}
	target, err := s.channels.acquireChannel(request.PathValue("channel"))
	if err != nil {
		s.refuseRequest(writer, "", http.StatusBadRequest, err)
		return
	}
	defer s.channels.releaseChannel(target)
	if statusCode, err := receiveFile(request, target, path); err != nil {
		if statusCode == http.StatusUnsupportedMediaType {
			writer.Header().Set("Accept-Encoding", "gzip, deflate")
		}
		s.refuseRequest(writer, target.name, statusCode, fmt.Errorf("%s: %w", path, err))
	}
}

func receiveFile(request *http.Request, target *registeredChannel, path string) (statusCode int, err error) {
	if request.Header.Get("Content-Range") != "" {
		return http.StatusBadRequest, errors.New("upload must be a whole file, got the header Content-Range")
	}
	sender := identifySender(request)
	trackKey := parseTrackKey(path, sender)
	isTrack := cmafTrackPath.MatchString(path) || target.hasCMAFTrack(trackKey)
	if request.ContentLength > MaxUploadLength && !isTrack {
		return http.StatusRequestEntityTooLarge, errTooLarge
	}
	var reader io.Reader = request.Body
	switch encoding := strings.ToLower(cmp.Or(request.Header.Get("Content-Encoding"), "identity")); encoding {
	case "identity":
	case "gzip", "x-gzip":
		reader, err = gzip.NewReader(reader)
	case "deflate":
		reader, err = zlib.NewReader(reader)
	default:
		return http.StatusUnsupportedMediaType, fmt.Errorf("header Content-Encoding must be gzip or deflate, got %.32q", encoding)
	}
	if err != nil {
		return http.StatusBadRequest, fmt.Errorf("decompress body: %w", err)
	}
	ticket := getTicket(request)
	if !isTrack {
		probe := &cmafReader{reader: &ticketReader{reader, ticket}, channel: target.channel, path: path, query: request.URL.RawQuery}
		err = receiveWholeFile(target, upload{path: path, sender: sender}, ticket, probe)
		isTrack, reader = errors.Is(err, errCMAFIngest), io.MultiReader(bytes.NewReader(probe.prefix), reader)
	}
	if isTrack {
		ticket.release()
		err = receiveCMAF(target, trackKey, sender, reader)
	}
	return findStatusCode(err), err
}

func receiveWholeFile(target *registeredChannel, file upload, ticket uploadTicket, reader io.Reader) error {
	target.beginUpload(file.path)
	body, release, err := readBody(reader, target.uploadMemory)
	defer release()
	if err != nil {
		target.endUpload(file.path)
		return err
	}
	target.blockedUploadCount.Add(1)
	ticket.waitForTurn()
	target.blockedUploadCount.Add(-1)
	file.body, file.arrivalTime = body, time.Now()
	err = target.addUpload(file)
	ticket.release()
	target.syncWaitingUpload(file.path, body)
	return err
}

func findStatusCode(err error) int {
	switch {
	case isConflict(err), errors.Is(err, errTrackReplaced):
		return http.StatusConflict
	case errors.Is(err, translate.ErrMissingHeader):
		return http.StatusPreconditionFailed
	case errors.Is(err, errTooLarge):
		return http.StatusRequestEntityTooLarge
	case errors.Is(err, errOutOfMemory):
		return http.StatusServiceUnavailable
	default:
		return http.StatusBadRequest
	}
}

// identifySender hashes what differs between encoders that use the same file names. Ports differ between one encoder's uploads.
func identifySender(request *http.Request) uint32 {
	host, _, _ := net.SplitHostPort(request.RemoteAddr) // The host is empty for a listener that is not TCP.
	userName, _, _ := request.BasicAuth()
	return crc32.ChecksumIEEE(fmt.Appendln(nil, host, userName, request.UserAgent()))
}

func serveOptions(writer http.ResponseWriter, _ *http.Request) {
	writer.Header().Set("Allow", uploadMethods)
}

// serveMissingFile answers an encoder that looks for a file before it uploads one. Uploads cannot be read back.
func serveMissingFile(writer http.ResponseWriter, _ *http.Request) {
	writer.WriteHeader(http.StatusNotFound)
}
