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

// orphanTimeout exceeds the 10 s for which a replica still serves a file that no entry lists. Tests shorten it.
var orphanTimeout = 30 * time.Second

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
		var peerAddresses []string
		for _, peer := range w.deployment.Origins {
			if peer.Name != origin.Name {
				peerAddresses = append(peerAddresses, peer.Address)
			}
		}
		readers.Go(func() {
			readAll(origin.Name, func(upload record.Upload) error {
				return w.readSegments(ctx, origin.Address, peerAddresses, upload, findReplacements(upload, allUploads))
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

// findReplacements maps each filler of saved to the media that was being uploaded for it before saved was acknowledged.
// The origin can have merged the two before it numbered the entry, which then never lists that filler.
func findReplacements(saved record.Upload, uploads []record.Upload) map[record.Rendition]record.Rendition {
	replacements := map[record.Rendition]record.Rendition{}
	remaining := record.Upload{Renditions: slices.Clone(saved.Renditions), Tracks: slices.Clone(saved.Tracks)}
	for _, late := range uploads {
		if late.Candidate == "" || late.Candidate != saved.Candidate || late.Time > saved.Time || len(late.Renditions) != len(saved.Renditions) || len(late.Tracks) != len(saved.Tracks) {
			continue
		}
		for index, rendition := range late.Renditions {
			if saved.Renditions[index].IsFiller && rendition.Length > 0 && !rendition.IsFiller {
				replacements[saved.Renditions[index]], remaining.Renditions[index].Length = rendition, 0
			}
		}
		for index, track := range late.Tracks {
			if !saved.Tracks[index].HasMedia() && track.HasMedia() {
				replacements[saved.Tracks[index].Rendition], remaining.Tracks[index].Length = track.Rendition, 0
			}
		}
	}
	for _, segment := range remaining.ListSegments() { // Two tracks can have equal filler.
		delete(replacements, segment)
	}
	return replacements
}

// fetchSegment returns errWrongAnswer if the replica at address denies segment or has other bytes for it.
func (w *Workload) fetchSegment(ctx context.Context, address string, upload record.Upload, segment record.Rendition) ([]byte, error) {
	data, _, err := fetchURL(ctx, w.adminClient, fmt.Sprintf("https://%s/feed/v3/segments/%s?channel=%s&sequence=%d&length=%d&priority=replay",
		address, segment.Digest, upload.Channel, upload.Sequence, segment.Length))
	switch {
	case hasStatus(err, http.StatusNotFound) || hasStatus(err, http.StatusGone):
		return nil, fmt.Errorf("%w for %+v: %w", errWrongAnswer, segment, err)
	case err != nil:
		return nil, fmt.Errorf("%+v: %w", segment, err)
	case computeDigest(data) != segment.Digest:
		return nil, fmt.Errorf("%w: digest is %s, expected %s", errWrongAnswer, computeDigest(data), segment.Digest)
	}
	return data, nil
}

func hasStatus(err error, status int) bool {
	response, isResponse := errors.AsType[*statusError](err)
	return isResponse && response.status == status
}

// checkMergedFiller follows status 410 for filler. It requires that the replica at address serves replacement, and that no peer serves filler beyond orphanTimeout.
// A peer that does not answer fails its own readback.
func (w *Workload) checkMergedFiller(ctx context.Context, address string, peerAddresses []string, upload record.Upload, filler, replacement record.Rendition) error {
	if _, err := w.fetchSegment(ctx, address, upload, replacement); err != nil {
		return fmt.Errorf("replacement of %+v: %w", filler, err)
	}
	retryContext, cancel := context.WithTimeout(ctx, orphanTimeout)
	defer cancel()
	err := Retry(retryContext, func() error {
		for _, peerAddress := range peerAddresses {
			if _, err := w.fetchSegment(ctx, peerAddress, upload, filler); err == nil {
				return fmt.Errorf("status 410 for %+v, which %s serves", filler, peerAddress)
			}
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("%w: %w", errWrongAnswer, err)
	}
	return nil
}

// readSegments accepts status 410 only for a key of replacements that passes checkMergedFiller.
func (w *Workload) readSegments(ctx context.Context, address string, peerAddresses []string, upload record.Upload, replacements map[record.Rendition]record.Rendition) error {
	for _, rendition := range upload.ListSegments() {
		data, err := w.fetchSegment(ctx, address, upload, rendition)
		if replacement, isReplaced := replacements[rendition]; isReplaced && hasStatus(err, http.StatusGone) {
			if err = w.checkMergedFiller(ctx, address, peerAddresses, upload, rendition, replacement); err == nil {
				continue
			}
		}
		if err != nil {
			return err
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
