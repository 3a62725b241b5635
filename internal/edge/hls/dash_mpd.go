package hls

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/remux"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/presentation/mpd"
	"github.com/bolero-sports/spillway/internal/protocol/dashformat"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/overflow"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

// libavformatLeadCount entries of a replay are listed from the playhead of libavformat on. It starts a minute before the end of an MPD.
const libavformatLeadCount = 6

// minEndLead is how long before the end of an MPD a segment must start for every player to request it.
const minEndLead = 100 * time.Millisecond

// maxInitDescriptionCount bounds an initDescriptionTable.
const maxInitDescriptionCount = 4096

var (
	mpdFooter = viewerhttp.NewText([]byte(dashformat.Footer))
	// mpdPlaylistKinds gives the playlist whose priority and grant each kind of MPD has.
	mpdPlaylistKinds = map[dashformat.Kind]hlsformat.PlaylistKind{
		dashformat.Live: hlsformat.LivePlaylist, dashformat.Rewind: hlsformat.RewindPlaylist, dashformat.Replay: hlsformat.ReplayPlaylist, dashformat.Clip: hlsformat.ReplayPlaylist,
	}
)

// dashFile is what the path of a DASH request says beyond its hlsformat.File. It is zero for HLS.
type dashFile struct {
	// selection is nil unless the file is an MPD.
	selection *dashformat.Selection
	// name is zero unless it is a segment.
	name         mpd.SegmentName
	isWebVTTInit bool
	// repeatsInit and duration are set by resolveDASHSegment.
	repeatsInit bool
	duration    time.Duration
}

// parseRequestFile reads the last elements of the path of request.
func parseRequestFile(request *http.Request) (file hlsformat.File, dash dashFile, isValid bool) {
	directory, name := request.PathValue("rendition"), request.PathValue("file")
	if directory == "" {
		var err error
		if dash.selection, err = dashformat.ParseName(name); err == nil {
			file.Playlist = mpdPlaylistKinds[dash.selection.Kind]
		}
		return file, dash, err == nil
	}
	if segmentName, isSegment := mpd.ParseSegmentName(name); isSegment {
		dash.name, name = segmentName, "0"
	} else if dash.isWebVTTInit = name == mpd.WebVTTInitName; dash.isWebVTTInit {
		name = hlsformat.FormatInitName(0)
	}
	file, isValid = hlsformat.ParseFile(directory, name)
	return file, dash, isValid
}

// serveTime needs a ticket, but no session.
func (h *Handler) serveTime(writer http.ResponseWriter, request *http.Request) error {
	_, err := h.openRequestTicket(request)
	if err == nil {
		dashformat.WriteTime(writer, time.Now())
	}
	return err
}

// mpdText is the part of an MPD that its viewers share.
type mpdText struct {
	periods viewerhttp.TextPart
	summary mpd.Summary
}

// serveMPD answers a viewer or the CDN.
func (h *Handler) serveMPD(ctx context.Context, r *mediaRequest) error {
	if r.session != nil && r.player == hlsformat.PlayerLibavformat {
		h.waitForUnrequestedEntry(ctx, r)
	}
	listed, version, err := h.selectMPDEntries(ctx, r)
	if err != nil {
		return err
	}
	text, err := h.store.mpds.GetValue(r.getNewestEntry(), version, func() (mpdText, error) { return h.renderMPD(ctx, r, listed, version.RewindDuration) })
	if err != nil {
		return err
	}
	header, envelope := r.writer.Header(), h.getEnvelope(r)
	header["Content-Type"], header["Cache-Control"] = []string{dashformat.ContentType}, []string{"max-age=1"}
	encoder := viewerhttp.NewTextEncoder(header, r.Request)
	now, clockLag := time.Now(), time.Duration(0)
	// DASH forbids a change of the clock, which other players may not follow.
	if newest := r.getNewestEntry(); r.session != nil && r.player == hlsformat.PlayerScript || r.session == nil && r.dash.selection.HasMovingClock {
		clockLag = r.dash.selection.MeasureClockLag(now, newest, now.Sub(h.getSavedTime(r, newest)))
	}
	if text.summary.HasEnded { // A clock that a backlog has advanced must not return to before the playhead.
		clockLag = min(clockLag, 0)
	}
	prefix := envelope.FormatPrefix(*r.dash.selection, &text.summary, r.findProgress(listed, &text.summary), now, clockLag)
	body := slices.Concat(encoder.EncodeLiteral(prefix), encoder.EncodePart(text.periods), encoder.EncodeEnd(envelope.FormatSuffix(), mpdFooter))
	if r.session != nil {
		h.detectFailover(r)
		r.session.recordMPD(&hlsformat.MediaPlaylist{Presentation: listed, Kind: hlsformat.ReplayPlaylist}, r.player, len(body))
	}
	h.sendBody(&responseWriter{ResponseWriter: r.writer, handler: h, request: r, hasPriority: r.file.Playlist != hlsformat.ReplayPlaylist}, body)
	return nil
}

