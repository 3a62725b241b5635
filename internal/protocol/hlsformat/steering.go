package hlsformat

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/presentation/hlsplaylist"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// Route is the state of one viewer's Content Steering. It travels in the URL of the
// steering manifest, so any edge can continue where another has stopped.
type Route struct {
	Ticket       string
	ReplayOffset time.Duration
	// LiveEnd is the media time from which ReplayOffset counts back. The replay ends with the stream that reaches it. 0 stands for the present live point.
	LiveEnd time.Duration
	// ClipEnd, unless 0, is the media time at which the replay ends.
	ClipEnd time.Duration
	// RewindDuration, unless 0, is how far a live viewer can seek back. It is a result of RoundRewindDuration, and excludes ReplayOffset.
	RewindDuration time.Duration
	// NextPeriod, unless 0, is one above the discontinuity number at such a viewer's join. Its playlists end with that
	// stream for good, because a player that is behind loads them again at each change of rendition or edge.
	NextPeriod uint32
	IsBlocking bool
	// Primary is zero until a manifest has named it. HTTPSHost is needed only for an edge that the ticket does not list.
	Primary wire.Candidate
	// Pathway is the one that the player reports in its request.
	Pathway string
	// HasOneRetry is set for Shaka Player, which tries each request on the first two pathways and then fails.
	// Its first request for a manifest is the only one of any player without a Pathway.
	HasOneRetry bool
	// Estimate is the bandwidth estimate that the player reports in its request. FirstEstimate is that of a script
	// player's first request on StartPathwayID. They are equal until the player has appended a segment.
	Estimate, FirstEstimate string
	// HasLongPath is set on StartPathwayID if the player's round trip to steering is that of a radio link.
	HasLongPath bool
	// IsDASH is set for a player of an MPD.
	IsDASH bool
	// IgnoresClones is set once the player has taken a listed pathway although its manifest preferred a clone.
	IgnoresClones bool
	// TrackDirectories are those of the viewer's multivariant playlist, which a restarted encoder does not change.
	TrackDirectories []string
	// BackupHost is set only for the first manifest from a reserve, whose configuration may lack the other edges.
	BackupHost string
	// Secret is the ticket's, which the viewer does not know. It authenticates Primary in the URL.
	Secret [auth.SecretSize]byte
}

// ParseRoute reads all but Primary from the query of a steering manifest's or a media playlist's URL.
func ParseRoute(ticket string, query url.Values) (route Route, err error) {
	route.Ticket, route.IsBlocking, route.BackupHost = ticket, query.Get("reload") == "blocking", query.Get("backup")
	route.Pathway = strings.Trim(query.Get("_HLS_pathway"), `"`)
	if route.IsDASH = query.Has(dashParameter); route.IsDASH {
		route.Pathway = parseDASHPathway(query)
	}
	route.IgnoresClones = query.Has("clones")
	route.Estimate, route.FirstEstimate, route.HasLongPath = query.Get("_HLS_throughput"), query.Get("estimate"), query.Get("path") == "long"
	route.HasOneRetry = route.Pathway == "" || query.Has("retries")
	for _, directory := range query["track"] {
		if _, isKeyframes := presentation.ParseKeyframeTrack(directory); (isKeyframes || trackDirectoryPattern.MatchString(directory)) && len(route.TrackDirectories) < media.MaxTrackCount+media.MaxRenditionCount {
			route.TrackDirectories = append(route.TrackDirectories, directory)
		}
	}
	readDuration := func(name string) time.Duration {
		duration, parseErr := time.ParseDuration(cmp.Or(query.Get(name), "0"))
		if parseErr != nil || duration < 0 {
			err = fmt.Errorf("%s must be a duration such as 10m, got %q", name, query.Get(name))
		}
		return duration
	}
	if query.Get("replay") == "" {
		nextPeriod, _ := strconv.ParseUint(query.Get(nextPeriodParameter), 10, 32) // 0 if it is absent
		route.RewindDuration, route.NextPeriod = RoundRewindDuration(readDuration(RewindParameter)), uint32(nextPeriod)
	} else {
		route.ReplayOffset, route.LiveEnd, route.ClipEnd = readDuration("replay"), readDuration("live_end"), readDuration("clip_end")
	}
	return route, err
}

// ReadPrimary sets r.Primary from the query of a steering manifest's URL, and returns false if no edge has put it there.
// A viewer could otherwise make the backup poll any number of edges.
func (r *Route) ReadPrimary(query url.Values) bool {
	if !query.Has("edge") {
		return true
	}
	id, err := ParsePathwayID(query.Get("edge"))
	r.Primary = wire.Candidate{ID: id, HTTPSHost: query.Get("host")}
	return err == nil && hmac.Equal([]byte(query.Get("tag")), []byte(r.computeTag()))
}

