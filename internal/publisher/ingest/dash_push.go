package ingest

import (
	"bytes"
	"fmt"
	"maps"
	"net/url"
	"path"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/publisher/ingest/translate"
)

const mpdExtension, mpdFilePrefix = ".mpd", "mpd"

// maxMPDCount bounds the MPDs of one channel, and the encoders whose last HLS playlist it remembers.
const maxMPDCount = 2 * maxSessionCount

// encoderKey tells apart the encoders whose uploads have no session yet.
type encoderKey struct {
	ID     string `json:"id,omitempty"`
	Sender uint32 `json:"sender,omitempty"`
}

// mpdKey identifies the MPD of one encoder.
type mpdKey struct {
	encoderKey
	Path string `json:"path"`
}

// dashPush is an MPD that an encoder uploads. Its exported fields are stored if the encoder need not repeat it.
type dashPush struct {
	Key  mpdKey `json:"key"`
	Body []byte `json:"body"`
	// Playlists is the result of state.GetUploadPlaylists.
	Playlists map[string]*translate.Playlist `json:"playlists,omitempty"`

	channel    *channel
	state      translate.DASHPush
	updateTime time.Time
	// endTime is the arrival of the last static version, or its adoption, or zero.
	endTime time.Time
	// decisionTime, unless zero, is when the MPD is adopted if no HLS playlist has described the same encoder.
	decisionTime time.Time
	isAdopted    bool
}

// dashTable holds the MPDs of one channel. The channel's mutex guards it.
type dashTable struct {
	pushes map[mpdKey]*dashPush
	// playlistTimes has the arrival of each encoder's last HLS playlist.
	playlistTimes map[encoderKey]time.Time
}

// recordPlaylist notes that the encoder of file describes its segments itself. Many packagers send both formats.
func (t *dashTable) recordPlaylist(file upload) {
	if t.playlistTimes[encoderKey{file.id, file.sender}] = file.arrivalTime; len(t.playlistTimes) > maxMPDCount {
		delete(t.playlistTimes, slices.MinFunc(slices.Collect(maps.Keys(t.playlistTimes)), func(a, b encoderKey) int { return t.playlistTimes[a].Compare(t.playlistTimes[b]) }))
	}
}

// sendsPlaylists reports whether the encoder with key has sent an HLS playlist within its last few segments.
func (c *channel) sendsPlaylists(key encoderKey, now time.Time) bool {
	timeout := 3 * c.options.SegmentDuration
	for _, s := range c.sessions {
		timeout = max(timeout, 2*s.getTimeout())
	}
	isSending := !c.dash.playlistTimes[key].IsZero() && now.Sub(selectLatest(c.dash.playlistTimes[key], c.lastPause.endTime)) < timeout
	if isSending {
		c.reporter.reportOmissions(c.name, []string{"files of the type " + mpdExtension})
	}
	return isSending
}

func (c *channel) addMPD(file upload) error {
	key := mpdKey{encoderKey{file.id, file.sender}, file.path}
	if c.sendsPlaylists(key.encoderKey, file.arrivalTime) {
		return nil
	}
	if len(file.body) > maxPlaylistLength {
		return fmt.Errorf("MPD length must be at most %d bytes, got %d", maxPlaylistLength, len(file.body))
	}
	parsed, err := translate.ParseMPD(path.Base(file.path), bytes.TrimPrefix(file.body, byteOrderMark))
	if err != nil {
		return err
	}
	c.reporter.reportOmissions(c.name, parsed.Omissions)
	push := c.dash.pushes[key]
	if push == nil {
		if len(c.dash.pushes) >= maxMPDCount {
			c.removeMPD(slices.MinFunc(slices.Collect(maps.Values(c.dash.pushes)), func(a, b *dashPush) int { return a.updateTime.Compare(b.updateTime) }))
		}
		push = &dashPush{Key: key, channel: c}
		c.dash.pushes[key] = push
	}
	if !push.state.SetMPD(parsed) {
		return nil
	}
	if parsed.IsEnded() {
		push.endTime = file.arrivalTime
	}
	if push.updateTime = file.arrivalTime; parsed.HasOpenTemplate() && !bytes.Equal(push.Body, file.body) {
		push.Body = file.body
		c.writeFormatState(mpdFilePrefix, key, push)
	} else if !parsed.HasOpenTemplate() && push.Body != nil {
		push.Body = nil
		c.removeFormatState(mpdFilePrefix, key)
	}
	return nil
}

