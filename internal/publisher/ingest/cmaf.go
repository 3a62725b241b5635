package ingest

import (
	"bytes"
	"errors"
	"io"
	"path"
	"regexp"
	"slices"
	"strings"
)

// maxCMAFProbeLength bounds the bytes in which cmafReader looks for the header and the first fragment's moof box.
const maxCMAFProbeLength = 2 * maxInitLength

var (
	errCMAFIngest = errors.New("upload is a CMAF track")
	// cmafTrackPath matches the URL of a track in DASH-IF's CMAF ingest and in Smooth Streaming, whose POST lasts as long as the stream.
	cmafTrackPath = regexp.MustCompile(`(?i)(^|/)Streams\([^/]*\)(/|$)`)
	// trackFileName matches the extensions of their track files, and numberedName a name that ends in a number.
	trackFileName = regexp.MustCompile(`(?i)\.(cmf[vatm]|ism[vat])$`)
	numberedName  = regexp.MustCompile(`^[^.]*\d(\.|$)|\d\.\w+$`)
)

// cmafReader stops with errCMAFIngest at the first fragment of an upload that holds a whole track, or that has the path of its own header. prefix is then all of the track so far.
// A self-initializing HLS segment begins with the same boxes, so the name and the playlists decide.
type cmafReader struct {
	reader      io.Reader
	channel     *channel
	path, query string
	prefix      []byte
	isDecided   bool
}

func (r *cmafReader) Read(buffer []byte) (int, error) {
	const boxHeaderLength = 8
	count, err := r.reader.Read(buffer)
	if r.isDecided {
		return count, err
	}
	r.prefix = append(r.prefix, buffer[:count]...)
	kind := classifyFile(upload{body: r.prefix})
	if kind == kindSelfInitializing && r.isTrackFile() && !r.channel.listsSimilarFile(parseFileKey(r.path)) {
		return count, errCMAFIngest
	}
	if kind == kindFMP4 {
		if header := r.channel.findTrackHeader(parseFileKey(r.path)); header != nil {
			r.prefix = slices.Concat(header, r.prefix)
			return count, errCMAFIngest
		}
	}
	r.isDecided = len(r.prefix) >= boxHeaderLength && kind != kindInitSection && kind != kindContentKey || len(r.prefix) > maxCMAFProbeLength
	return count, err
}

// isTrackFile reports whether the name has a track file's extension or no digit, or does not end in a number and the file has a CMAF brand.
func (r *cmafReader) isTrackFile() bool {
	name := path.Base(r.path)
	fileType, _, _ := bytes.Cut(r.prefix, []byte("moov"))
	return trackFileName.MatchString(name) || !strings.ContainsAny(strings.TrimSuffix(name, path.Ext(name))+r.query, "0123456789") ||
		bytes.Contains(fileType, []byte("cmf")) && !numberedName.MatchString(name)
}

// findTrackHeader returns the initialization section that an upload to a CMAF track's name has brought, or nil.
func (c *channel) findTrackHeader(key fileKey) []byte {
	// Most uploads are segments, which must not wait for the mutex here.
	if numberedName.MatchString(path.Base(key.Path)) && !trackFileName.MatchString(key.Path) {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.findStoredInitSection(key)
}

// listsSimilarFile reports whether a media playlist lists a segment with the ID and the extension of key.
func (c *channel) listsSimilarFile(key fileKey) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.ContainsFunc(c.sessions, func(s *encoderSession) bool {
		for listedPath := range s.catalog.listings {
			if s.id == key.ID && path.Ext(listedPath) == path.Ext(key.Path) {
				return true
			}
		}
		return false
	})
}