func (r *Route) computeTag() string {
	return computeURLTag(r.Secret, "spillway hls route"+FormatPathwayID(r.Primary.ID)+r.Primary.HTTPSHost)
}

// computeURLTag authenticates message with the secret of a ticket.
func computeURLTag(secret [auth.SecretSize]byte, message string) string {
	mac := hmac.New(sha256.New, secret[:])
	mac.Write([]byte(message))
	return base64.RawURLEncoding.EncodeToString(mac.Sum(nil)[:ticketTagSize])
}

// formatPlaylistPath moves the language of a track's directory to the query, so that its files have one URL for all viewers.
func (r *Route) formatPlaylistPath(directory string) string {
	directory, language, _ := strings.Cut(directory, ".")
	path := PathPrefix + r.Ticket + "/" + directory + "/"
	switch {
	case r.ReplayOffset > 0:
		path += string(ReplayPlaylist) + "?" + r.buildReplayQuery().Encode()
	case r.RewindDuration > 0:
		path += formatRewindName(r.RewindDuration, r.NextPeriod)
	default:
		path += string(LivePlaylist)
	}
	if r.IsBlocking && r.ReplayOffset == 0 {
		path += "?reload=blocking"
	}
	if language == "" {
		return path
	}
	return hlsplaylist.AppendQuery(path, languageParameter+"="+language)
}

// FormatVariantURL returns the URL of a rendition's media playlist on the edge at hostPort.
func (r *Route) FormatVariantURL(hostPort string, renditionIndex int) string {
	return r.formatPlaylistURL(hostPort, strconv.Itoa(renditionIndex))
}

func (r *Route) formatPlaylistURL(hostPort, directory string) string {
	return "https://" + hostPort + r.formatPlaylistPath(directory)
}

// buildPlaybackQuery returns the parameters from which ParseRoute reads what the viewer plays, and IsBlocking.
func (r *Route) buildPlaybackQuery() url.Values {
	query := r.buildReplayQuery()
	if r.IsBlocking {
		query.Set("reload", "blocking")
	}
	if r.RewindDuration > 0 {
		query.Set(RewindParameter, r.RewindDuration.String())
	}
	if r.NextPeriod > 0 {
		query.Set(nextPeriodParameter, strconv.FormatUint(uint64(r.NextPeriod), 10))
	}
	return query
}

func (r *Route) buildReplayQuery() url.Values {
	query := url.Values{}
	if r.ReplayOffset > 0 {
		if query.Set("replay", r.ReplayOffset.String()); r.LiveEnd > 0 {
			query.Set("live_end", r.LiveEnd.String())
		}
		if r.ClipEnd > 0 {
			query.Set("clip_end", r.ClipEnd.String())
		}
	}
	return query
}

func (r *Route) formatManifestURL(hostPort, fileName string) string {
	query := r.buildPlaybackQuery()
	if r.Primary.ID != 0 {
		query.Set("edge", FormatPathwayID(r.Primary.ID))
		query.Set("tag", r.computeTag())
	} else if r.BackupHost != "" {
		query.Set("backup", r.BackupHost)
	}
	if r.HasOneRetry {
		query.Set("retries", "1")
	}
	if r.AwaitsFirstSegment() {
		query.Set("estimate", r.FirstEstimate)
	}
	if r.HasLongPath && r.Pathway == StartPathwayID {
		query.Set("path", "long")
	}
	if r.IsDASH {
		query.Set(dashParameter, "1")
	}
	if r.IgnoresClones {
		query.Set("clones", "0")
	}
	query["track"] = r.TrackDirectories
	if r.Primary.HTTPSHost != "" {
		query.Set("host", r.Primary.HTTPSHost)
	}
	if query.Encode() == "" {
		return formatURL(hostPort, r.Ticket, fileName)
	}
	return formatURL(hostPort, r.Ticket, fileName) + "?" + query.Encode()
}

// Manifest is a Content Steering manifest.
type Manifest struct {
	Version    int            `json:"VERSION"`
	TTLSeconds int            `json:"TTL"`
	ReloadURI  string         `json:"RELOAD-URI"`
	Priority   []string       `json:"PATHWAY-PRIORITY"`
	Clones     []PathwayClone `json:"PATHWAY-CLONES,omitempty"`
}

