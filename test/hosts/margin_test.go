//go:build linux

package hosts

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"
)

const (
	realSegmentDuration = 2 * time.Second
	// The save of firstLateSequence is late. The margin must have returned marginTimeout after it.
	firstLateSequence = 9
	marginTimeout     = 45 * time.Second
	// phaseCount viewers join in the course of one segment duration.
	phaseCount = 5
)

// outage delays the saves of the channel called name. A restarted encoder stays late, and a publisher saves its backlog.
type outage struct {
	name      string
	duration  time.Duration
	isRestart bool
}

func (o outage) publishEntries(ctx context.Context, c *cluster, startTime time.Time) {
	for sequence := uint64(1); ctx.Err() == nil; sequence++ {
		saveTime := startTime.Add(time.Duration(sequence) * realSegmentDuration)
		if sequence == firstLateSequence || sequence > firstLateSequence && o.isRestart {
			saveTime = saveTime.Add(o.duration)
		}
		time.Sleep(time.Until(saveTime))
		entry, segments := createEntry(o.name, sequence, realSegmentDuration)
		entry.BeginsEncoder = o.isRestart && sequence == firstLateSequence
		c.source.Append(entry, segments...)
	}
}

// measureMargin returns how long before its play time the last segment up to endTime arrived.
// Behind a playlist, each segment plays when the one before has ended, as in a stock player.
func measureMargin(ctx context.Context, p player, endTime time.Time) (margin time.Duration) {
	var playTime time.Time
	for segment := p.readOutput(ctx); time.Now().Before(endTime); segment = p.readOutput(ctx) {
		switch {
		case segment.data == nil:
			continue
		case !segment.playTime.IsZero():
			playTime = segment.playTime
		case time.Now().After(playTime):
			playTime = time.Now()
		}
		margin, playTime = time.Until(playTime), playTime.Add(realSegmentDuration)
	}
	return margin
}

// measureLeastMargin returns the smallest margin at endTime of phaseCount viewers that join from joinTime on.
func measureLeastMargin(ctx context.Context, openPlayer func() player, channel string, joinTime, endTime time.Time) time.Duration {
	var margins [phaseCount]time.Duration
	var viewers sync.WaitGroup
	for index := range margins {
		viewers.Go(func() {
			time.Sleep(time.Until(joinTime) + time.Duration(index)*realSegmentDuration/phaseCount)
			p := openPlayer()
			p.switchChannel(channel)
			margins[index] = measureMargin(ctx, p, endTime)
			p.setSuspended(true)
		})
	}
	viewers.Wait()
	return slices.Min(margins[:])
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
	for _, o := range []outage{{"backlog-6s", 6 * time.Second, false}, {"restart-2s", 2 * time.Second, true}, {"restart-3s", 3 * time.Second, true}, {"restart-6s", 6 * time.Second, true}} {
		publishers.Go(func() { o.publishEntries(b.Context(), c, startTime) })
		outageTime := startTime.Add(firstLateSequence * realSegmentDuration)
		for hostName, openPlayer := range openers {
			for period, endTime := range map[string]time.Time{"new": outageTime, "after": outageTime.Add(o.duration + marginTimeout)} {
				hosts.Go(func() {
					margin := measureLeastMargin(b.Context(), openPlayer, o.name, outageTime.Add(-4*realSegmentDuration), endTime)
					mutex.Lock()
					defer mutex.Unlock()
					b.ReportMetric(margin.Seconds(), fmt.Sprintf("%s/%s/%s-s", hostName, o.name, period))
				})
			}
		}
	}
	hosts.Wait()
}
