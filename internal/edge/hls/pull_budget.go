package hls

import (
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"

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
	limiter          *rate.Limiter
	maxReservedCount int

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
}

type reservation struct {
	entryCount int
	expiryTime time.Time
}

// reserveEntries reports whether name has, or now gets, a reservation of entryCount.
func (b *pullBudget) reserveEntries(now time.Time, name rewindName, entryCount int) bool {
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
	entryCount = max(entryCount, minReservedCount)
	held, isHeld := b.reservations[name]
	if !isHeld && b.reservedCount+entryCount > b.maxReservedCount {
		return false
	}
	b.reservedCount += entryCount - held.entryCount
	b.reservations[name] = reservation{entryCount, now.Add(reservationLifetime)}
	return true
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

// chargeRewind returns errTooFast if the pull r is for a rewind playlist or MPD that must not be rendered.
func (h *Handler) chargeRewind(r *mediaRequest) error {
	name := rewindName{channel: r.getNewestEntry().Channel, track: r.file.Track, profile: r.file.Profile, duration: r.file.RewindDuration}
	if selection := r.dash.selection; selection != nil && selection.Kind == dashformat.Rewind {
		name.track.RenditionIndex, name.duration, name.isDASH = selection.RenditionCount, selection.Start.Truncate(time.Minute), true
	}
	if name.duration == 0 {
		return nil
	}
	newest := r.getNewestEntry()
	entryCount := int(min(name.duration, h.options.GetRetention(newest.Channel)) / max(newest.TargetDuration, time.Second))
	if h.pullBudget.reserveEntries(time.Now(), name, entryCount) {
		return nil
	}
	return h.pullBudget.chargeEntries(entryCount)
}
