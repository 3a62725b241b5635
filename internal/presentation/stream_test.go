package presentation

import (
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

func TestStreamEndsAtAContainerChangeThatNoPlayerFollows(t *testing.T) {
	const synthetic, mpegts, fmp4 = media.ContainerSynthetic, media.ContainerMPEGTS, media.ContainerFMP4
	for containers, expectsEnd := range map[[2]media.Container]bool{
		{synthetic, synthetic}: false, {synthetic, mpegts}: true, {synthetic, fmp4}: true,
		{mpegts, synthetic}: true, {mpegts, mpegts}: false, {mpegts, fmp4}: false,
		{fmp4, synthetic}: true, {fmp4, mpegts}: true, {fmp4, fmp4}: false,
	} {
		var timeline []*media.Entry
		for index := range 4 {
			entry := &media.Entry{
				Sequence: uint64(index + 1), Start: time.Duration(index) * time.Second, Duration: time.Second, TargetDuration: time.Second,
				Discontinuity: uint32(index / 2), Container: containers[index/2], Renditions: []media.Rendition{{Length: 1}},
			}
			timeline = append(timeline, entry)
			entry.ContainerChange = FindContainerChange(timeline)
		}
		for name, hasEnd := range map[string]bool{
			"live window": len(SelectLive(timeline).Entries) == 2, "rewind window": len(SelectRewindable(timeline, time.Hour).Entries) == 2,
			"first stream": len(SelectStream(timeline, 0).Entries) == 2, "ContainerChange": timeline[3].ContainerChange.End == 2*time.Second,
		} {
			if hasEnd != expectsEnd {
				t.Errorf("%s to %s: the %s shows the end of a stream: %t, expected %t", containers[0].GetName(), containers[1].GetName(), name, hasEnd, expectsEnd)
			}
		}
	}
}
