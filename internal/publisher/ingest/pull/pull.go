// Package pull follows an HLS origin, and passes on its segments unchanged as the files of an HLS push. See journal/ingest-formats.md.
package pull

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/publisher/ingest/translate"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

const (
	multivariantName, playlistName = "master.m3u8", "index.m3u8"
	// multivariantInterval separates two reloads of the multivariant playlist, and retryInterval two failed ones.
	multivariantInterval, retryInterval = 5 * time.Second, time.Second
	// silenceTimeout ends a request that receives no bytes for that long.
	silenceTimeout = 4 * time.Second
	// maxPlaylistLength is the limit of ingest.
	maxPlaylistLength = 8 << 20
)

// Target is the channel that receives the files. Its methods are safe for concurrent use.
type Target interface {
	// AddFiles returns when files are durable.
	AddFiles(files ...translate.File) error
	// ReadBody returns all of body, unless that exceeds a limit.
	ReadBody(body io.Reader) ([]byte, error)
	// FindLastSequence returns the number of the last segment that the playlist at path has listed, also to an earlier process.
	FindLastSequence(playlistPath string) (sequence uint64, isFound bool)
	// SaveState stores state under key for a later process, whose LoadState decodes it. Without one, that leaves state as it is.
	SaveState(key string, state any)
	LoadState(key string, state any)
	// RemoveState undoes SaveState.
	RemoveState(key string)
	ReportError(err error)
}

// origin is what the tracks of one pull share.
type origin struct {
	client *http.Client
	target Target
	// Only Follow uses names.
	names trackNames

	mutex  sync.Mutex
	tracks map[string]*track
	// retiredDirectories are those of retireTrack, the oldest first.
	retiredDirectories []string
	// restartTime is when a track has first noticed the origin's last restart.
	restartTime time.Time
	selection
}

// Follow passes on the stream at address until ctx is done. It reports each failure to target, and tries again.
func Follow(ctx context.Context, client *http.Client, address *url.URL, target Target) {
	o := &origin{client: client, target: target, tracks: map[string]*track{}}
	var followers sync.WaitGroup
	defer client.CloseIdleConnections()
	defer followers.Wait()
	target.LoadState(multivariantName, &o.names)
	o.restoreSelection(ctx)
	followers.Go(func() { o.superviseServers(ctx) })
	var declared []byte
	for interval := time.Duration(0); wait.Sleep(ctx, interval) == nil; {
		playlist, err := o.fetchMultivariant(ctx, address)
		if interval = multivariantInterval; err == nil && playlist.text != nil && !bytes.Equal(playlist.text, declared) {
			err = o.passMultivariant(playlist)
		}
		if err != nil {
			o.reportError(ctx, err)
			interval = retryInterval
			continue
		}
		declared, o.names = playlist.text, playlist.names
		o.setTracks(ctx, playlist, &followers)
	}
}

// fetchMultivariant returns no text if address is that of a media playlist.
func (o *origin) fetchMultivariant(ctx context.Context, address *url.URL) (playlist *multivariantPlaylist, err error) {
	defer recoverError(&err)
	lines, base, err := o.fetchPlaylist(ctx, resource{address: address})
	if err != nil {
		return nil, err
	}
	if !isMultivariant(lines) {
		return &multivariantPlaylist{tracks: map[string][]resource{"media": {{address: address}}}}, nil
	}
	playlist, err = parseMultivariant(base, lines, o.names)
	return playlist, describeError(address, err)
}

func (o *origin) passMultivariant(playlist *multivariantPlaylist) (err error) {
	defer recoverError(&err)
	o.target.SaveState(multivariantName, playlist.names)
	return o.target.AddFiles(translate.File{Path: multivariantName, Body: playlist.text})
}

// recoverError keeps a defect that one origin's files expose from ending the other channels. It must be deferred.
func recoverError(err *error) {
	if value := recover(); value != nil {
		*err = fmt.Errorf("internal error: %v", value)
	}
}

