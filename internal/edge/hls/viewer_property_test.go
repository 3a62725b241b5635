package hls

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// randomChannel has gaps, restarts, backlogs, ends and expiry. Its second edge gets the entries of each step one step late.
type randomChannel struct {
	t           *testing.T
	random      *rand.Rand
	encoder     *dashEncoder
	staleSource *feedtest.Source
	edges       [2]*testEdge
	// entries holds the entry with each sequence number from 1, of which staleSource has copiedCount.
	entries     []*media.Entry
	copiedCount int
	// sequences gives the entry of each saved segment of rendition 0, by its bytes after the initialization section, and pulled by its URI.
	sequences, pulled map[string]uint64
	isBacklog         map[uint64]bool
}

func (c *randomChannel) getNewest() *media.Entry { return c.entries[len(c.entries)-1] }

func (c *randomChannel) saveEntry() {
	entry := c.encoder.appendEntry()
	if c.entries = append(c.entries, entry); presentation.HasPicture(entry) {
		c.sequences[string(c.encoder.source.GetSegment(entry.Renditions[0].Digest)[entry.Renditions[0].InitLength:])] = entry.Sequence
	}
}

func (c *randomChannel) endStream() {
	end := *c.getNewest()
	end.Duration, end.IsEnd, end.SavedAt, end.Tracks = time.Millisecond, true, time.Time{}, nil
	end.Renditions = []media.Rendition{{Bitrate: testBitrates[0]}, {Bitrate: testBitrates[1]}, {Bitrate: testBitrates[2]}}
	c.entries = append(c.entries, c.encoder.source.Append(end, make([][]byte, end.CountSegments())...))
}

// updateStaleEdge copies the entries that staleSource lacks.
func (c *randomChannel) updateStaleEdge() {
	for _, entry := range c.entries[c.copiedCount:] {
		copied, segments := *entry, make([][]byte, entry.CountSegments())
		for index := range segments {
			segments[index] = c.encoder.source.GetSegment(entry.GetSegment(index).Digest)
		}
		copied.Renditions, copied.Tracks = slices.Clone(entry.Renditions), slices.Clone(entry.Tracks)
		c.staleSource.Append(copied, segments...)
	}
	c.copiedCount = len(c.entries)
}

func (c *randomChannel) advanceTimeline() {
	const retainedCount = 30
	c.updateStaleEdge()
	time.Sleep(feedtest.SegmentDuration)
	kind := c.random.IntN(16)
	if c.getNewest().IsEnd || kind == 0 {
		c.encoder.restartAt(time.Duration(len(c.entries)+1) * time.Hour)
	}
	c.saveEntry()
	switch kind {
	case 1:
		c.encoder.gapIndexes = []int{0, 1, 2}
		c.saveEntry()
		c.encoder.gapIndexes = nil
		c.saveEntry()
	case 2, 3:
		for range 3 + c.random.IntN(8) {
			c.isBacklog[c.getNewest().Sequence] = true
			c.saveEntry()
		}
	case 4:
		c.endStream()
	case 5:
		for _, source := range []*feedtest.Source{c.encoder.source, c.staleSource} {
			source.KeepsExpiredFiles.Store(true)
			source.ExpireBefore(testChannel, uint64(max(1, c.copiedCount-retainedCount)))
		}
	}
	synctest.Wait()
}

// conformingViewer reloads one playlist or MPD, and takes each segment of rendition 0 that it has not been listed before.
type conformingViewer struct {
	ticket, target string
	isDASH, isLive bool
	// It must get the media of its stream from firstSequence on, and none after lastSequence unless that is 0.
	firstSequence, lastSequence uint64
	edgeIndex                   int
	hasEnded                    bool
	// listed describes each segment, by its number in HLS and its URI in DASH.
	listed   map[string]string
	received []uint64
}

var skippedCountPattern = regexp.MustCompile(`SKIPPED-SEGMENTS=(\d+)`)

