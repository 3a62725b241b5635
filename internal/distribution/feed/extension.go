package feed

import (
	"math"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// A frame ends in one extension for each of its entries, with the change of container, the time origin, the timestamps and the filler marks.

func appendExtension(buffer []byte, entry *media.Entry) []byte {
	buffer = appendUvarints(buffer, uint64(entry.ContainerChange.End), uint64(entry.ContainerChange.Discontinuity))
	origin := &entry.TimeOrigin
	buffer = appendUvarints(buffer, origin.Sequence, uint64(origin.SavedUnixMicros), uint64(origin.Start), uint64(origin.Timestamp))
	for index := range entry.CountSegments() {
		segment := entry.GetSegment(index)
		buffer = appendUvarints(appendSegmentExtension(buffer, segment, getFiles(entry, index)), encodeFlag(segment.ReplacedFiller != nil))
		if filler := segment.ReplacedFiller; filler != nil {
			buffer = appendSegmentExtension(appendFiles(appendRendition(buffer, &filler.Rendition), filler.Files), &filler.Rendition, filler.Files)
		}
	}
	return buffer
}

func readExtension(reader *wire.Reader, entry *media.Entry) {
	entry.ContainerChange = media.ContainerChange{End: readDuration(reader), Discontinuity: uint32(reader.ReadUvarint(math.MaxUint32))}
	entry.TimeOrigin = media.TimeOrigin{
		Sequence: reader.ReadUvarint(math.MaxUint64), SavedUnixMicros: int64(reader.ReadUvarint(math.MaxUint64)), Start: readDuration(reader), Timestamp: readDuration(reader),
	}
	for index := range entry.CountSegments() {
		segment := entry.GetSegment(index)
		if readSegmentExtension(reader, segment, getFiles(entry, index)); readFlag(reader) {
			segment.ReplacedFiller = &media.ReplacedFiller{Rendition: readRendition(reader), Files: readFiles(reader)}
			readSegmentExtension(reader, &segment.ReplacedFiller.Rendition, segment.ReplacedFiller.Files)
		}
	}
}

func getFiles(entry *media.Entry, segmentIndex int) []media.File {
	if segmentIndex < len(entry.Renditions) {
		return nil
	}
	return entry.Tracks[segmentIndex-len(entry.Renditions)].Files
}

func appendSegmentExtension(buffer []byte, segment *media.Rendition, files []media.File) []byte {
	buffer = appendUvarints(buffer, uint64(segment.FirstTimestamp), uint64(segment.TimeScale), encodeFlag(segment.IsFiller))
	for _, file := range files {
		buffer = appendUvarints(buffer, encodeFlag(file.IsFiller))
	}
	return buffer
}

func readSegmentExtension(reader *wire.Reader, segment *media.Rendition, files []media.File) {
	segment.FirstTimestamp, segment.TimeScale = int64(reader.ReadUvarint(math.MaxUint64)), uint32(reader.ReadUvarint(math.MaxUint32))
	segment.IsFiller = readFlag(reader)
	for index := range files {
		files[index].IsFiller = readFlag(reader)
	}
}
