package workload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/record"
)

// readbackTimeout limits the retries of all requests of one ReadBack.
const readbackTimeout = 60 * time.Second

// ReadBack asks every replica for the bytes of the acknowledged uploads in the replay window, and an edge for their timeline entries.
func (w *Workload) ReadBack(ctx context.Context) {
	// The oldest tenth may expire during the readback.
	uploads := w.ListAcknowledged(w.recorder.GetTime() - w.deployment.Origin.Retention*9/10)
	retryContext, cancel := context.WithTimeout(ctx, readbackTimeout)
	defer cancel()
	readAll := func(source string, read func(record.Upload) error) {
		for _, upload := range uploads {
			result := record.Readback{Source: source, Channel: upload.Channel, Sequence: upload.Sequence}
			if err := Retry(retryContext, func() error { return read(upload) }); err != nil {
				result.Error = err.Error()
			}
			result.Time = w.recorder.GetTime()
			w.recorder.Update(func(run *record.Record) { run.Readbacks = append(run.Readbacks, result) })
		}
	}
	var readers sync.WaitGroup
	for _, origin := range w.deployment.Origins {
		readers.Go(func() {
			readAll(origin.Name, func(upload record.Upload) error { return w.readSegments(ctx, origin.Address, upload) })
		})
	}
	playlists := map[string][]playlistEntry{}
	readAll("replay playlist", func(upload record.Upload) (err error) {
		if !hasEntry(playlists[upload.Channel], upload) {
			playlists[upload.Channel], err = w.fetchReplayPlaylist(ctx, upload.Channel)
		}
		if err == nil && !hasEntry(playlists[upload.Channel], upload) {
			err = errors.New("the entry is missing or a gap")
		}
		return err
	})
	readers.Wait()
}

// Retry calls function until it succeeds or ctx ends, and returns its last result.
func Retry(ctx context.Context, function func() error) error {
	const retryInterval = 250 * time.Millisecond
	for {
		if err := function(); err == nil || !Sleep(ctx, retryInterval) {
			return err
		}
	}
}

func (w *Workload) readSegments(ctx context.Context, address string, upload record.Upload) error {
	segments := slices.Clone(upload.Renditions)
	for _, track := range upload.Tracks {
		segments = append(segments, track.Rendition)
	}
	for _, rendition := range segments {
		if rendition.Length == 0 {
			continue
		}
		data, _, err := fetchURL(ctx, w.adminClient, fmt.Sprintf("https://%s/feed/v3/segments/%s?channel=%s&sequence=%d&length=%d&priority=replay",
			address, rendition.Digest, upload.Channel, upload.Sequence, rendition.Length))
		if err != nil {
			return err
		}
		if digest := computeDigest(data); digest != rendition.Digest {
			return fmt.Errorf("digest is %s, expected %s", digest, rendition.Digest)
		}
		if upload.Channel == TracksChannel {
			w.recordSamples(data)
		}
	}
	return nil
}

// hasEntry reports whether the lowest rendition's playlist lists upload, as a gap only if it is one.
func hasEntry(entries []playlistEntry, upload record.Upload) bool {
	return slices.ContainsFunc(entries, func(entry playlistEntry) bool {
		return entry.sequence == upload.Sequence && (!entry.isGap || upload.Renditions[0].Length == 0)
	})
}

func (w *Workload) fetchReplayPlaylist(ctx context.Context, channel string) ([]playlistEntry, error) {
	httpClient := newHTTPClient(w.viewerTLS)
	defer httpClient.CloseIdleConnections()
	variants, err := w.joinHLS(ctx, httpClient, channel, 0)
	if err != nil {
		return nil, err
	}
	return fetchEntries(ctx, httpClient, variants[0].JoinPath("..", "replay.m3u8"))
}
