package remux

import (
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/testutil/mediatest"
)

func TestDolbyChannelCountIgnoresTheSampleEntry(t *testing.T) {
	for expected, codec := range map[int]codecs.Codec{
		1: &codecs.AC3{ChannelCount: 2, Acmod: 1},
		2: &codecs.EAC3{ChannelCount: 2, Acmod: 2},
		5: &codecs.AC3{ChannelCount: 2, Acmod: 7},
		6: &codecs.EAC3{ChannelCount: 2, Acmod: 7, LfeOn: true},
		8: &codecs.EAC3{ChannelCount: 2, Acmod: 7, LfeOn: true, NumDepSub: 1},
	} {
		if _, actual := describeAudio(codec, nil); actual != expected {
			t.Errorf("%+v has %d channels, expected %d", codec, actual, expected)
		}
	}
}

func TestSurroundAudioHasItsChannelsAndBitrate(t *testing.T) {
	for arguments, expected := range map[string]int64{"aac -channel_layout 5.1(side) -b:a 512k": 512_000, "ac3 -ac 6 -b:a 640k": 640_000, "eac3 -ac 6 -b:a 768k": 768_000} {
		description := DescribeInitSection(mediatest.EncodeTrack(t, media.ContainerFMP4, toneInput+"-t 1 -aac_coder fast -c:a "+arguments).InitSection)
		if description.ChannelCount != 6 || description.AudioBitrate != expected {
			t.Errorf("%s has %d channels and %d bit/s, expected 6 and %d", arguments, description.ChannelCount, description.AudioBitrate, expected)
		}
	}
}
