package origin

import (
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
	const channelCount, segmentCount, standbyDelay = 10, 15, 300 * time.Millisecond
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
					encoders.Go(func() { c.runEncoder(p, stream, startTime.Add(delay), segmentCount) })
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
