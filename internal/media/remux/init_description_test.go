package remux

import (
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
)

func TestDolbyChannelCountIgnoresTheSampleEntry(t *testing.T) {
	for expected, codec := range map[int]codecs.Codec{
		1: &codecs.AC3{ChannelCount: 2, Acmod: 1},
		2: &codecs.EAC3{ChannelCount: 2, Acmod: 2},
		5: &codecs.AC3{ChannelCount: 2, Acmod: 7},
		6: &codecs.EAC3{ChannelCount: 2, Acmod: 7, LfeOn: true},
		8: &codecs.EAC3{ChannelCount: 2, Acmod: 7, LfeOn: true, NumDepSub: 1},
	} {
		if _, actual := describeAudio(codec); actual != expected {
			t.Errorf("%+v has %d channels, expected %d", codec, actual, expected)
		}
	}
}
