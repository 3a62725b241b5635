package ingest

import (
	"context"
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"time"

	"github.com/bolero-sports/spillway/internal/publisher/ingest/pull"
	"github.com/bolero-sports/spillway/internal/publisher/ingest/translate"
)

// DefaultPullRenditionDeadline also covers the polls and downloads of a pull, which end at different times for each rendition.
const DefaultPullRenditionDeadline = 2 * time.Second

// pullID is the @ID of the files that a pull has fetched.
const pullID = "@pull"

// Pull is an HLS origin that the publisher follows.
type Pull struct {
	Channel string
	// URL is that of a multivariant or media playlist.
	URL *url.URL
}

// NewPullClient returns a client that keeps a connection for each track, and the cookies with which a CDN continues a token.
func NewPullClient() *http.Client {
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, MaxIdleConnsPerHost: 2 * maxTrackCount, IdleConnTimeout: idleTimeout}
	jar, _ := cookiejar.New(nil) // It returns no error.
	return &http.Client{Transport: transport, Jar: jar}
}

// pullTarget implements pull.Target.
type pullTarget struct{ *registeredChannel }

// followOrigin returns when ctx is done.
func (s *server) followOrigin(ctx context.Context, source Pull) {
	target, err := s.channels.acquireChannel(source.Channel)
	if err != nil {
		s.reporter.reportError("", err)
		return
	}
	defer s.channels.releaseChannel(target)
	pull.Follow(ctx, s.options.PullClient, source.URL, pullTarget{target})
}

func (t pullTarget) AddFiles(files ...translate.File) error { return t.addFiles(pullID, 0, files) }

func (t pullTarget) ReadBody(body io.Reader) ([]byte, error) {
	data, release, err := readBody(body, t.uploadMemory)
	release()
	return data, err
}

func (t pullTarget) ReportError(err error) { t.reporter.reportError(t.name, err) }

func (t pullTarget) FindLastSequence(playlistPath string) (sequence uint64, isFound bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, s := range t.sessions {
		if position := s.tracks[playlistPath]; s.id == pullID && position != nil {
			sequence, isFound = position.Sequence, true
		}
	}
	return sequence, isFound
}
