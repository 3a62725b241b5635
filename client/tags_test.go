//go:build linux

package client

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestAllTagsOfALongSuspensionArriveInOrder(t *testing.T) {
	const channel, skippedCount = "tagged", 600
	formatTag := func(sequence uint64) string { return fmt.Sprintf("#EXT-X-CUE:%d,%0200d", sequence, 0) }
	c := startCluster(t)
	var newestSequence uint64
	appendSegments := func(count int) {
		for range count {
			newestSequence++
			c.source.Append(media.Entry{
				Channel: channel, Duration: testSegmentDuration, TargetDuration: testSegmentDuration,
				Renditions: []media.Rendition{{Bitrate: 4e6}}, Program: media.Program{Tags: formatTag(newestSequence) + "\n"},
			}, make([]byte, testSegmentLength))
		}
	}
	appendSegments(10)
	c.options.Parts, c.options.ReplayOffset, c.options.Channel = true, 0, channel
	c.options.Token = testutil.RequireValue(auth.MintToken(c.tokenKey, auth.Claims{
		Audience: auth.AudienceUDP, Channels: []string{channel}, ExpiresAt: time.Now().Add(time.Hour),
	}))
	v := c.openViewer(passAll)
	// tagSequence is the entry whose tag is expected next.
	var tagSequence uint64
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); appendSegments(1) {
		ctx, cancel := context.WithTimeout(t.Context(), testSegmentDuration)
		t.Cleanup(cancel)
		for event, err := v.ReadEvent(ctx); err == nil; event, err = v.ReadEvent(ctx) {
			part, isPart := event.(Part)
			if !isPart {
				continue
			}
			if tagSequence == 0 {
				tagSequence = part.Sequence + 1 - uint64(len(part.Tags))
				v.Suspend()
				appendSegments(skippedCount)
				v.Resume()
			}
			for _, tag := range part.Tags {
				if tag != formatTag(tagSequence) {
					t.Fatalf("segment %d has the tag %.20q, expected that of entry %d", part.Sequence, tag, tagSequence)
				}
				tagSequence++
			}
			if tagSequence > max(part.Sequence, skippedCount) {
				return
			}
		}
		<-ctx.Done()
	}
	t.Errorf("the tags from entry %d to %d are missing", tagSequence, newestSequence)
}
