package workload

import (
	"bytes"
	"context"
	"time"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
)

// parseStartTimestamp returns the timestamp of the first frame of a video segment. It finds none in synthetic, encrypted or audio data.
func parseStartTimestamp(ctx context.Context, data []byte) (timestamp time.Duration, isFound bool) {
	if len(data)%astits.MpegTsPacketSize == 0 && bytes.HasPrefix(data, []byte("G@")) {
		demuxer := astits.NewDemuxer(ctx, bytes.NewReader(data), astits.DemuxerOptPacketSize(astits.MpegTsPacketSize))
		for unit, err := demuxer.NextData(); err == nil; unit, err = demuxer.NextData() {
			if unit.PES != nil && unit.PES.Header.IsVideoStream() && unit.PES.Header.OptionalHeader.PTS != nil {
				return unit.PES.Header.OptionalHeader.PTS.Duration(), true
			}
		}
		return 0, false
	}
	var header fmp4.Init
	var fragments fmp4.Parts
	if len(data) < 8 || string(data[4:8]) != "ftyp" || header.Unmarshal(bytes.NewReader(data)) != nil || fragments.Unmarshal(data) != nil ||
		!header.Tracks[0].Codec.IsVideo() || len(fragments) == 0 || len(fragments[0].Tracks) == 0 {
		return 0, false
	}
	return time.Duration(fragments[0].Tracks[0].BaseTime) * time.Second / time.Duration(header.Tracks[0].TimeScale), true
}
