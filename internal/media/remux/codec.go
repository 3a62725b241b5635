package remux

import (
	"github.com/bluenviron/gohlslib/v2/pkg/codecparams"
	hlscodecs "github.com/bluenviron/gohlslib/v2/pkg/codecs"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/av1"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
)

// codecDescription is empty for a codec that is not recognized. Such a track is still carried.
type codecDescription struct {
	// name is the RFC 6381 codec string.
	name          string
	width, height int
}

func describeCodec(codec codecs.Codec) codecDescription {
	switch codec := codec.(type) {
	case *codecs.H264:
		return describePicture(new(h264.SPS), codec.SPS, &hlscodecs.H264{SPS: codec.SPS})
	case *codecs.H265:
		return describePicture(new(h265.SPS), codec.SPS, &hlscodecs.H265{SPS: codec.SPS})
	case *codecs.AV1:
		return describePicture(new(av1.SequenceHeader), codec.SequenceHeader, &hlscodecs.AV1{SequenceHeader: codec.SequenceHeader})
	case *codecs.VP9:
		return codecDescription{codecparams.Marshal(&hlscodecs.VP9{Profile: codec.Profile, BitDepth: codec.BitDepth}), codec.Width, codec.Height}
	case *codecs.MPEG4Audio:
		return codecDescription{name: codecparams.Marshal(&hlscodecs.MPEG4Audio{Config: codec.Config})}
	case *codecs.MPEG1Audio:
		return codecDescription{name: "mp4a.40.34"}
	case *codecs.Opus:
		return codecDescription{name: "opus"}
	case *codecs.FLAC:
		return codecDescription{name: "flac"}
	case *codecs.AC3:
		return codecDescription{name: "ac-3"}
	case *codecs.EAC3:
		return codecDescription{name: "ec-3"}
	default:
		return codecDescription{}
	}
}

// pictureHeader is a sequence parameter set or sequence header.
type pictureHeader interface {
	Unmarshal(data []byte) error
	Width() int
	Height() int
}

func describePicture(header pictureHeader, data []byte, codec hlscodecs.Codec) codecDescription {
	if header.Unmarshal(data) != nil {
		return codecDescription{}
	}
	return codecDescription{codecparams.Marshal(codec), header.Width(), header.Height()}
}
