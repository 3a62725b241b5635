package loadgen

import (
	"context"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/bolero-sports/spillway/internal/bench/history"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/synthetic"
)

func TestTimerWheelExpiresEachItemOnceAndNeverEarly(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		now := -3 * time.Second
		wheel := newTimerWheel[time.Duration](now)
		var pending []time.Duration
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				due := now + time.Duration(rapid.Int64Range(0, int64(10*time.Second)).Draw(t, "delay"))
				wheel.addItem(wheel.getSlot(due), due)
				pending = append(pending, due)
			},
			"expire": func(t *rapid.T) {
				now += time.Duration(rapid.Int64Range(0, int64(2*time.Second)).Draw(t, "interval"))
				wheel.expireItems(now, func(_ int64, due time.Duration) {
					index := slices.Index(pending, due)
					if index < 0 || due > now {
						t.Fatalf("item due at %s expired at %s; pending: %v", due, now, pending)
					}
					pending = slices.Delete(pending, index, index+1)
				})
				if len(pending) > 0 && slices.Min(pending) <= now-1<<wheelSlotShift {
					t.Fatalf("item due at %s is pending at %s", slices.Min(pending), now)
				}
			},
		})
	})
}

func TestInboxPopsInOrderOfArrival(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var packets inbox
		expected := []time.Duration{never}
		t.Repeat(map[string]func(*rapid.T){
			"push": func(t *rapid.T) {
				arrival := time.Duration(rapid.Int64Range(0, 50).Draw(t, "arrival"))
				packets.pushPacket(packet{arrival: arrival})
				expected = append(expected, arrival)
				slices.Sort(expected)
			},
			"pop": func(t *rapid.T) {
				if arrival := packets.getNextArrival(); arrival != expected[0] {
					t.Fatalf("next arrival = %s, expected %s", arrival, expected[0])
				}
				if expected[0] != never {
					packets.popPacket()
					expected = expected[1:]
				}
			},
		})
	})
}

func TestBufferPoolReusesBySizeClass(t *testing.T) {
	sizes := listBufferSizes(parseAudience(t, `viewers: {0s: 1}`))
	rapid.Check(t, func(t *rapid.T) {
		pool := newBufferPool(newArena(0), sizes)
		defer pool.arena.close()
		length := rapid.IntRange(1, slices.Max(sizes)).Draw(t, "length")
		first := pool.acquireBuffer(length)
		if len(first) != length {
			t.Fatalf("buffer for %d bytes has length %d", length, len(first))
		}
		pool.releaseBuffer(first[:0])
		larger := pool.acquireBuffer(cap(first) + 1)
		if second := pool.acquireBuffer(length); &second[0] != &first[0] || &larger[0] == &first[0] {
			t.Fatalf("buffer for %d bytes was not reused for its own class only", length)
		}
	})
}

func TestSmallSocketBuffersAreMadeUpByMoreSockets(t *testing.T) {
	ports, err := openPorts(netip.MustParseAddr("127.0.0.1"), 100<<10, 1)
	if err != nil {
		t.Fatal(err)
	}
	if err := closePorts(ports); err != nil || len(ports) != maxPortCount {
		t.Errorf("opened %d ports, expected %d; close error: %v", len(ports), maxPortCount, err)
	}
}

func TestDigestCacheSeesEveryChangedByte(t *testing.T) {
	var cache digestCache
	segment := make([]byte, 300)
	for index := range segment {
		if segment[index]++; cache.computeDigest(segment) != media.ComputeDigest(segment) {
			t.Fatalf("wrong digest after byte %d changed", index)
		}
	}
}

func TestReferenceCacheSeesEveryChangedByte(t *testing.T) {
	stream := synthetic.Stream{Channel: "match", Bitrates: []int64{1000, 2000}, SegmentDuration: time.Second, MinSizeFactor: 1, MaxSizeFactor: 1}
	cache := newReferenceCache(&synthetic.Plan{Schedules: []synthetic.Schedule{{Stream: stream}}})
	segment := stream.GenerateSegment(1, 7)
	published := media.ComputeDigest(segment)
	event := history.Event{Sequence: 7, Bitrate: 2000, Length: len(segment), PartOffset: 100}
	part := segment[100:200]
	for index := range part {
		if cache.computeDigest(0, &event, part) != published {
			t.Fatal("a published part does not have its segment's digest")
		}
		if part[index]++; cache.computeDigest(0, &event, part) == published {
			t.Fatalf("a part has its segment's digest after byte %d changed", index)
		}
		part[index]--
	}
	if event.PartOffset++; cache.computeDigest(0, &event, part) == published {
		t.Error("a part at another offset has its segment's digest")
	}
}

func TestArenaPreparesExpectedDemandAndThenReplacesTakenChunks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := newArena(chunkSize + 1)
		ctx, cancel := context.WithCancel(t.Context())
		go memory.prepareChunks(ctx)
		for takenCount := range 2 {
			synctest.Wait()
			if len(memory.ready) != 2 || len(memory.mapped) != 2+takenCount {
				t.Errorf("%d chunks ready and %d mapped after taking %d", len(memory.ready), len(memory.mapped), takenCount)
			}
			memory.takeChunk()
		}
		cancel()
		synctest.Wait()
		if err := memory.close(); err != nil {
			t.Error(err)
		}
	})
}
