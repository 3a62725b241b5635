package workload

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/record"
)

// readbackTimeout limits the retries of all requests of one ReadBack.
const readbackTimeout = 60 * time.Second

// errWrongAnswer marks a response that denies or changes a saved segment. No retry excuses it.
var errWrongAnswer = errors.New("wrong answer")

// ReadBack asks every replica for the bytes of the acknowledged uploads in the replay window, and an edge for their timeline entries.
func (w *Workload) ReadBack(ctx context.Context) {
	uploads := w.ListAcknowledged(w.recorder.GetTime() - w.deployment.Origin.Retention)
	var allUploads []record.Upload
	w.recorder.Update(func(run *record.Record) { allUploads = slices.Clone(run.Uploads) })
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
			readAll(origin.Name, func(upload record.Upload) error {
				return w.readSegments(ctx, origin.Address, upload, listRequiredSegments(upload, allUploads))
			})
		})
	}
	playlists := map[string][]playlistEntry{}
	readAll("replay playlist", func(upload record.Upload) (err error) {
		if !hasEntry(playlists[upload.Channel], upload) {
			playlists[upload.Channel], err = w.fetchReplayPlaylist(ctx, upload.Channel)
		}
		switch entries := playlists[upload.Channel]; {
		case err != nil || hasEntry(entries, upload):
			return err
		case entries[0].sequence > upload.Sequence:
			return fmt.Errorf("%w: the playlist begins with %d", errWrongAnswer, entries[0].sequence)
		default: // The newest entry or a late rendition may not have reached the edge.
			return errors.New("the entry is missing, a gap or filler")
		}
	})
	readers.Wait()
}

// Retry calls function until it succeeds, it returns errWrongAnswer or ctx ends, and returns its last result.
func Retry(ctx context.Context, function func() error) error {
	const retryInterval = 250 * time.Millisecond
	for {
		if err := function(); err == nil || errors.Is(err, errWrongAnswer) || !Sleep(ctx, retryInterval) {
			return err
		}
	}
}

// listRequiredSegments returns the segments of saved, without filler whose media was being uploaded before saved was acknowledged.
// The origin can have merged the two before it numbered the entry, which then never lists that filler.
func listRequiredSegments(saved record.Upload, uploads []record.Upload) []record.Rendition {
	saved.Renditions, saved.Tracks = slices.Clone(saved.Renditions), slices.Clone(saved.Tracks)
	for _, late := range uploads {
		if late.Candidate == "" || late.Candidate != saved.Candidate || late.Time > saved.Time || len(late.Renditions) != len(saved.Renditions) || len(late.Tracks) != len(saved.Tracks) {
			continue
		}
		for index, rendition := range late.Renditions {
			if saved.Renditions[index].IsFiller && rendition.Length > 0 && !rendition.IsFiller {
				saved.Renditions[index].Length = 0
			}
		}
		for index, track := range late.Tracks {
			if !saved.Tracks[index].HasMedia() && track.HasMedia() {
				saved.Tracks[index].Length = 0
			}
		}
	}
	return saved.ListSegments()
}

// readSegments accepts status 410 only for a segment of upload that is not in required.
func (w *Workload) readSegments(ctx context.Context, address string, upload record.Upload, required []record.Rendition) error {
	for _, rendition := range upload.ListSegments() {
		data, _, err := fetchURL(ctx, w.adminClient, fmt.Sprintf("https://%s/feed/v3/segments/%s?channel=%s&sequence=%d&length=%d&priority=replay",
			address, rendition.Digest, upload.Channel, upload.Sequence, rendition.Length))
		switch response, isResponse := errors.AsType[*statusError](err); {
		case isResponse && response.status == http.StatusGone && !slices.Contains(required, rendition):
			continue
		case isResponse && (response.status == http.StatusNotFound || response.status == http.StatusGone):
			return fmt.Errorf("%w for %+v: %w", errWrongAnswer, rendition, err)
		case err != nil:
			return fmt.Errorf("%+v: %w", rendition, err)
		}
		if digest := computeDigest(data); digest != rendition.Digest {
			return fmt.Errorf("%w: digest is %s, expected %s", errWrongAnswer, digest, rendition.Digest)
		}
		if timestamp, isFound := parseStartTimestamp(ctx, data); isFound {
			w.recorder.Update(func(run *record.Record) { run.StartTimestamps[rendition.Digest] = timestamp })
		}
		if upload.Channel == TracksChannel {
			w.recordSamples(data)
		}
	}
	return nil
}

// hasEntry reports whether the lowest rendition's playlist lists upload, as a gap or filler only if it has no media.
func hasEntry(entries []playlistEntry, upload record.Upload) bool {
	return slices.ContainsFunc(entries, func(entry playlistEntry) bool {
		lowest := upload.Renditions[0]
		return entry.sequence == upload.Sequence && (lowest.Length == 0 || !entry.isGap && (!entry.isFiller || lowest.IsFiller))
	})
}

func (w *Workload) fetchReplayPlaylist(ctx context.Context, channel string) ([]playlistEntry, error) {
	httpClient := newHTTPClient(w.viewerTLS)
	defer httpClient.CloseIdleConnections()
	variants, err := joinHLS(ctx, httpClient, w.formatJoinURL(channel, 0))
	if err != nil {
		return nil, err
	}
	return fetchEntries(ctx, httpClient, variants[0].JoinPath("..", "replay.m3u8"))
}
