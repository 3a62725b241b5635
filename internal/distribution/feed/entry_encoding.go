package feed

import (
	"encoding/binary"
	"math"
	"time"
	"unique"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

func appendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

func encodeFlag(flag bool) uint64 {
	if flag {
		return 1
	}
	return 0
}

func readFlag(reader *wire.Reader) bool { return reader.ReadUvarint(1) == 1 }

// appendStrings encodes lengths as varints, since a tag list can exceed the 255 bytes of wire.AppendPrefixed.
func appendStrings(buffer []byte, values ...string) []byte {
	for _, value := range values {
		buffer = append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
	}
	return buffer
}

func readString(reader *wire.Reader) string {
	value := make([]byte, reader.ReadUvarint(media.MaxTagsLength))
	reader.ReadInto(value)
	return string(value)
}

// readKeys shares the text among entries, since a licence system's tag has kilobytes and rarely changes.
func readKeys(reader *wire.Reader) string { return unique.Make(readString(reader)).Value() }

func appendTime(buffer []byte, value time.Time) []byte {
	return appendUvarints(buffer, uint64(value.Unix()), uint64(value.Nanosecond()))
}

func readTime(reader *wire.Reader) time.Time {
	return time.Unix(int64(reader.ReadUvarint(math.MaxUint64)), int64(reader.ReadUvarint(uint64(time.Second)))).UTC()
}

func appendEntry(buffer []byte, entry *media.Entry) []byte {
	buffer = appendTime(appendStrings(buffer, entry.Channel), entry.SavedAt)
	buffer = appendUvarints(buffer, uint64(entry.HoldDuration), entry.Sequence, uint64(entry.Revision), uint64(entry.Duration), uint64(entry.Start),
		uint64(entry.TargetDuration), uint64(entry.Discontinuity), uint64(entry.Container), uint64(len(entry.Renditions)))
	for index := range entry.Renditions {
		buffer = appendRendition(buffer, &entry.Renditions[index])
	}
	return appendProgram(buffer, &entry.Program)
}

func readEntry(reader *wire.Reader) *media.Entry {
	entry := &media.Entry{
		Channel:        readString(reader),
		SavedAt:        readTime(reader),
		HoldDuration:   readDuration(reader),
		Sequence:       reader.ReadUvarint(math.MaxUint64),
		Revision:       uint32(reader.ReadUvarint(math.MaxUint32)),
		Duration:       readDuration(reader),
		Start:          readDuration(reader),
		TargetDuration: readDuration(reader),
		Discontinuity:  uint32(reader.ReadUvarint(math.MaxUint32)),
		Container:      media.Container(reader.ReadUvarint(math.MaxUint8)),
		Renditions:     make([]media.Rendition, reader.ReadUvarint(media.MaxRenditionCount)),
	}
	for index := range entry.Renditions {
		entry.Renditions[index] = readRendition(reader)
	}
	if len(entry.Renditions) == 0 {
		reader.Fail()
	}
	entry.Program = readProgram(reader)
	return entry
}

func appendRendition(buffer []byte, rendition *media.Rendition) []byte {
	buffer = appendUvarints(buffer, uint64(rendition.Bitrate), uint64(rendition.Width), uint64(rendition.Height),
		math.Float64bits(rendition.FrameRate), uint64(rendition.Length), uint64(rendition.InitLength), encodeFlag(rendition.Late), uint64(rendition.Layout))
	return append(appendStrings(buffer, rendition.Codecs, rendition.AudioGroup, rendition.Attributes, rendition.Keys, rendition.InitKeys), rendition.Digest[:]...)
}

func readRendition(reader *wire.Reader) media.Rendition {
	rendition := media.Rendition{
		Bitrate:    int64(reader.ReadUvarint(math.MaxInt64)),
		Width:      int(reader.ReadUvarint(math.MaxInt)),
		Height:     int(reader.ReadUvarint(math.MaxInt)),
		FrameRate:  math.Float64frombits(reader.ReadUvarint(math.MaxUint64)),
		Length:     int(reader.ReadUvarint(media.MaxSegmentLength)),
		InitLength: int(reader.ReadUvarint(media.MaxSegmentLength)),
		Late:       readFlag(reader),
		Layout:     uint32(reader.ReadUvarint(math.MaxUint32)),
		Codecs:     readString(reader),
		AudioGroup: readString(reader),
		Attributes: readString(reader),
		Keys:       readKeys(reader),
		InitKeys:   readKeys(reader),
	}
	reader.ReadInto(rendition.Digest[:])
	return rendition
}

func appendProgram(buffer []byte, program *media.Program) []byte {
	buffer = appendStrings(appendTime(buffer, program.ProgramTime), program.Tags, program.Declarations)
	buffer = appendUvarints(buffer, encodeFlag(program.IsEncrypted), encodeFlag(program.IsEnd), encodeFlag(program.BeginsEncoder), uint64(len(program.Tracks)))
	for index := range program.Tracks {
		track := &program.Tracks[index]
		buffer = appendUvarints(buffer, uint64(track.Kind), encodeFlag(track.IsDefault), encodeFlag(track.IsEmbedded), uint64(track.Container))
		buffer = appendRendition(appendStrings(buffer, track.Group, track.Name, track.Language), &track.Rendition)
		buffer = appendFiles(appendUvarints(buffer, encodeFlag(track.IsDeferred), uint64(track.SequenceOffset)), track.Files)
	}
	return buffer
}

func appendFiles(buffer []byte, files []media.File) []byte {
	buffer = appendUvarints(buffer, uint64(len(files)))
	for _, file := range files {
		buffer = appendStrings(appendUvarints(buffer, uint64(file.Length), uint64(file.StartOffset), uint64(file.Duration)), file.Keys)
	}
	return buffer
}

func readProgram(reader *wire.Reader) media.Program {
	program := media.Program{
		ProgramTime: readTime(reader), Tags: readString(reader), Declarations: readString(reader),
		IsEncrypted: readFlag(reader), IsEnd: readFlag(reader), BeginsEncoder: readFlag(reader),
	}
	for range reader.ReadUvarint(media.MaxTrackCount) {
		program.Tracks = append(program.Tracks, media.Track{
			Kind:           media.TrackKind(reader.ReadUvarint(uint64(media.TrackCaptions))),
			IsDefault:      readFlag(reader),
			IsEmbedded:     readFlag(reader),
			Container:      media.Container(reader.ReadUvarint(math.MaxUint8)),
			Group:          readString(reader),
			Name:           readString(reader),
			Language:       readString(reader),
			Rendition:      readRendition(reader),
			IsDeferred:     readFlag(reader),
			SequenceOffset: int64(reader.ReadUvarint(math.MaxUint64)),
			Files:          readFiles(reader),
		})
	}
	return program
}

func readFiles(reader *wire.Reader) (files []media.File) {
	for range reader.ReadUvarint(media.MaxFileCount) {
		files = append(files, media.File{
			Length:      int(reader.ReadUvarint(media.MaxSegmentLength)),
			StartOffset: time.Duration(reader.ReadUvarint(math.MaxUint64)),
			Duration:    readDuration(reader),
			Keys:        readKeys(reader),
		})
	}
	return files
}
