package feed

import (
	"encoding/hex"
	"fmt"
	"strconv"
)

// FormatName returns a text from which any node can get the bytes of r. They are those of its digest, whatever happens to the timeline.
func (r SegmentRequest) FormatName() string {
	name := hex.AppendEncode(make([]byte, 0, 160), r.Digest[:])
	for _, number := range [...]int64{int64(r.Sequence), int64(r.Index), int64(r.Length), int64(r.Start), int64(r.End), r.Bitrate, int64(r.Priority)} {
		name = strconv.AppendInt(append(name, ' '), number, 10)
	}
	return string(append(append(name, ' '), r.Channel...))
}

// ParseSegmentName reverses SegmentRequest.FormatName.
func ParseSegmentName(name string) (r SegmentRequest, err error) {
	var digest string
	if _, err = fmt.Sscan(name, &digest, &r.Sequence, &r.Index, &r.Length, &r.Start, &r.End, &r.Bitrate, &r.Priority, &r.Channel); err == nil {
		err = r.Digest.UnmarshalText([]byte(digest))
	}
	if err != nil || r.Start < 0 || r.End < r.Start || r.Length < r.End {
		return SegmentRequest{}, fmt.Errorf("%q is not the name of a segment's range", name)
	}
	return r, nil
}
