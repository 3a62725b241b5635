package origin

import (
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/synthetic"
	"github.com/bolero-sports/spillway/internal/publisher"
	"github.com/bolero-sports/spillway/internal/testutil"
)

var encoderSegmentCount = flag.Int("segments", 15, "number of segments per channel in BenchmarkEncoderUpload; a stable p99 needs 100")

// runEncoder submits segmentCount segments of stream in real time, as ingest does.
func (c *testCluster) runEncoder(p *testPublisher, stream synthetic.Stream, startTime time.Time, segmentCount int) {
	for index := range segmentCount {
		submission := &publisher.Submission{Channel: stream.Channel, Duration: stream.SegmentDuration, TargetDuration: stream.SegmentDuration}
		for renditionIndex, bitrate := range stream.Bitrates {
			submission.Renditions = append(submission.Renditions, media.Rendition{Bitrate: bitrate})
			submission.Segments = append(submission.Segments, stream.GenerateSegment(renditionIndex, uint64(index+1)))
		}
		time.Sleep(time.Until(startTime.Add(time.Duration(index) * stream.SegmentDuration)))
		testutil.RequireValue(p.Submit(c.Context(), submission))
	}
}

// BenchmarkEncoderUpload measures the saves of 10 channels' encoders. A standby has its own publisher, and is 300 ms behind.
func BenchmarkEncoderUpload(b *testing.B) {
	const channelCount, standbyDelay = 10, 300 * time.Millisecond
	for _, encoderCount := range []int{1, 2} {
		b.Run(fmt.Sprint("encoders=", encoderCount), func(b *testing.B) {
			c := startCluster(b)
			leader, startTime := c.findLeader(), time.Now().Add(2*time.Second)
			var publishers []*testPublisher
			var encoders sync.WaitGroup
			for encoderIndex := range encoderCount {
				p := c.startPublisher(c.TempDir(), leader)
				publishers = append(publishers, p)
				for index := range channelCount {
					stream := newFullSizeStream(fmt.Sprint("live-", index))
					stream.Seed += uint64(encoderIndex)
					delay := stream.SegmentDuration*time.Duration(index)/channelCount + time.Duration(encoderIndex)*standbyDelay
					encoders.Go(func() { c.runEncoder(p, stream, startTime.Add(delay), *encoderSegmentCount) })
				}
			}
			encoders.Wait()
			var saves []publisher.Event
			for _, p := range publishers {
				c.flushSpool(p)
				saves = slices.Concat(saves, p.listEvents(publisher.EventAcknowledged))
			}
			reportLatency(b, "", saves)
		})
	}
}
