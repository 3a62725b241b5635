package wholecore

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"github.com/bolero-sports/spillway/internal/media/synthetic"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

// windowLength is the number of segments in a playlist.
const windowLength = 6

// formatDirectives makes nginx answer joins at joinAddresses, and cache the descriptors of the files that never change.
func formatDirectives(joinAddresses []netip.AddrPort) (text string) {
	for _, address := range joinAddresses {
		text += fmt.Sprintf("listen %s ssl backlog=4096;\n", address)
	}
	return text + fmt.Sprintf(`location %s { rewrite ^ /%s break; } location ~ \.ts$ { open_file_cache max=1000; }`, hlsformat.PathPrefix, hlsformat.MultivariantFileName)
}

// packager writes a synthetic channel as the files of a live HLS stream. Each track's directory has its index in the stream.
type packager struct {
	schedule  *synthetic.Schedule
	directory string
}

func formatMultivariantPlaylist(stream *synthetic.Stream, server netip.AddrPort) []byte {
	text, audio := []byte("#EXTM3U\n"), ""
	for index, track := range stream.AudioTracks {
		text = fmt.Appendf(text, "#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"audio\",NAME=%[1]q,LANGUAGE=%[1]q,URI=\"https://%s/%d/live.m3u8\"\n", track.Language, server, len(stream.Bitrates)+index)
		audio = `,AUDIO="audio"`
	}
	for index, bitrate := range stream.Bitrates {
		text = fmt.Appendf(text, "#EXT-X-STREAM-INF:BANDWIDTH=%.0f,AVERAGE-BANDWIDTH=%d%s\nhttps://%s/%d/live.m3u8\n", stream.MaxSizeFactor*float64(bitrate), bitrate, audio, server, index)
	}
	return text
}

// publishSegments writes each segment when it is due, until ctx is done.
func (p *packager) publishSegments(ctx context.Context, liveStart time.Time) error {
	for sequence := uint64(1); wait.SleepUntil(ctx, liveStart.Add(p.schedule.GetDueOffset(sequence))) == nil; sequence++ {
		for index := range len(p.schedule.Bitrates) + len(p.schedule.AudioTracks) {
			if err := p.writeSegment(index, sequence); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *packager) writeSegment(index int, sequence uint64) error {
	directory, seconds := filepath.Join(p.directory, fmt.Sprint(index)), p.schedule.SegmentDuration.Seconds()
	first := max(sequence, windowLength) - windowLength + 1
	playlist := fmt.Appendf(nil, "#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:%.0f\n#EXT-X-MEDIA-SEQUENCE:%d\n", math.Ceil(seconds), first)
	for listed := first; listed <= sequence; listed++ {
		playlist = fmt.Appendf(playlist, "#EXTINF:%.3f,\n%d.ts\n", seconds, listed)
	}
	temporaryPath := filepath.Join(directory, "next.m3u8")
	return errors.Join(
		os.MkdirAll(directory, 0o755),
		os.WriteFile(filepath.Join(directory, fmt.Sprint(sequence, ".ts")), p.schedule.GenerateSegment(index, sequence), 0o600),
		os.WriteFile(temporaryPath, playlist, 0o600),
		os.Rename(temporaryPath, filepath.Join(directory, "live.m3u8")),
	)
}