// setTracks starts and stops followers, and gives the others their current URLs.
func (o *origin) setTracks(ctx context.Context, playlist *multivariantPlaylist, followers *sync.WaitGroup) {
	addresses := playlist.tracks
	o.mutex.Lock()
	defer o.mutex.Unlock()
	maps.DeleteFunc(o.tracks, func(directory string, followed *track) bool {
		if addresses[directory] == nil {
			followed.stop()
		}
		return addresses[directory] == nil
	})
	o.setServers(addresses)
	hasVideo := o.hasTrack((*track).hasPassedVideo)
	for directory := range addresses {
		if o.tracks[directory] == nil {
			added := o.newTrack(ctx, directory, playlist.types[directory])
			o.tracks[directory] = added
			if added.isAddition = hasVideo && (added.isAudio || added.isText) && !added.hasRecords(); added.isAddition && !o.isRedundant() {
				// The URLs that the other tracks have kept can be those of another encoder.
				o.renewSelectionContext(ctx)
			}
			followers.Go(func() {
				if added.followPlaylist(added.lifetime); ctx.Err() == nil {
					o.retireTrack(directory)
				}
			})
		}
		for _, listed := range o.servers {
			if t := o.tracks[directory]; o.isRedundant() && !t.isText && listed.addresses[directory].address != nil && !listed.getObservation(directory).isWatched {
				seen := listed.getObservation(directory)
				seen.isWatched = true
				followers.Go(func() { t.watchPlaylist(t.lifetime, listed, seen) })
			}
		}
	}
}

// retireTrack keeps the history of a track that is no longer listed, which can return, until maxTrackCount others have left.
func (o *origin) retireTrack(directory string) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.retiredDirectories = append(slices.DeleteFunc(o.retiredDirectories, func(other string) bool { return other == directory || o.tracks[other] != nil }), directory)
	if len(o.retiredDirectories) > maxTrackCount {
		o.target.RemoveState(o.retiredDirectories[0])
		o.retiredDirectories = o.retiredDirectories[1:]
	}
}

func (o *origin) reportError(ctx context.Context, err error) {
	if ctx.Err() == nil {
		o.target.ReportError(fmt.Errorf("pull: %w", err))
	}
}

func (o *origin) fetchMediaPlaylist(ctx context.Context, source resource) (playlist *mediaPlaylist, err error) {
	defer recoverError(&err)
	lines, base, err := o.fetchPlaylist(ctx, source)
	if err != nil {
		return nil, err
	}
	playlist, err = parseMediaPlaylist(base, lines)
	return playlist, describeError(source.address, err)
}

// fetchPlaylist returns the lines of source, and the base of their URIs.
func (o *origin) fetchPlaylist(ctx context.Context, source resource) (lines []string, base resource, err error) {
	body, base, err := o.fetchResource(ctx, source)
	if err != nil {
		return nil, base, err
	}
	if len(body) > maxPlaylistLength {
		return nil, base, describeError(source.address, fmt.Errorf("playlist length must be at most %d bytes, got %d", maxPlaylistLength, len(body)))
	}
	lines, err = listLines(body)
	return lines, base, describeError(source.address, err)
}

func (o *origin) fetchResource(ctx context.Context, source resource) (body []byte, base resource, err error) {
	var isPublic atomic.Bool
	isPublic.Store(source.isFromPublicServer)
	ctx, cancel := context.WithCancelCause(context.WithValue(ctx, publicFlagKey{}, &isPublic))
	defer cancel(nil)
	silence := time.AfterFunc(silenceTimeout, func() {
		cancel(fmt.Errorf("the origin has sent nothing for %v", silenceTimeout))
		o.client.CloseIdleConnections() // They have probably failed too, and each would cost another timeout.
	})
	defer silence.Stop()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, source.address.String(), nil)
	if err != nil {
		return nil, base, describeError(source.address, err)
	}
	expectedStatus := http.StatusOK
	if source.length > 0 {
		expectedStatus = http.StatusPartialContent
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", source.offset, source.offset+source.length-1))
	}
	response, err := o.client.Do(request)
	if err != nil {
		return nil, base, describeError(source.address, err)
	}
	defer response.Body.Close()
	if response.StatusCode != expectedStatus {
		return nil, base, describeError(source.address, fmt.Errorf("status must be %d, got %d", expectedStatus, response.StatusCode))
	}
	body, err = o.target.ReadBody(&progressReader{response.Body, silence})
	if err == nil && source.length > 0 && int64(len(body)) != source.length {
		err = fmt.Errorf("body must have the %d bytes of its range, got %d", source.length, len(body))
	} else if err == nil && len(body) == 0 {
		err = errors.New("body must not be empty")
	}
	return body, resource{address: response.Request.URL, isFromPublicServer: isPublic.Load()}, describeError(source.address, err)
}

// progressReader postpones silence with each read.
type progressReader struct {
	reader  io.Reader
	silence *time.Timer
}

func (r *progressReader) Read(buffer []byte) (int, error) {
	defer r.silence.Reset(silenceTimeout)
	return r.reader.Read(buffer)
}

// describeError names address by its host and its file. The rest can hold a credential.
func describeError(address *url.URL, err error) error {
	if urlErr, hasURL := errors.AsType[*url.Error](err); hasURL {
		err = urlErr.Err
	}
	if err == nil {
		return nil
	}
	return fmt.Errorf("%.64s on %s: %w", path.Base(address.Path), address.Host, err)
}