// findProgress compares the requests of a browser with the last entry of listed that has video.
func (r *mediaRequest) findProgress(listed presentation.Presentation, summary *mpd.Summary) dashformat.Progress {
	if !summary.HasEnded || r.session == nil || r.player.IsPinned() {
		return dashformat.ProgressUnknown
	}
	for _, entry := range slices.Backward(listed.Entries) {
		if entry.Start+minEndLead < summary.End && len(entry.Renditions) > 0 && !slices.ContainsFunc(entry.Renditions, func(rendition media.Rendition) bool { return rendition.Length == 0 }) {
			if r.session.getRequestedSequence() < entry.Sequence {
				return dashformat.ProgressBehind
			}
			break
		}
	}
	return dashformat.ProgressComplete
}

// waitForUnrequestedEntry blocks a reload until it lists a segment that the player lacks. libavformat would request the next one by its expected name.
func (h *Handler) waitForUnrequestedEntry(ctx context.Context, r *mediaRequest) {
	if newest := r.getNewestEntry(); !newest.IsEnd && r.session.getRequestedSequence() == newest.Sequence && !r.delaysAudio(newest) {
		_ = h.waitForNextEntry(ctx, r) // After a timeout, the MPD is sent without that entry.
	}
}

// waitForNextEntry updates r.recent.
func (h *Handler) waitForNextEntry(ctx context.Context, r *mediaRequest) error {
	entry, err := h.getEntry(ctx, r, r.getNewestEntry().Sequence+1)
	if err != nil {
		return err
	}
	recent, err := h.store.listRecent(entry.Channel)
	if err == nil {
		r.recent = recent
	}
	return err
}

// selectMPDEntries returns what the MPD of r lists, and the version of its text. With version.RewindDuration, they are those of the live window, which renderMPD extends.
func (h *Handler) selectMPDEntries(ctx context.Context, r *mediaRequest) (listed presentation.Presentation, version hlsformat.PlaylistVersion, err error) {
	selection := r.dash.selection
	version = hlsformat.PlaylistVersion{Kind: hlsformat.PlaylistKind(selection.Kind), Track: presentation.Track{RenditionIndex: selection.RenditionCount}}
	switch selection.Kind {
	case dashformat.Rewind:
		switch ended, err := h.listEarlierStream(ctx, r, selection.NextPeriod); {
		case err != nil:
			return listed, version, err
		case ended != nil:
			listed = presentation.SelectRewindable(ended, selection.Start.Truncate(time.Minute))
			listed.MarkEnded()
		default:
			listed, version.RewindDuration = h.buildLivePlaylist(ctx, r).Presentation, selection.Start.Truncate(time.Minute)
		}
	case dashformat.Live:
		if listed = h.buildLivePlaylist(ctx, r).Presentation; selection.Start > 0 {
			listed = presentation.SelectStream(r.recent, len(r.recent)-1)
			listed.ClipStart(selection.Start)
		}
	case dashformat.Clip:
		history, err := h.store.listHistory(ctx, r.getNewestEntry().Channel)
		if err != nil {
			return listed, version, err
		}
		if listed = presentation.SelectClip(history, selection.Start, selection.End); history[0].Start >= selection.End {
			return listed, version, media.ErrExpired
		}
		if history[len(history)-1].GetEnd()+time.Millisecond < selection.End { // Steering rounds a position up.
			return listed, version, errStreamLate // Steering is ahead of this edge.
		}
		if err := h.chargeClip(r, &listed); err != nil {
			return listed, version, err
		}
	case dashformat.Replay:
		history, err := h.listReplayHistory(ctx, r, func(end *media.Entry) bool { return end.GetEnd() > selection.Start })
		if err != nil {
			return listed, version, err
		}
		if selection.Start > r.getNewestEntry().GetEnd() && h.store.mayLackEntries() {
			return listed, version, feed.ErrUnavailable
		}
		listed = presentation.SelectStream(history, presentation.FindStart(history, selection.Start))
		if position, isKnown := r.findLibavformatPosition(&listed); isKnown {
			// Its audio can be an entry behind its video.
			position = max(position, selection.Start)
			listed.ClipStart(max(selection.Start, position-libavformatLeadCount*listed.Entries[0].TargetDuration))
			listed.ClipEnd(position, libavformatLeadCount)
		} else if r.player.IsPinned() {
			listed.ClipStart(selection.Start) // VLC starts in the first period.
		}
	}
	version.Version = listed.ComputeVersion()
	return listed, version, nil
}

