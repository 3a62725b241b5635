package remux

import (
	"github.com/bluenviron/gohlslib/v2/pkg/codecparams"
	"github.com/bluenviron/gohlslib/v2/pkg/codecs"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
)

// codecDescription is empty for a codec that is not recognized. Such a track is still carried.
type codecDescription struct {
	// name is the RFC 6381 codec string.
	name          string
	width, height int
}

func describeH264(parameterSet []byte) codecDescription {
	var parsed h264.SPS
	if parsed.Unmarshal(parameterSet) != nil {
		return codecDescription{}
	}
	return codecDescription{codecparams.Marshal(&codecs.H264{SPS: parameterSet}), parsed.Width(), parsed.Height()}
}

func describeH265(parameterSet []byte) codecDescription {
	var parsed h265.SPS
	if parsed.Unmarshal(parameterSet) != nil {
		return codecDescription{}
	}
	return codecDescription{codecparams.Marshal(&codecs.H265{SPS: parameterSet}), parsed.Width(), parsed.Height()}
}

func describeAAC(objectType mpeg4audio.ObjectType) codecDescription {
	return codecDescription{name: codecparams.Marshal(&codecs.MPEG4Audio{Config: mpeg4audio.AudioSpecificConfig{Type: objectType}})}
}