// WriteResponse sends the manifest.
func (m *Manifest) WriteResponse(writer http.ResponseWriter) {
	writer.Header().Set("Content-Type", "application/vnd.apple.steering-list")
	_ = json.NewEncoder(writer).Encode(m) // an error means that the viewer has disconnected
}

// PathwayClone adds an edge that the multivariant playlist does not list.
type PathwayClone struct {
	BaseID      string `json:"BASE-ID"`
	ID          string `json:"ID"`
	Replacement struct {
		// Host is for players that read nothing else. It cannot change the port, which VariantURIs can.
		Host string `json:"HOST"`
		// Parameters is always empty. video.js fails if it is absent.
		Parameters  struct{}          `json:"PARAMS"`
		VariantURIs map[string]string `json:"PER-VARIANT-URIS,omitzero"`
		TrackURIs   map[string]string `json:"PER-RENDITION-URIS,omitempty"`
	} `json:"URI-REPLACEMENT"`
}

// BuildManifest ranks the pathways of edges, without repetitions, and sends the player to serverHost for the next manifest.
// listed holds the edges of the player's multivariant playlist, and is not empty.
func (r *Route) BuildManifest(edges []wire.Candidate, serverHost string, listed []wire.EdgeID, renditionCount int, tracks []media.Track, ttl time.Duration) *Manifest {
	manifest := &Manifest{Version: 1, TTLSeconds: int(ttl / time.Second), ReloadURI: r.formatManifestURL(serverHost, SteeringFileName)}
	for _, edge := range edges {
		pathwayID := FormatPathwayID(edge.ID)
		if slices.Contains(manifest.Priority, pathwayID) {
			continue
		}
		manifest.Priority = append(manifest.Priority, pathwayID)
		if slices.Contains(listed, edge.ID) {
			continue
		}
		manifest.Clones = append(manifest.Clones, r.BuildClone(edge, listed, renditionCount, tracks))
	}
	return manifest
}

// BuildClone returns the pathway of edge, as a clone of a listed one that the player is not using.
// In hls.js a clone shares the subtitles' element with its base, which removes it at the change.
// tracks are those of the newest entry, and count only if r.TrackDirectories is empty.
func (r *Route) BuildClone(edge wire.Candidate, listed []wire.EdgeID, renditionCount int, tracks []media.Track) PathwayClone {
	clone := PathwayClone{BaseID: FormatPathwayID(listed[len(listed)-1]), ID: FormatPathwayID(edge.ID)}
	if clone.BaseID == r.Pathway {
		clone.BaseID = FormatPathwayID(listed[0])
	}
	if r.IsDASH {
		// A clone of DASH can change only the host. dash.js takes a port there, and drops that of the base.
		clone.Replacement.Host = strings.TrimSuffix(edge.HTTPSHost, ":443")
		return clone
	}
	clone.Replacement.Host, clone.Replacement.VariantURIs = (&url.URL{Host: edge.HTTPSHost}).Hostname(), map[string]string{}
	for index := range renditionCount {
		clone.Replacement.VariantURIs[strconv.Itoa(index)] = r.FormatVariantURL(edge.HTTPSHost, index)
	}
	directories := r.TrackDirectories
	for _, track := range tracks {
		if r.TrackDirectories == nil && !track.IsEmbedded {
			directories = append(directories, presentation.FormatTrackID(&track))
		}
	}
	clone.Replacement.TrackURIs = map[string]string{}
	for _, directory := range directories {
		trackID, _, _ := strings.Cut(directory, ".")
		uris := clone.Replacement.TrackURIs
		if (presentation.Track{TrackID: trackID}).IsKeyframes() {
			uris = clone.Replacement.VariantURIs
		}
		uris[trackID] = r.formatPlaylistURL(edge.HTTPSHost, directory)
	}
	return clone
}

// MovePath is the versioned path on a steering node to which an edge POSTs a MoveRequest as JSON.
// The reply is a JSON array of wire.Candidate, which is empty if the viewer should stay or no edge has room.
const MovePath = "/v1/hls-moves"

// MoveRequest asks steering for the next edges of an HLS viewer, which cannot ask by itself.
type MoveRequest struct {
	Ticket         string          `json:"ticket"`
	Reason         wire.JoinReason `json:"reason"`
	CurrentEdge    wire.EdgeID     `json:"current_edge"`
	CurrentBitrate int64           `json:"current_bitrate,omitempty"`
	IsReplay       bool            `json:"replay,omitempty"`
	// Address is the viewer's current one, which can differ from that of its ticket.
	Address netip.Addr `json:"address,omitzero"`
}
