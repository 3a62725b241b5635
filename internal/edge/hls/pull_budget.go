package hls

import (
	"context"
	"maps"
	"runtime"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/protocol/dashformat"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
)

const (
	// pulledClipEntryRate limits the entries per second in the long playlists without a reservation that the CDN pulls.
	// A short one still finds tokens while long ones are refused. The burst holds 24 hours in segments of 1 s.
	pulledClipEntryRate, pulledClipEntryBurst = 50_000, 200_000
	// reservedEntriesPerCore take about a sixth of a core if each is rendered every 2 s.
	reservedEntriesPerCore = 200_000
	// minReservedCount bounds the number of reservations.
	minReservedCount = 256
	// reservationLifetime outlasts the pause between two pulls of a CDN that rotates among many edges.
	reservationLifetime = time.Minute
)

// pullBudget bounds the cost of the playlists whose names any viewer of the CDN can invent, and which no cache has.
// A rewind playlist keeps its reservation while it is pulled, so a later flood of names cannot interrupt its viewers.
type pullBudget struct {
	limiter             *rate.Limiter
	getMaxReservedCount func() int

	// mutex guards the remaining fields.
	mutex         sync.Mutex
	reservations  map[rewindName]reservation
	reservedCount int
	sweepTime     time.Time
}

// rewindName has what distinguishes the renderings of a channel's rewind playlists and MPDs. A delta update shares the name of its playlist.
type rewindName struct {
	channel  string
	track    presentation.Track
	profile  hlsformat.Profile
	duration time.Duration
	isDASH   bool
	// endSequence is that of the last entry of an earlier stream, or 0 for the newest stream.
	endSequence uint64
}

type reservation struct {
	entryCount int
	expiryTime time.Time
}

// computeMaxReservedCount follows the CPU affinity and the cgroup's CPU limit, which can change while the process runs.
func computeMaxReservedCount() int { return reservedEntriesPerCore * runtime.GOMAXPROCS(0) }

// reserveEntries reserves entryCount for name, and returns how many of them have no room.
// An existing reservation grows as far as it can, and shrinks while the total exceeds the limit.
func (b *pullBudget) reserveEntries(now time.Time, name rewindName, entryCount int) (unreservedCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.reservations == nil {
		b.reservations = map[rewindName]reservation{}
	}
	if now.After(b.sweepTime) {
		b.sweepTime = now.Add(time.Second)
		maps.DeleteFunc(b.reservations, func(_ rewindName, held reservation) bool {
			isExpired := now.After(held.expiryTime)
			if isExpired {
				b.reservedCount -= held.entryCount
			}
			return isExpired
		})
	}
	held, isHeld := b.reservations[name]
	count, availableCount := max(entryCount, minReservedCount), max(0, b.getMaxReservedCount()-b.reservedCount+held.entryCount)
	if !isHeld && count > availableCount {
		return entryCount
	}
	count = min(count, availableCount)
	b.reservedCount += count - held.entryCount
	b.reservations[name] = reservation{count, now.Add(reservationLifetime)}
	return max(0, entryCount-count)
}

func (b *pullBudget) chargeEntries(entryCount int) error {
	if !b.limiter.AllowN(time.Now(), min(entryCount, pulledClipEntryBurst)) {
		return errTooFast
	}
	return nil
}

// chargeClip returns errTooFast unless clip may be rendered for r. A session has its own limit.
func (h *Handler) chargeClip(r *mediaRequest, clip *presentation.Presentation) error {
	if r.session != nil {
		return nil
	}
	return h.pullBudget.chargeEntries(len(clip.Entries))
}

// chargeRewind returns errTooFast if the pull r is for a rewind playlist or MPD that must not be rendered. It charges the entries that r lists.
func (h *Handler) chargeRewind(ctx context.Context, r *mediaRequest) error {
	name, nextPeriod := rewindName{channel: r.getNewestEntry().Channel, track: r.file.Track, profile: r.file.Profile, duration: r.file.RewindDuration}, r.file.NextPeriod
	if selection := r.dash.selection; selection != nil && selection.Kind == dashformat.Rewind {
		name.track.RenditionIndex, name.duration, name.isDASH = selection.RenditionCount, selection.Start.Truncate(time.Minute), true
		nextPeriod = selection.NextPeriod
	}
	if name.duration == 0 {
		return nil
	}
	history, err := h.listEarlierStream(ctx, r, nextPeriod)
	if history != nil {
		name.endSequence = history[len(history)-1].Sequence
	} else if err == nil {
		history, err = h.store.liveHistories.GetValue(r.getNewestEntry(), hlsformat.PlaylistVersion{}, func() ([]*media.Entry, error) {
			return h.store.listLiveHistory(ctx, r.recent)
		})
	}
	if err != nil {
		return err
	}
	if count := h.pullBudget.reserveEntries(time.Now(), name, len(presentation.SelectRewindable(history, name.duration).Entries)); count > 0 {
		return h.pullBudget.chargeEntries(count)
	}
	return nil
}