// listNewURIs fails the test if text changes or skips a segment.
func (v *conformingViewer) listNewURIs(t *testing.T, text string) (uris []string) {
	addSegment := func(key, description, uri string, isGap bool) {
		if previous, isListed := v.listed[key]; isListed && previous != description {
			t.Fatalf("%s: segment %s has changed from %s to %s", v.target, key, previous, description)
		} else if !isListed && !isGap {
			uris = append(uris, uri)
		}
		v.listed[key] = description
	}
	if v.isDASH {
		parsed := parseMPD(text)
		for _, segment := range parsed.listSegments("0") {
			addSegment(segment.uri, fmt.Sprint(segment.start, segment.initURI), segment.uri, false)
		}
		v.hasEnded = parsed.Duration != "" || periodDurationPattern.MatchString(text)
		return uris
	}
	playlist, skippedCount := parsePlaylist(text), 0
	if match := skippedCountPattern.FindStringSubmatch(text); match != nil {
		skippedCount = testutil.RequireValue(strconv.Atoi(match[1]))
	}
	for index := range skippedCount {
		if _, isListed := v.listed[strconv.Itoa(playlist.firstNumber+index)]; !isListed {
			t.Fatalf("%s: a delta update skips segment %d, which the player was never listed", v.target, playlist.firstNumber+index)
		}
	}
	for index, file := range playlist.files {
		addSegment(strconv.Itoa(playlist.firstNumber+skippedCount+index), fmt.Sprintf("%+v", file), "0/"+file.uri, file.isGap)
	}
	v.hasEnded = playlist.hasEnded
	return uris
}

var periodDurationPattern = regexp.MustCompile(`<Period [^>]* duration=`)

func (v *conformingViewer) reloadManifest(c *randomChannel) {
	target := v.target
	if !v.isDASH && !v.isLive && len(v.listed) > 0 {
		target += "&_HLS_skip=YES"
	}
	response := c.edges[v.edgeIndex].sendRequest(v.ticket, target, "Accept-Encoding", "")
	if response.Code == http.StatusServiceUnavailable && v.edgeIndex == 1 {
		v.edgeIndex = 0
		response = c.edges[0].sendRequest(v.ticket, target, "Accept-Encoding", "")
	}
	if response.Code != http.StatusOK {
		c.t.Fatalf("%s: edge %d has answered with status %d: %s", target, v.edgeIndex, response.Code, response.Body)
	}
	for _, uri := range v.listNewURIs(c.t, response.Body.String()) {
		v.received = append(v.received, c.loadSegment(c.edges[v.edgeIndex], uri))
	}
}

// loadSegment returns the sequence number of the saved segment whose bytes uri has. It pulls each URI once, as the CDN would.
func (c *randomChannel) loadSegment(edge *testEdge, uri string) uint64 {
	if c.pulled[uri] == 0 {
		response := edge.sendPull(testChannel + "/" + uri)
		if c.pulled[uri] = c.sequences[response.Body.String()]; c.pulled[uri] == 0 {
			c.t.Fatalf("%s has status %d and the body %.60q, expected a saved segment", uri, response.Code, response.Body)
		}
	}
	return c.pulled[uri]
}

// checkReceived requires each saved segment of the viewer's interval once, and in order. A live viewer may skip a backlog.
func (v *conformingViewer) checkReceived(c *randomChannel) {
	var expected []uint64
	actual := v.received[max(0, slices.Index(v.received, v.firstSequence)):] // A player passes what precedes its start.
	for _, entry := range c.entries[v.firstSequence-1:] {
		if entry.IsEnd || v.lastSequence != 0 && entry.Sequence > v.lastSequence {
			break
		}
		if presentation.HasPicture(entry) && (!v.isLive || !c.isBacklog[entry.Sequence] || slices.Contains(actual, entry.Sequence)) {
			expected = append(expected, entry.Sequence)
		}
	}
	if !slices.Equal(actual, expected) || !v.hasEnded {
		c.t.Errorf("%s: got the segments %v and an end: %t, expected %v and an end", v.target, v.received, v.hasEnded, expected)
	}
}

