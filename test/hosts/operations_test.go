//go:build linux

package hosts

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/internal/testutil"
)

var (
	firstSeed      = flag.Uint64("seed", 1, "seed of the faults, and of the first viewer of each host")
	viewerCount    = flag.Uint64("viewers", 6, "number of viewers of each host")
	operationCount = flag.Int("operations", 16, "number of operations of each viewer")
)

const (
	// maxStaleness is the number of segments by which an edge's timeline may trail the origin's on a busy machine.
	maxStaleness = 20
	// readTimeout ends a test that would otherwise hang.
	readTimeout = time.Minute
)

// oracle applies operations to a player, and predicts its output.
type oracle struct {
	t       *testing.T
	cluster *cluster
	tokens  *tokenBackend
	player  player
	random  *rand.Rand

	channel, language string
	target            position
	// newestAtSeek is the live point when target was chosen. nextSequence is 0 until the output after that has begun.
	newestAtSeek, nextSequence uint64
	// wasSuspended is set once the application has suspended the player.
	wasSuspended bool
}

func TestRandomOperationsKeepThePosition(t *testing.T) {
	testutil.SkipIfShort(t)
	c := startCluster(t)
	var viewers sync.WaitGroup
	for name, openPlayer := range playerOpeners {
		// The viewers mostly wait, so they all run at once, whatever -parallel allows.
		for seed := *firstSeed; seed < *firstSeed+*viewerCount; seed++ {
			viewers.Go(func() {
				t.Run(fmt.Sprintf("%s,seed=%d", name, seed), func(t *testing.T) {
					o := &oracle{t: t, cluster: c, tokens: &tokenBackend{key: c.tokenKey}, random: rand.New(rand.NewPCG(seed, 1)), channel: channels[0], language: languages[0]}
					o.expectPosition(position{})
					o.player = openPlayer(t, c, o.tokens)
					o.runOperations()
				})
			})
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		defer cancel()
		viewers.Wait()
	}()
	defer viewers.Wait()
	c.restartNodes(ctx, rand.New(rand.NewPCG(*firstSeed, 0)))
}

func (o *oracle) runOperations() {
	for range *operationCount {
		// A third of the operations follow the previous one at once.
		if o.applyRandomOperation(); o.random.IntN(3) > 0 {
			o.checkOutputs(1 + o.random.IntN(6))
		}
	}
	o.checkOutputs(10)
}

func (o *oracle) applyRandomOperation() {
	operations := []string{"live", "sequence", "offset", "subtitles", "subtitles", "channel", "suspend", "suspend", "wait", "network", "token"}
	operation := operations[o.random.IntN(len(operations))]
	o.t.Logf("%s, at sequence number %d of %+v", operation, o.nextSequence, o.target)
	switch operation {
	case "live":
		o.seekPosition(position{})
	case "sequence":
		o.seekPosition(position{sequence: 1 + o.random.Uint64N(historyLength)})
	case "offset":
		o.seekPosition(position{offset: time.Duration(1+o.random.IntN(80)) * time.Second})
	case "subtitles":
		if o.language = languages[o.random.IntN(len(languages))]; o.isLive() {
			o.expectPosition(position{})
		}
		o.player.selectSubtitles(o.language)
	case "channel":
		o.channel = channels[o.random.IntN(len(channels))]
		o.expectPosition(position{})
		o.player.switchChannel(o.channel)
	case "suspend":
		o.wasSuspended = true
		o.player.setSuspended(true)
		time.Sleep(drawDuration(o.random, 10*segmentDuration))
		o.player.setSuspended(false)
	case "wait":
		time.Sleep(drawDuration(o.random, 16*segmentDuration))
	case "network": // The stream opens another socket, and so has another port.
		o.player.changeNetwork()
	case "token":
		o.checkOutputs(1) // A host without a first token reports an error instead.
		o.tokens.isDown.Store(true)
		time.Sleep(tokenLifetime)
		o.tokens.isDown.Store(false)
	}
}

func (o *oracle) isLive() bool { return o.target == position{} }

func (o *oracle) expectPosition(target position) {
	o.target, o.newestAtSeek, o.nextSequence = target, o.cluster.newestSequence.Load(), target.sequence
}

func (o *oracle) seekPosition(target position) {
	o.expectPosition(target)
	o.player.seekPosition(target)
}

// getExpectedRange returns the sequence numbers with which the next output may begin.
func (o *oracle) getExpectedRange() (first, last uint64) {
	if o.nextSequence != 0 {
		return o.nextSequence, o.nextSequence
	}
	distance := uint64(o.target.offset / segmentDuration)
	first, last = o.newestAtSeek-distance-maxStaleness, o.cluster.newestSequence.Load()+1-distance
	if !o.isLive() && isEnd(last) { // An offset within an end entry selects the next stream.
		last++
	}
	return first, last
}

// checkOutputs reads at least count outputs, and a live stream until it is within the lag limit.
func (o *oracle) checkOutputs(count int) {
	ctx, cancel := context.WithTimeout(o.t.Context(), readTimeout)
	defer cancel()
	for ; count > 0 || o.isLive() && o.nextSequence+3 <= o.cluster.newestSequence.Load(); count-- {
		result := o.player.readOutput(ctx)
		first, last := o.getExpectedRange()
		if result.first == 0 { // The gateway found an end before any segment.
			for result.first = first; !isEnd(result.first); result.first++ {
				if result.first >= last && hasMedia(result.first) {
					o.t.Fatalf("the playback has ended, expected a segment from %d to %d", first, last)
				}
			}
			result.last = result.first
		} else if result.first < first || result.first > last || result.last < result.first {
			o.t.Fatalf("got the sequence numbers %d to %d with reason %q, expected them to begin from %d to %d", result.first, result.last, result.skipReason, first, last)
		}
		if o.nextSequence == 0 && !o.isLive() && isEnd(result.first) {
			o.t.Fatalf("the replay at offset %s began with the end %d, expected the stream after it", o.target.offset, result.first)
		}
		o.nextSequence = result.last + 1
		o.checkContent(result)
	}
}

func (o *oracle) checkContent(result output) {
	sequence := result.first
	switch {
	case result.data != nil:
		if !bytes.Equal(result.data, createSegment(o.channel, sequence)) || !bytes.Equal(result.subtitles, createSubtitles(o.language, sequence)) {
			o.t.Fatalf("segment %d is %.20q with the subtitles %q, expected channel %s and language %s", sequence, result.data, result.subtitles, o.channel, o.language)
		}
	case result.skipReason == client.SkipGap:
		if result.last != sequence || hasMedia(sequence) || isEnd(sequence) {
			o.t.Fatalf("the entries %d to %d were skipped as gaps", sequence, result.last)
		}
	case result.skipReason == "end":
		if result.last != sequence || !isEnd(sequence) {
			o.t.Fatalf("the entries %d to %d were marked as the end of an earlier stream", sequence, result.last)
		}
	case result.skipReason != "":
		o.checkSkip(result)
	case !isEnd(sequence):
		o.t.Fatalf("the stream ended with entry %d, which is no end", sequence)
	default:
		// A playlist cannot continue after its end, so the application loads another.
		if _, isHLS := o.player.(*hlsPlayer); isHLS && o.isLive() {
			time.Sleep(segmentDuration)
			o.seekPosition(position{})
		} else if isHLS {
			o.seekPosition(position{sequence: sequence + 1})
		}
	}
}

// checkSkip requires that saved segments are skipped only in a live stream, and only for a reason that the operations can cause.
func (o *oracle) checkSkip(skip output) {
	isPossible := skip.skipReason == client.SkipLate || skip.skipReason == client.SkipSlowReader || skip.skipReason == client.SkipMissed && o.wasSuspended
	if newest := o.cluster.newestSequence.Load(); !isPossible || !o.isLive() || skip.last > newest {
		o.t.Fatalf("the entries %d to %d of %+v were skipped as %s, with the live point at %d", skip.first, skip.last, o.target, skip.skipReason, newest)
	}
}
