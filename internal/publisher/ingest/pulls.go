package ingest

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"time"

	"github.com/bolero-sports/spillway/internal/publisher/ingest/pull"
	"github.com/bolero-sports/spillway/internal/publisher/ingest/translate"
)

// DefaultPullRenditionDeadline also covers the polls and downloads of a pull, which end at different times for each rendition.
const DefaultPullRenditionDeadline = 2 * time.Second

const (
	// pullID is the @ID of the files that a pull has fetched.
	pullID          = "@pull"
	pullStatePrefix = "pull"
)

// Pull is an HLS origin that the publisher follows.
type Pull struct {
	Channel string
	// URL is that of a multivariant or media playlist.
	URL *url.URL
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
	pull.Follow(ctx, cmp.Or(s.options.PullClient, pull.NewClient()), source.URL, pullTarget{target})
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

func (t pullTarget) SaveState(key string, state any) { t.writeFormatState(pullStatePrefix, key, state) }

func (t pullTarget) RemoveState(key string) { t.removeFormatState(pullStatePrefix, key) }

func (t pullTarget) LoadState(key string, state any) {
	data, err := os.ReadFile(t.getFormatStatePath(pullStatePrefix, key))
	if err == nil {
		err = json.Unmarshal(data, state)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		t.ReportError(fmt.Errorf("the saved position of the pull is unreadable, so it continues by the origin's numbers: %w", err))
	}
}