func (c *channel) removeMPD(push *dashPush) {
	if delete(c.dash.pushes, push.Key); push.Body != nil {
		c.removeFormatState(mpdFilePrefix, push.Key)
	}
}

// restoreMPDs reads those that the previous process has stored.
func (c *channel) restoreMPDs() error {
	c.dash = dashTable{map[mpdKey]*dashPush{}, map[encoderKey]time.Time{}}
	return readFormatStates(c, mpdFilePrefix, func(push *dashPush) {
		if parsed, err := translate.ParseMPD(path.Base(push.Key.Path), bytes.TrimPrefix(push.Body, byteOrderMark)); err == nil {
			push.channel, c.dash.pushes[push.Key] = c, push
			push.state.SetMPD(parsed)
			push.state.RestoreUploadPlaylists(push.Playlists)
		}
	})
}

// translateMPDs adds the playlists that new MPDs and segments stand for.
func (c *channel) translateMPDs(now time.Time) {
	for _, push := range slices.SortedFunc(maps.Values(c.dash.pushes), func(a, b *dashPush) int { return a.updateTime.Compare(b.updateTime) }) {
		switch {
		case c.sendsPlaylists(push.Key.encoderKey, now):
			c.removeMPD(push)
		case push.isAdopted, !push.decisionTime.IsZero() && !now.Before(push.decisionTime):
			if !push.isAdopted && push.updateTime.Sub(push.endTime) <= reorderWindow {
				push.endTime = now
			}
			push.isAdopted, push.decisionTime = true, time.Time{}
			push.addPlaylists(now)
		case push.decisionTime.IsZero() && push.state.HasSegments(push):
			push.decisionTime = now.Add(reorderWindow)
		}
	}
}

func (p *dashPush) addPlaylists(now time.Time) {
	c := p.channel
	for index, file := range c.unlisted {
		if p.mayHaveSent(file) {
			c.unlisted[index].path = p.state.GetListedPath(p, file.path)
		}
	}
	multivariant, files := p.state.TakePlaylists(p, now.Sub(p.endTime) <= reorderWindow)
	if p.Playlists = p.state.GetUploadPlaylists(); len(p.Playlists) > 0 && len(files) > 0 && p.Body != nil {
		c.writeFormatState(mpdFilePrefix, p.Key, p)
	}
	if multivariant != nil {
		files = slices.Insert(files, 0, translate.File{Path: url.PathEscape(path.Base(p.Key.Path)) + ".m3u8", Body: multivariant})
	}
	for _, file := range files {
		playlist := upload{path: p.ResolveURI(file.Path), id: p.Key.ID, sender: p.Key.Sender, body: file.Body, arrivalTime: now, isTranslated: true}
		if version, _ := parseVersion(c.name, playlist); len(version.segments) > 0 { // addPlaylist returns the error.
			for index := range c.unlisted {
				c.unlisted[index].isTranslated = c.unlisted[index].isTranslated || p.mayHaveSent(c.unlisted[index]) && c.unlisted[index].path == version.getNewest().path
			}
		}
		if err := c.addPlaylist(playlist); err != nil {
			c.reporter.reportError(c.name, fmt.Errorf("%s: %w", p.Key.Path, err))
		}
	}
}

// mayHaveSent is false for the file of an encoder that has an MPD of its own.
func (p *dashPush) mayHaveSent(file upload) bool {
	return file.id == p.Key.ID && (file.sender == p.Key.Sender || p.channel.dash.pushes[mpdKey{encoderKey{file.id, file.sender}, p.Key.Path}] == nil)
}

// ResolveURI implements translate.Uploads.
func (p *dashPush) ResolveURI(uri string) string {
	return localizePath(p.channel.name, p.Key.Path, resolvePath(p.Key.Path, uri))
}

// FindInitSection implements translate.Uploads.
func (p *dashPush) FindInitSection(uri string) []byte {
	return p.channel.findStoredInitSection(fileKey{p.Key.ID, p.ResolveURI(uri)})
}

// ListUnlisted implements translate.Uploads.
func (p *dashPush) ListUnlisted() (files []translate.File) {
	for _, file := range p.channel.unlisted {
		if !file.isTranslated && p.mayHaveSent(file) {
			files = append(files, translate.File{Path: file.path, Body: file.body})
		}
	}
	return files
}