// joinViewers returns a live viewer, one with dvr, and those of a replay and of a clip, each in HLS and in DASH.
func (c *randomChannel) joinViewers() (viewers []*conformingViewer) {
	newest := c.getNewest()
	stream := presentation.SelectStream(c.entries[max(0, len(c.entries)-20):], min(len(c.entries), 20)-1).Entries
	stream = slices.DeleteFunc(slices.Clone(stream), func(entry *media.Entry) bool { return !presentation.HasPicture(entry) })
	firstIndex := c.random.IntN(len(stream))
	first, last := stream[firstIndex], stream[firstIndex+c.random.IntN(len(stream)-firstIndex)]
	replayTarget := fmt.Sprintf("0/replay.m3u8?replay=%v&live_end=%v", newest.GetEnd()-first.Start, newest.GetEnd())
	startMillis := first.Start.Milliseconds() + 1
	for _, pair := range []struct {
		targets     [2]string
		first, last uint64
	}{
		{[2]string{"0/live.m3u8", "live_0_0_0_0_0.mpd"}, newest.Sequence, 0},
		{[2]string{fmt.Sprintf("0/dvr-5-%d.m3u8?", newest.Discontinuity+1), fmt.Sprintf("rewind_0_0_300000_%d_0.mpd", newest.Discontinuity+1)}, stream[0].Sequence, 0},
		{[2]string{replayTarget, fmt.Sprintf("replay_0_0_%d_0_0.mpd", startMillis)}, first.Sequence, 0},
		{[2]string{fmt.Sprint(replayTarget, "&clip_end=", last.GetEnd()), fmt.Sprintf("clip_0_0_%d_%d_0.mpd", startMillis, last.GetEnd().Milliseconds())}, first.Sequence, last.Sequence},
	} {
		for index, target := range pair.targets {
			viewers = append(viewers, &conformingViewer{
				ticket: c.edges[0].issueTicket(), target: target, isDASH: index == 1, isLive: len(viewers) < 2,
				firstSequence: pair.first, lastSequence: pair.last, listed: map[string]string{},
			})
		}
	}
	return viewers
}

func TestRandomTimelinesGiveEachViewerItsMediaInBothFormats(t *testing.T) {
	for seed := range *timelineCount {
		synctest.Test(t, func(t *testing.T) {
			t.Log("seed", seed)
			c := &randomChannel{
				t: t, random: rand.New(rand.NewPCG(seed, 0)), encoder: newDASHEncoder(0), staleSource: feedtest.NewSource(),
				sequences: map[string]uint64{}, pulled: map[string]uint64{}, isBacklog: map[uint64]bool{},
			}
			c.saveEntry()
			c.updateStaleEdge()
			c.edges = [2]*testEdge{startEdgeWithCDN(t, c.encoder.source), startEdgeWithID(t, c.staleSource, ampleCapacity, backupID)}
			c.edges[1].cdn = c.edges[0].cdn // Pulls load the segments without a viewer's rate limit.
			c.edges[1].getText(c.edges[0].issueTicket(), "0/live.m3u8")
			var viewers []*conformingViewer
			// A viewer that is not live can miss the end of its stream, and can move to an edge that is behind.
			reloadAll := func(missesEnd bool) {
				for _, viewer := range viewers {
					if !viewer.hasEnded && (viewer.isLive || !missesEnd) {
						viewer.reloadManifest(c)
					}
				}
			}
			for step := range 40 {
				if c.advanceTimeline(); step%8 == 2 && !c.getNewest().IsEnd {
					viewers = append(viewers, c.joinViewers()...)
				}
				reloadAll(c.getNewest().IsEnd && c.random.IntN(2) == 0)
				for _, viewer := range viewers {
					if c.random.IntN(6) == 0 && !viewer.isLive {
						viewer.edgeIndex = 1 - viewer.edgeIndex
					}
				}
			}
			if !c.getNewest().IsEnd {
				c.endStream()
			}
			c.updateStaleEdge()
			synctest.Wait()
			reloadAll(false)
			for _, viewer := range viewers {
				viewer.checkReceived(c)
			}
		})
	}
}
