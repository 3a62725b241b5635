package steering

import (
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"hash/crc32"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/presentation/mpd"
	"github.com/bolero-sports/spillway/internal/protocol/dashformat"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

// VLC reloads an MPD at most once per vlcReloadInterval. Its cookies outlast a playback, so each is valid only for vlcCookieLifetime.
const vlcReloadInterval, vlcCookieLifetime = 5 * time.Second, 30 * time.Second

const locationCookiePrefix = "spillway-mpd-"

// serveDASHJoin places a viewer like one of HLS, and redirects it to its MPD.
func (s *server) serveDASHJoin(writer http.ResponseWriter, request *http.Request) {
	player := hlsformat.ClassifyPlayer(request.Header)
	if location := readLocationCookie(request, player); location != "" {
		redirectToMPD(writer, request, player, location)
		return
	}
	placed, _ := s.placeHLSViewer(writer, request, viewerhttp.GetRemoteAddress(request).Addr())
	if placed == nil {
		return
	}
	newest, err := s.findNewestEntry(request.Context(), request.PathValue("channel"))
	if err != nil {
		writeReplayError(writer, err)
		return
	}
	selection := s.selectMPD(placed, newest, player)
	if newest.IsEnd && placed.RewindDuration > 0 {
		selection.Start = min(selection.Start, s.findRewindStart(request.Context(), newest, placed.RewindDuration)+time.Millisecond)
	}
	if len(placed.Edges) > 0 {
		redirectToMPD(writer, request, player, dashformat.FormatBaseURL(placed.Edges[0].HTTPSHost, placed.Ticket)+selection.FormatName())
		return
	}
	if player == hlsformat.PlayerLibavformat && selection.Kind == dashformat.Replay {
		// It starts within a minute of the end of a dynamic MPD, and the CDN has no session. See redirectDASHFile.
		selection.End = time.Millisecond
	}
	redirectToMPD(writer, request, player, placed.CDNs[0].BaseURL+selection.FormatName())
}

// findRewindStart returns the earliest position of the stream that newest ends, within duration of its end. After a failed lookup, that is the start of newest.
func (s *server) findRewindStart(ctx context.Context, newest *media.Entry, duration time.Duration) time.Duration {
	entries, err := s.listReplayEntries(ctx, newest, min(duration, newest.GetEnd()))
	if err != nil || entries[len(entries)-1].Sequence != newest.Sequence {
		return newest.Start
	}
	return presentation.SelectRewindable(entries, duration).Entries[0].Start
}

// redirectToMPD gives a pinned player location also as a cookie. Such a player reloads the URL of its join, and would be placed again each time.
func redirectToMPD(writer http.ResponseWriter, request *http.Request, player hlsformat.Player, location string) {
	if player.IsPinned() {
		setLocationCookie(writer, formatCookieName(request), path.Dir(request.URL.EscapedPath()), location)
	}
	http.Redirect(writer, request, location, http.StatusFound)
}

func setLocationCookie(writer http.ResponseWriter, name, joinDirectory, location string) {
	value := fmt.Sprint(time.Now().Unix(), ".", base64.RawURLEncoding.EncodeToString([]byte(location)))
	http.SetCookie(writer, &http.Cookie{Name: name, Value: value, Path: joinDirectory})
}

// redirectDASHFile serves libavformat on a CDN. That MPD has no BaseURL, and the player resolves its names against the URL of the join.
// In a replay, each segment changes the player's cookie, so that its next reload gets the MPD around that segment.
func redirectDASHFile(writer http.ResponseWriter, request *http.Request) {
	for _, cookie := range request.Cookies() {
		if location := decodeLocation(cookie, hlsformat.ClassifyPlayer(request.Header)); location != "" && strings.HasPrefix(cookie.Name, locationCookiePrefix) {
			directory, name := path.Split(location)
			segment, isSegment := mpd.ParseSegmentName(request.PathValue("file"))
			if selection, err := dashformat.ParseName(name); err == nil && isSegment && selection.Kind == dashformat.Replay {
				selection.End = max(0, segment.GetTimestamp()) + time.Millisecond
				setLocationCookie(writer, cookie.Name, path.Dir(path.Dir(request.URL.EscapedPath())), directory+selection.FormatName())
			}
			http.Redirect(writer, request, directory+url.PathEscape(request.PathValue("rendition"))+"/"+url.PathEscape(request.PathValue("file")), http.StatusFound)
			return
		}
	}
	http.Error(writer, "no such file; a channel's MPD is "+dashformat.JoinFileName, http.StatusNotFound)
}

// readLocationCookie returns "" for a join. The location needs no check here, because it has a credential of its own.
func readLocationCookie(request *http.Request, player hlsformat.Player) string {
	cookie, err := request.Cookie(formatCookieName(request))
	if err != nil {
		return ""
	}
	return decodeLocation(cookie, player)
}

func decodeLocation(cookie *http.Cookie, player hlsformat.Player) string {
	timeText, encoded, _ := strings.Cut(cookie.Value, ".")
	seconds, _ := strconv.ParseInt(timeText, 10, 64) // 0 has expired.
	location, err := base64.RawURLEncoding.DecodeString(encoded)
	// libavformat keeps the cookie of its join, and only for that playback.
	if err != nil || !player.IsPinned() || player != hlsformat.PlayerLibavformat && time.Since(time.Unix(seconds, 0)) > vlcCookieLifetime {
		return ""
	}
	return string(location)
}

func formatCookieName(request *http.Request) string {
	return fmt.Sprintf("%s%08x", locationCookiePrefix, crc32.ChecksumIEEE([]byte(request.URL.RawQuery)))
}

// selectMPD returns the MPD with the interval and the renditions of placed.
func (s *server) selectMPD(placed *hlsformat.Multivariant, newest *media.Entry, player hlsformat.Player) (selection dashformat.Selection) {
	if placed.MaxBitrate > 0 {
		selection.RenditionCount = 1 + slices.IndexFunc(placed.Renditions[1:], func(rendition media.Rendition) bool { return rendition.Bitrate > placed.MaxBitrate })
	}
	now, age := time.Now(), time.Since(s.relay.GetDueTime(newest))
	// The edge has the entries that this node has missed, so the stream is not late there.
	missedDuration := time.Duration(0)
	if placed.ReplayOffset == 0 && s.isBehindEdges() {
		missedDuration = max(0, age-newest.TargetDuration)
	}
	// A player polls, and needs all of the lag limit to learn of each segment in time.
	position := newest.GetEnd() - media.MaxLiveLagSegments*newest.TargetDuration + min(max(age, 0), newest.TargetDuration)
	firstPosition := position
	if player == hlsformat.PlayerVLC { // It starts up to two segments before its delay.
		position, firstPosition = position-vlcReloadInterval, position-vlcReloadInterval-2*newest.TargetDuration
	}
	// A name has whole milliseconds, which must not reach into the previous entry.
	replayStart := placed.GetReplayStart() + time.Millisecond
	if newest.IsEnd && placed.ClipEnd == 0 { // An MPD needs a segment, which neither the end of a stream nor a gap before it is.
		for _, entry := range slices.Backward(placed.Recent) {
			if entry.Sequence < newest.Sequence && entry.IsEnd {
				break
			} else if presentation.HasPicture(entry) {
				replayStart = min(replayStart, entry.Start+time.Millisecond)
				break
			}
		}
	}
	switch hasEnded := newest.IsEnd || placed.Recent == nil; {
	case placed.ReplayOffset > 0 && (hasEnded || placed.ClipEnd > 0):
		selection.Kind, selection.Start, selection.End = dashformat.Clip, replayStart, max(cmp.Or(placed.ClipEnd, placed.LiveEnd), replayStart+time.Millisecond)
		return selection
	case placed.ReplayOffset > 0:
		selection.Kind, selection.Start, position = dashformat.Replay, replayStart, min(position, replayStart)
	case newest.IsEnd:
		stream := presentation.SelectLive(append(slices.DeleteFunc(slices.Clone(placed.Recent), func(entry *media.Entry) bool { return entry.Sequence >= newest.Sequence }), newest))
		selection.Kind, selection.Start, selection.End = dashformat.Clip, stream.Entries[0].Start+time.Millisecond, newest.GetEnd()+time.Millisecond
		return selection
	case player.IsPinned():
		// It plays one period. libavformat starts at the first segment, and would skip each one that leaves the live window meanwhile.
		selection.Kind, selection.Start = dashformat.Live, max(firstPosition+missedDuration, newest.TimeOrigin.Start)+time.Millisecond
	case placed.RewindDuration > 0:
		selection.Kind, selection.Start, selection.NextPeriod = dashformat.Rewind, placed.RewindDuration, newest.Discontinuity+1
	default:
		selection.Kind = dashformat.Live
	}
	selection.HasMovingClock = player == hlsformat.PlayerScript
	selection.SetClock(now.Add(-missedDuration), newest, age-missedDuration, position)
	return selection
}

// checkDASHFormat returns false after it has refused a DASH join that would start in media which DASH cannot carry.
// replayEntries is the result of listReplayEntries, or nil for a live viewer.
func checkDASHFormat(writer http.ResponseWriter, request *http.Request, playlist *hlsformat.Multivariant, newest *media.Entry, replayEntries []*media.Entry) bool {
	if request.Pattern != dashformat.JoinPattern {
		return true
	}
	entries := slices.Concat(playlist.Recent, []*media.Entry{newest})
	if slices.Reverse(entries); replayEntries != nil {
		entries = replayEntries[presentation.FindStart(replayEntries, playlist.LiveEnd-playlist.ReplayOffset):]
	}
	if err := mpd.CheckFormat(entries[max(0, slices.IndexFunc(entries, presentation.HasPicture))]); err != nil {
		http.Error(writer, err.Error(), http.StatusNotAcceptable)
		return false
	}
	return true
}
