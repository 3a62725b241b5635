// Package overflow defines what steering nodes and edges share with a third-party CDN: its signed URLs, and its pulls from edges.
package overflow

import (
	"crypto/md5"
	"crypto/subtle"
	"encoding/base64"
	"fmt"
	"net/http"
	"regexp"
	"time"
)

const (
	// PathwayID is the CDN's Content Steering pathway. It has the form of an edge's, so that a player can exclude it.
	PathwayID = "ffffffffffffffff"
	// PullPrefix begins the paths at which the CDN pulls from an edge. The channel follows it.
	PullPrefix = "/cdn/"
	// ProbeChannel is signed into the URL of ProbeFile.
	ProbeChannel = "probe"
	// ProbeFile is a file that every edge has, and that the CDN must not cache.
	ProbeFile = "health"
)

// CDN holds the address and the keys of the deployment's CDN.
type CDN struct {
	Address string
	// SigningKey signs viewers' URLs. PullKey is the CDN's credential at edges.
	SigningKey, PullKey string
}

var timelineSuffix = regexp.MustCompile(`\.timeline-[0-9a-f]{16}$`)

// FormatDirectory returns the name of channel on the CDN. It has timelineID, because
// a new timeline reuses the sequence numbers of segments that the CDN may have cached. 0 means that the node has no timeline yet.
func FormatDirectory(channel string, timelineID uint64) string {
	if timelineID == 0 {
		return channel
	}
	return fmt.Sprintf("%s.timeline-%016x", channel, timelineID)
}

// ParseDirectory returns the channel of directory, which is a result of FormatDirectory or
// a channel's name. isCurrent is false if it names another timeline than timelineID.
func ParseDirectory(directory string, timelineID uint64) (channel string, isCurrent bool) {
	channel = timelineSuffix.ReplaceAllString(directory, "")
	return channel, directory == channel || directory == FormatDirectory(channel, timelineID)
}

// SignBaseURL returns the URL of channel, a result of FormatDirectory, on the CDN, for a viewer whose session ends at endTime.
// The hash is MD5 because the secure_link module of nginx has no other. The key is last, which prevents length extension.
func (c *CDN) SignBaseURL(channel string, endTime time.Time) string {
	signature := md5.Sum(fmt.Appendf(nil, "%d %s %s", endTime.Unix(), channel, c.SigningKey))
	return fmt.Sprintf("https://%s/hls/%d.%s.%s/", c.Address, endTime.Unix(), base64.RawURLEncoding.EncodeToString(signature[:]), channel)
}

// IsPull reports whether header has the CDN's credential. c may be nil.
func (c *CDN) IsPull(header http.Header) bool {
	return c != nil && subtle.ConstantTimeCompare([]byte(header.Get("Spillway-Pull-Key")), []byte(c.PullKey)) == 1
}