// findLibavformatPosition returns the media time in stream of the last segment that the player of r's replay has requested, or 0 before the first.
// It returns false unless that player is libavformat.
func (r *mediaRequest) findLibavformatPosition(stream *presentation.Presentation) (position time.Duration, isKnown bool) {
	if selection := r.dash.selection; selection.End > 0 {
		// The player stays in one period.
		origin := stream.Entries[presentation.FindStart(stream.Entries, selection.Start)].TimeOrigin
		return origin.Start + selection.End - origin.Timestamp, true
	}
	if r.session == nil || r.player != hlsformat.PlayerLibavformat {
		return 0, false
	}
	if requested := feed.ClipEntries(stream.Entries, r.session.getRequestedSequence(), 1); len(requested) > 0 {
		position = requested[0].Start
	}
	return position, true
}

func (h *Handler) renderMPD(ctx context.Context, r *mediaRequest, listed presentation.Presentation, rewindDuration time.Duration) (mpdText, error) {
	selection := r.dash.selection
	if rewindDuration > 0 {
		history, err := h.store.listLiveHistory(ctx, r.recent)
		if err != nil {
			return mpdText{}, err
		}
		listed = presentation.SelectRewindable(history, rewindDuration)
	}
	if selection.Kind == dashformat.Live || selection.Kind == dashformat.Rewind {
		h.scanLiveEvents(ctx, r)
	}
	h.store.renders.Inc()
	source := mpd.Source{
		Presentation: listed, IsStatic: selection.Kind == dashformat.Clip, RenditionCount: selection.RenditionCount,
		DateRangeEntries:   h.options.Timeline.GetWindow().ListDateRangeEntries(r.getNewestEntry().Channel),
		InbandEventStreams: h.store.eventStreams.listStreams(r.getNewestEntry().Channel),
		DescribeInit: func(segment *presentation.Segment) (remux.InitDescription, error) {
			return h.describeInit(ctx, r, segment)
		},
	}
	periods, summary, err := source.Render()
	if errors.Is(err, mpd.ErrEmpty) {
		for _, entry := range listed.Entries {
			if formatErr := mpd.CheckFormat(entry); formatErr != nil {
				return mpdText{}, &statusError{http.StatusNotAcceptable, "dash_format", formatErr.Error()}
			}
		}
		err = errStreamLate
	}
	return mpdText{viewerhttp.NewTextPart(periods), summary}, err
}

// initKey identifies an initialization section.
type initKey struct {
	channel      string
	origin       media.TimeOrigin
	storageIndex int
	segmentCount int
}

// initDescriptionTable keeps an MPD from fetching a segment of each track with each entry.
type initDescriptionTable struct {
	mutex        sync.Mutex
	descriptions map[initKey]remux.InitDescription
}

