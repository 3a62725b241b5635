package ingest

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

// maxChannelCount bounds the channels in use. An idle one yields to a new one.
const maxChannelCount = 64

// registeredChannel is a channel with its uploads in progress.
type registeredChannel struct {
	*channel
	uploadMemory *memoryAccount
	// uploadCount and lastUploadTime are guarded by the registry's mutex.
	uploadCount    int
	lastUploadTime time.Time
}

// registry holds the channels of a server.
type registry struct {
	options                  *Options
	reporter                 *reporter
	uploadMemory, heldMemory memoryBudget

	mutex    sync.Mutex
	channels map[string]*registeredChannel
}

func newRegistry(options *Options, reporter *reporter) *registry {
	return &registry{
		options: options, reporter: reporter, channels: make(map[string]*registeredChannel),
		uploadMemory: memoryBudget{freeLength: maxUploadMemory}, heldMemory: memoryBudget{freeLength: maxHeldMemory},
	}
}

// acquireChannel returns a channel that stays open until releaseChannel.
func (r *registry) acquireChannel(name string) (*registeredChannel, error) {
	if err := media.ValidatePublishedChannelName(name); err != nil {
		return nil, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.channels[name] == nil {
		if len(r.channels) == maxChannelCount && !r.removeIdleChannel() {
			return nil, fmt.Errorf("channel %q exceeds the limit of %d active channels per process", name, maxChannelCount)
		}
		r.channels[name] = &registeredChannel{
			channel: newChannel(name, r.options, r.reporter, &r.heldMemory), uploadMemory: &memoryAccount{budget: &r.uploadMemory},
		}
		r.channels[name].awaitReconnects()
	}
	r.channels[name].uploadCount++
	return r.channels[name], nil
}

// resumeWaitingChannels saves the restored uploads whose encoders do not return within maxLateness to complete their entries.
func (r *registry) resumeWaitingChannels() (stop func()) {
	names, done := listWaitingChannels(r.options.StateDirectory), make(chan struct{})
	timer := time.AfterFunc(maxLateness, func() {
		defer close(done)
		r.resumeChannels(names)
	})
	return func() {
		if !timer.Stop() {
			<-done
		}
	}
}

// resumeChannels opens channels that have work left although no upload may follow.
func (r *registry) resumeChannels(names []string) {
	for _, name := range names {
		if resumed, err := r.acquireChannel(name); err == nil {
			r.releaseChannel(resumed)
		}
	}
}

func (r *registry) releaseChannel(target *registeredChannel) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	target.uploadCount, target.lastUploadTime = target.uploadCount-1, time.Now()
}

// removeIdleChannel closes the channel that has been idle longest, and reports whether there was one.
func (r *registry) removeIdleChannel() bool {
	var oldest *registeredChannel
	for _, candidate := range r.channels {
		isOlder := oldest == nil || candidate.lastUploadTime.Before(oldest.lastUploadTime)
		if isOlder && candidate.uploadCount == 0 && candidate.isIdle(time.Since(candidate.lastUploadTime)) {
			oldest = candidate
		}
	}
	if oldest == nil {
		return false
	}
	if err := oldest.removeChannel(); err != nil {
		r.reporter.reportError(oldest.name, err)
	}
	r.reporter.removeChannel(oldest.name)
	delete(r.channels, oldest.name)
	return true
}

// waitForRenditions delays a shutdown while an encoder is between two renditions of a segment, which would end up in two entries.
func (r *registry) waitForRenditions() {
	const pollInterval = 10 * time.Millisecond
	r.mutex.Lock()
	channels := slices.Collect(maps.Values(r.channels))
	r.mutex.Unlock()
	deadline := time.Now().Add(DefaultRenditionDeadline)
	for time.Now().Before(deadline) && slices.ContainsFunc(channels, (*registeredChannel).awaitsRendition) {
		time.Sleep(pollInterval)
	}
}

func (r *registry) closeChannels() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, registered := range r.channels {
		registered.closeChannel()
	}
}
