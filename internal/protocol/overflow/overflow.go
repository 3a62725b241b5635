// Package overflow defines what steering nodes and edges share with third-party CDNs: their signed URLs, and their pulls from edges.
package overflow

import (
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"regexp"
	"time"
)

const (
	// PathwayID is that of the CDN without a name.
	PathwayID = "ffffffffffffffff"
	// PullPrefix begins the paths at which the CDN pulls from an edge. The channel follows it.
	PullPrefix = "/cdn/"
	// ProbeChannel is signed into the URL of ProbeFile.
	ProbeChannel = "probe"
	// ProbeFile is a file that every edge has, and that the CDN must not cache.
	ProbeFile = "health"
)

// CDN holds the address and the keys of one CDN.
type CDN struct {
	Name, Address string
	Weight        float64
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