func (h *Handler) describeInit(ctx context.Context, r *mediaRequest, segment *presentation.Segment) (remux.InitDescription, error) {
	table, key := &h.store.initDescriptions, initKey{segment.Entry.Channel, segment.Entry.TimeOrigin, segment.StorageIndex, segment.Entry.CountSegments()}
	table.mutex.Lock()
	description, isKnown := table.descriptions[key]
	table.mutex.Unlock()
	if isKnown {
		return description, nil
	}
	priority := feed.Live
	if segment.Entry.Sequence < r.recent[0].Sequence {
		priority = feed.Replay
	}
	data, err := h.options.Timeline.GetSegment(ctx, segment.Entry, segment.StorageIndex, priority)
	if err != nil {
		return description, err
	}
	description = remux.DescribeInitSection(data[:segment.Format.InitLength])
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.descriptions == nil || len(table.descriptions) >= maxInitDescriptionCount {
		table.descriptions = map[initKey]remux.InitDescription{}
	}
	table.descriptions[key] = description
	return description, nil
}

// sessionEnvelope is the result of getEnvelope for the MPD at host and path.
type sessionEnvelope struct {
	host, path string
	isLeaving  bool
	dashformat.Envelope
}

// getEnvelope lists this edge, and for a player that can fail over also the ticket's other edges and the CDNs.
func (h *Handler) getEnvelope(r *mediaRequest) *dashformat.Envelope {
	if r.session == nil {
		return dashformat.NewPulledEnvelope(h.options.Edge.ListCDNs().FindPuller(r.Header), time.Now())
	}
	isLeaving := h.options.Edge.ShouldViewersMove()
	if known := r.session.envelope.Load(); known != nil && known.host == r.Host && known.path == r.URL.Path && known.isLeaving == isLeaving {
		return &known.Envelope
	}
	ticketText, steeringURL := r.PathValue("ticket"), ""
	pathways := []dashformat.Pathway{{ID: hlsformat.FormatPathwayID(h.options.ID), BaseURL: dashformat.FormatBaseURL(r.Host, ticketText)}}
	if ticket, err := h.openTicket(ticketText); err == nil && !r.player.IsPinned() {
		for _, id := range ticket.Candidates {
			if host := h.options.Edge.GetViewerAddress(id); host != "" && id != h.options.ID && h.mayUseEdge(r.Request, id) {
				pathways = append(pathways, dashformat.Pathway{ID: hlsformat.FormatPathwayID(id), BaseURL: dashformat.FormatBaseURL(host, ticketText)})
			}
		}
		directory := overflow.FormatDirectory(ticket.Channel, h.options.Timeline.GetStatus().TimelineID)
		for _, cdn := range h.options.Edge.ListCDNs().RankCDNs(ticket.Session) {
			pathways = append(pathways, dashformat.Pathway{ID: cdn.GetPathwayID(), BaseURL: cdn.SignBaseURL(directory, ticket.GetSessionEndTime())})
		}
		steeringURL = hlsformat.FormatDASHManifestURL(r.Host, ticketText, h.options.Edge.GetViewerAddress(ticket.Candidates[len(ticket.Candidates)-1]) != "")
	}
	built := &sessionEnvelope{r.Host, r.URL.Path, isLeaving, dashformat.NewEnvelope(pathways, steeringURL)}
	// The script players choose by Content Steering.
	if r.player != hlsformat.PlayerScript && !isLeaving {
		built.RepeatFirstLocation()
	}
	r.session.envelope.Store(built)
	return &built.Envelope
}

func (s *session) getRequestedSequence() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.requestedSequence
}

// recordMPD notes a response of length bytes that has listed playlist. Each request for a segment renews the grant.
func (s *session) recordMPD(playlist *hlsformat.MediaPlaylist, player hlsformat.Player, length int) {
	s.recordListing(playlist)
	s.recordPlaylistLength(playlist.Track, length)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isPinned = player.IsPinned(); s.requestedSequence >= playlist.GetLastEntry().Sequence {
		s.recordPlay()
	}
}
