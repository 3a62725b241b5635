//go:build linux

package hosts

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"testing"
	"time"
)

const (
	realSegmentDuration = 2 * time.Second
	// The save of firstLateSequence is late. The margin must have returned marginTimeout after it.
	firstLateSequence = 7
	marginTimeout     = 45 * time.Second
	// phaseCount viewers join in the course of one segment duration.
	phaseCount = 10
)

// outage delays the saves of the channel called name. A restarted encoder stays late, and a publisher saves its backlog.
type outage struct {
	name      string
	duration  time.Duration
	isRestart bool
	startTime time.Time
}

func (o outage) getSaveTime(sequence uint64) time.Time {
	saveTime := o.startTime.Add(time.Duration(sequence) * realSegmentDuration)
	if sequence == firstLateSequence || sequence > firstLateSequence && o.isRestart {
		return saveTime.Add(o.duration)
	}
	return saveTime
}

func (o outage) publishEntries(ctx context.Context, c *cluster) {
	for sequence := uint64(1); ctx.Err() == nil; sequence++ {
		time.Sleep(time.Until(o.getSaveTime(sequence)))
		entry, segments := createEntry(o.name, sequence, realSegmentDuration)
		entry.BeginsEncoder = o.isRestart && sequence == firstLateSequence
		c.source.Append(entry, segments...)
	}
}

// measureMargins returns the time from a segment's save until it plays, at the join and marginTimeout after the outage.
// Behind a playlist, a segment plays once it is listed and the one before has ended, as in a stock player.
func (o outage) measureMargins(ctx context.Context, p player) (before, after time.Duration) {
	var playTime time.Time
	for endTime := o.getSaveTime(firstLateSequence).Add(marginTimeout); playTime.Before(endTime); {
		segment := p.readOutput(ctx)
		switch {
		case segment.data == nil:
			continue
		case !segment.playTime.IsZero():
			playTime = segment.playTime
		case time.Now().After(playTime):
			playTime = time.Now()
		}
		after, playTime = playTime.Sub(o.getSaveTime(segment.first)), playTime.Add(realSegmentDuration)
		before = cmp.Or(before, after)
	}
	return before, after
}

// measureLeastMargins returns the smallest margins of phaseCount viewers.
func (o outage) measureLeastMargins(ctx context.Context, openPlayer func() player) (before, after time.Duration) {
	var befores, afters [phaseCount]time.Duration
	var viewers sync.WaitGroup
	for index := range phaseCount {
		viewers.Go(func() {
			time.Sleep(time.Until(o.getSaveTime(firstLateSequence-3)) + time.Duration(index)*realSegmentDuration/phaseCount)
			p := openPlayer()
			p.switchChannel(o.name)
			befores[index], afters[index] = o.measureMargins(ctx, p)
		})
	}
	viewers.Wait()
	return slices.Min(befores[:]), slices.Min(afters[:])
}

// BenchmarkMargin compares each host's buffer after an outage with that of a new viewer, in real time. Run it with -benchtime 1x.
func BenchmarkMargin(b *testing.B) {
	c, startTime := startCluster(b), time.Now()
	tokens := &tokenBackend{key: c.tokenKey, extraLifetime: time.Hour}
	openClient := func(playsParts, adjustsSpeed bool) player {
		options := newOptions(c, tokens, channels[0])
		options.Parts, options.AdjustSpeed = playsParts, adjustsSpeed
		return newStreamPlayer(b, options)
	}
	openers := map[string]func() player{
		"client":  func() player { return openClient(false, false) },
		"parts":   func() player { return openClient(true, false) },
		"speed":   func() player { return openClient(true, true) },
		"gateway": func() player { return openGatewayPlayer(b, c, tokens) },
		"mobile":  func() player { return openMobilePlayer(b, c, tokens) },
	}
	var publishers, hosts sync.WaitGroup
	var mutex sync.Mutex
	b.Cleanup(publishers.Wait)
	for _, o := range []outage{
		{"backlog-6s", 6 * time.Second, false, startTime}, {"restart-1s", time.Second, true, startTime},
		{"restart-3s", 3 * time.Second, true, startTime}, {"restart-6s", 6 * time.Second, true, startTime},
	} {
		publishers.Go(func() { o.publishEntries(b.Context(), c) })
		for hostName, openPlayer := range openers {
			hosts.Go(func() {
				before, after := o.measureLeastMargins(b.Context(), openPlayer)
				mutex.Lock()
				defer mutex.Unlock()
				b.ReportMetric(before.Seconds(), hostName+"/"+o.name+"/join-s")
				b.ReportMetric(after.Seconds(), hostName+"/"+o.name+"/later-s")
			})
		}
	}
	hosts.Wait()
}
