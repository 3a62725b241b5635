package hls

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/overflow"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

const (
	// A manifest request is held for about manifestHoldDuration while its answer would not change, and the next follows
	// after manifestTTL. The hold ends with a successful poll of the primary edge, so the player is back before another can time out.
	// With that poll it stays below the 2.5 s after which the manual lets Shaka Player abort a request.
	manifestHoldDuration = 1800 * time.Millisecond
	manifestTTL          = time.Second
	// refusedTTL is for a player that this full edge does not serve and cannot move. Its polls would take time from the admitted ones.
	refusedTTL = 3 * time.Second
	// overflowTTL is for a player on the CDN, which stays there while the CDN works. video.js changes its pathway only when it gets a manifest.
	overflowTTL = 3 * time.Second
	// directMoveFraction of an edge's room may be filled without asking steering. The rest is for
	// the viewers that steering or other edges send meanwhile, and for players that change their pathway by themselves.
	directMoveFraction = 0.25
)

// manifestRequest is one viewer's request for its steering manifest.
type manifestRequest struct {
	*http.Request
	opened *openedTicket
	ticket *auth.Ticket
	// cached has the query of the request, or is nil. Its body is nil unless it has been answered before.
	cached *cachedManifest
	route  hlsformat.Route
	// newest is the channel's newest entry, or nil. It was due at dueTime.
	newest  *media.Entry
	dueTime time.Time
	// self is this edge, and server the edge that serves the next manifest.
	self, server wire.Candidate
	// moveReason is set if the viewer moves. After a failover, its edge may never answer its open requests.
	moveReason wire.JoinReason
	// cdnPathways is the result of rankCDNPathways.
	cdnPathways []string
	// isRedirect excludes the edges without room. Steering still names a dead edge, which counts as full once its address is taken over.
	isRedirect bool
	// isReplay is set if only an edge that admits replays can take the viewer. mayUseLastSlots is that of its pendingMove.
	isReplay, mayUseLastSlots bool
}

// listPlacedEdges returns the primary and the backup edge of the viewer's join.
func (r *manifestRequest) listPlacedEdges() []wire.EdgeID {
	return r.ticket.Candidates[:min(len(r.ticket.Candidates), hlsformat.PathwayCount)]
}

// isListed reports whether the viewer's multivariant playlist has a pathway for the edge with id.
func (r *manifestRequest) isListed(id wire.EdgeID) bool {
	return slices.Contains(r.ticket.Candidates, id)
}

func (r *manifestRequest) getTargetDuration() time.Duration {
	if r.newest == nil {
		return manifestHoldDuration
	}
	return r.newest.TargetDuration
}

// newPendingMove returns a move of the viewer that begins now.
func (r *manifestRequest) newPendingMove() pendingMove {
	move := pendingMove{session: r.ticket.Session, startTime: time.Now(), mayUseLastSlots: r.mayUseLastSlots}
	if r.newest != nil {
		move.floor = getWireRate(r.newest, 0)
	}
	return move
}

// getHandoverDelay is 0 off the start pathway, and otherwise ends a whole number of target durations after the join. A player reloads when its pathway
// changes, and then once per target duration. Any later phase than that of its join would cost it as much of its buffer (journal/hls-start-position.md).
//
// On a long path it is half a target duration later if that is sooner after a save. The edge's cold connections, which can
// lose a SYN, then have at least that much more time for their first segment (journal/hls-join-floor.md).
func (r *manifestRequest) getHandoverDelay() time.Duration {
	if r.route.Pathway != hlsformat.StartPathwayID {
		return 0
	}
	target, age := r.getTargetDuration(), time.Since(r.ticket.IssuedAt)
	if joinPhase := (r.ticket.IssuedAt.Sub(r.dueTime)%target + target) % target; r.route.HasLongPath && r.newest != nil && joinPhase > target/2+saveJitter {
		age -= target / 2
	}
	return target - age%target
}

func (h *Handler) parseManifestRequest(request *http.Request, ticketText string) (*manifestRequest, error) {
	opened, err := h.authorizeTicket(ticketText, viewerhttp.GetRemoteAddress(request).Addr(), time.Now())
	if err != nil {
		return nil, err
	}
	r := &manifestRequest{Request: request, opened: opened, ticket: &opened.Ticket, self: wire.Candidate{ID: h.options.ID, HTTPSHost: request.Host}}
	if err := r.readRoute(); err != nil {
		return nil, err
	}
	r.cdnPathways = h.rankCDNPathways(r.ticket.Session, r.route.Pathway)
	if recent := h.options.Timeline.ListRecent(r.ticket.Channel); len(recent) > 0 {
		r.newest = recent[len(recent)-1]
		r.dueTime = h.options.Timeline.GetDueTime(r.newest)
	}
	return r, nil
}

// adoptPathway sets the primary edge. A player that meets an error, or ignores a clone, chooses a pathway by itself.
func (r *manifestRequest) adoptPathway() {
	isFirst := r.route.Primary.ID == 0
	id, _ := hlsformat.ParsePathwayID(r.route.Pathway) // No edge has the ID 0.
	r.route.IgnoresClones = r.route.IgnoresClones || !isFirst && r.isListed(id) && !r.isListed(r.route.Primary.ID)
	switch {
	case id == r.self.ID:
		r.route.Primary = r.self
	case r.isListed(id):
		r.route.Primary = wire.Candidate{ID: id}
	case isFirst:
		r.route.Primary.ID = r.ticket.Candidates[0]
	}
}

// serveSteeringManifest keeps a player on its primary edge for as long as that serves it, and its
// manifest on another edge. It admits nobody: a player stops polling after one refusal.
func (h *Handler) serveSteeringManifest(writer http.ResponseWriter, request *http.Request, ticketText string) error {
	r, err := h.parseManifestRequest(request, ticketText)
	if err != nil {
		return err
	}
	viewerhttp.SetOwner(request, r.ticket.Subject)
	// The connection may have carried media, and a manifest must not keep that session admitted.
	h.options.Meter.SetPathObserver(request, nil)
	viewerhttp.CountSentBytes(request, &h.options.Edge.GetAudience().ManifestBytes)
	isFirst := r.route.Primary.ID == 0
	r.server = r.self
	r.adoptPathway()
	for _, id := range r.listPlacedEdges() {
		h.peers.watchPeer(id)
	}

	// A player stays on the start pathway until a hold can end at its handover time. That pathway has its high renditions on the primary edge, which must work.
	status, _ := h.peers.watchPeer(r.route.Primary.ID)
	handoverDelay, ttl := r.getHandoverDelay(), manifestTTL
	awaitsFirstSegment := r.route.AwaitsFirstSegment() && time.Since(r.ticket.IssuedAt) < hlsformat.StartLifetime
	isStarting := (awaitsFirstSegment || handoverDelay > manifestHoldDuration+peerPollInterval) && (status == nil || status.Reason == wire.ReasonJoin)
	switch {
	case r.isOnWorkingCDN():
		ttl = overflowTTL
	case isStarting:
		ttl = max(handoverDelay-manifestTTL, manifestTTL)
	default:
		h.updatePrimary(r, isFirst)
		if !isFirst && r.moveReason == wire.ReasonJoin && r.route.Primary.ID == r.self.ID && h.GetStatus().IsFull && !h.IsAdmitted(r.route.Ticket) {
			ttl = refusedTTL
		}
	}
	h.updateServer(r)
	serverHost := r.server.HTTPSHost
	if r.route.BackupHost != "" && h.options.Edge.GetViewerAddress(r.route.Primary.ID) == "" {
		serverHost = r.route.BackupHost
	} else if r.server.ID == r.self.ID {
		h.lastManifestTime.Store(int64(h.options.Edge.GetTime()))
	}
	choice := manifestChoice{edges: h.rankEdges(r), workingCDNs: r.cdnPathways, allCDNs: h.options.Edge.ListCDNs().RankCDNs(r.ticket.Session).ListPathwayIDs()}
	choice.manifestSettings = manifestSettings{
		primary: r.route.Primary, pathway: r.route.Pathway, serverHost: serverHost, ttl: ttl, renditionCount: media.MaxRenditionCount, ignoresClones: r.route.IgnoresClones, isStarting: isStarting,
		hasInterrupt: r.moveReason == wire.ReasonFailover && r.route.Primary.HTTPSHost != "" && viewerhttp.IsFromScript(request) && !r.route.IsDASH,
	}
	if r.newest != nil {
		// The player has the renditions of its join, which can be more than those of the newest entry.
		choice.renditionCount, choice.tracks = max(minVariantCount, len(r.newest.Renditions)), r.newest.Tracks
	}
	h.sendManifest(writer, r, &choice)
	return nil
}

// buildManifest may read only choice, and what follows from the ticket and the query of r.
func (r *manifestRequest) buildManifest(choice *manifestChoice) *hlsformat.Manifest {
	manifest := r.route.BuildManifest(choice.edges, choice.serverHost, r.ticket.Candidates, choice.renditionCount, choice.tracks, choice.ttl)
	if choice.hasInterrupt {
		addInterruptPathway(manifest, r, choice.renditionCount, choice.tracks)
	}
	manifest.Priority = choice.addCDNPathways(manifest.Priority)
	if choice.isStarting {
		manifest.Priority = slices.Insert(manifest.Priority, 0, hlsformat.StartPathwayID)
	}
	return manifest
}

// rankEdges returns the primary edge, and then those to which the player may change by itself: the ones with room, the full ones and the failed ones.
func (h *Handler) rankEdges(r *manifestRequest) []wire.Candidate {
	var working, full, failed []wire.Candidate
	candidates := r.ticket.Candidates
	if placed := r.listPlacedEdges(); r.route.HasOneRetry {
		// That retry goes to the reserve, which is in another region. Later requests follow the next manifest.
		candidates = slices.Concat(candidates[len(placed):], placed)
	}
	for _, id := range candidates {
		if !h.mayUseEdge(r.Request, id) {
			continue
		}
		group := &working
		// Another reserve is not polled, because every viewer has a different one.
		if id == r.self.ID || slices.Contains(r.listPlacedEdges(), id) {
			if status, _ := h.peers.watchPeer(id); status != nil && !status.canServe(r.ticket.Session) {
				group = &failed
			} else if status != nil && status.IsFull {
				group = &full
			}
		}
		*group = append(*group, wire.Candidate{ID: id})
	}
	// video.js takes a clone only if an earlier manifest had it too, and then loses its separate audio. A reserve makes this one needless.
	if r.isListed(r.server.ID) || len(candidates) <= hlsformat.PathwayCount {
		full = append(full, r.server)
	}
	// Shaka Player loads its initialization section again if the set of pathways changes, and tries them in the alphabetical order of their URLs.
	if r.route.HasOneRetry && !r.route.IsDASH && r.newest != nil && r.newest.Container == media.ContainerFMP4 {
		failed = nil
	}
	return slices.Concat([]wire.Candidate{r.route.Primary}, working, full, failed)
}

// updatePrimary replaces the primary edge if the viewer should move.
func (h *Handler) updatePrimary(r *manifestRequest, isFirst bool) {
	h.manifestCount.Add(1)
	defer h.manifestCount.Add(-1)
	startTime := time.Now()
	ctx, holdDuration := r.Context(), r.getHandoverDelay()
	if holdDuration > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, holdDuration)
		defer cancel()
	} else if !isFirst && !overflow.IsPathwayID(r.route.Pathway) {
		holdDuration = manifestHoldDuration
	}
	mustEnd := func() bool {
		return h.needsOtherServer(r) && len(r.ticket.Candidates) > 1 || time.Since(startTime) >= holdDuration
	}
	// The request stays asleep through the polls that can neither move its viewer nor end its hold.
	isRelevant := func(status *polledStatus) bool {
		_, mayMove := status.findMove(r.ticket.Session)
		return mayMove || status.lacksArrival(r.ticket) || !h.mayUseEdge(r.Request, r.route.Primary.ID) || mustEnd()
	}
	for status := h.peers.waitForCurrentStatus(r.Context(), r.route.Primary.ID); ; status = h.peers.waitForRelevantStatus(ctx, r.route.Primary.ID, status.pollTime, isRelevant) {
		move, shouldMove := status.findMove(r.ticket.Session)
		// A new edge would not make the player skip the backlog of a pause.
		shouldMove = shouldMove && (move.Reason != wire.ReasonRebalance || !h.isChannelLate(r.ticket.Channel))
		if !shouldMove && status.lacksArrival(r.ticket) && r.isArrivalOverdue(startTime) {
			move, shouldMove = Move{Reason: wire.ReasonFailover}, true
		}
		if !h.mayUseEdge(r.Request, r.route.Primary.ID) { // The viewer has left that edge's network.
			move, shouldMove = Move{Reason: wire.ReasonLeave}, true
		}
		if shouldMove {
			if primary, isFound := h.choosePrimary(r, move, status); isFound {
				r.route.Primary, r.moveReason = primary, move.Reason
				h.metrics.moves.WithLabelValues(move.Reason.String()).Inc()
			} else if move.Reason != wire.ReasonRebalance && r.hasCDN() {
				r.route.Pathway = r.cdnPathways[0]
			}
			break
		}
		if ctx.Err() != nil || mustEnd() {
			break
		}
	}
}

func (h *Handler) isChannelLate(channel string) bool {
	recent := h.options.Timeline.ListRecent(channel)
	return len(recent) > 0 && hlsformat.IsStreamLate(recent[len(recent)-1], time.Since(h.options.Timeline.GetSavedTime(recent[len(recent)-1])))
}

// isArrivalOverdue reports whether the first edge of a recent join should have had a request. That edge cannot report a viewer
// whose connections never open. The player changed its pathway manifestTTL before requestTime, and reloads once per target duration.
func (r *manifestRequest) isArrivalOverdue(requestTime time.Time) bool {
	return r.route.Pathway == hlsformat.FormatPathwayID(r.ticket.Candidates[0]) &&
		time.Since(requestTime)+manifestTTL > r.getTargetDuration() && time.Since(r.ticket.IssuedAt) < arrivalLifetime-overdueMargin
}

// choosePrimary returns the next edge of a viewer whose primary edge has move in its primaryStatus.
// Steering decides only if the edges of the join cannot, because it may be down too.
func (h *Handler) choosePrimary(r *manifestRequest, move Move, primaryStatus *polledStatus) (wire.Candidate, bool) {
	if r.route.IgnoresClones && move.Reason != wire.ReasonRebalance {
		if listed, isFound := h.findListedEdge(r, primaryStatus); isFound || r.hasCDN() {
			return listed, isFound
		}
	}
	steeringEdge := r.route.Primary.ID
	var fullEdges []wire.Candidate
	if move.Reason != wire.ReasonRebalance {
		backup, status := h.findBackup(r, primaryStatus)
		if status.Reason == wire.ReasonFailover {
			// The whole region may be silent.
			backup, status, steeringEdge = r.self, h.GetStatus(), r.self.ID
		}
		if status.Reason == wire.ReasonJoin && backup.ID != r.route.Primary.ID && !status.IsFull && h.pendingMoves.reserveRoom(backup.ID, &status, r.newPendingMove(), directMoveFraction) {
			return backup, true
		}
		if !r.hasCDN() {
			fullEdges = []wire.Candidate{backup, r.self}
		}
	}
	placed, _ := h.options.Edge.RequestPlacement(r.Context(), steeringEdge, hlsformat.MoveRequest{
		Ticket: r.route.Ticket, Reason: move.Reason, CurrentEdge: r.route.Primary.ID, CurrentBitrate: move.Bitrate, Address: viewerhttp.GetRemoteAddress(r.Request).Addr(),
		IsReplay: r.isReplay || r.route.ReplayOffset > 0,
	})
	if r.route.IgnoresClones && move.Reason == wire.ReasonRebalance {
		placed = slices.DeleteFunc(placed, func(candidate wire.Candidate) bool { return !r.isListed(candidate.ID) })
	}
	for _, candidate := range append(placed, fullEdges...) {
		if candidate.ID == r.route.Primary.ID || h.redirectsToSameHost(r, candidate.HTTPSHost) {
			continue
		}
		// Steering learns of a failure later than a poll does. A working primary lists a returning viewer as silent until its
		// first request, so a move back to the edge that has refused it would repeat with every manifest.
		status := h.peers.waitForCurrentStatus(r.Context(), candidate.ID)
		hasRefused := status.Moves[r.ticket.Session].Reason == wire.ReasonLeave
		if status.Reason == wire.ReasonJoin && (!hasRefused || primaryStatus.Reason != wire.ReasonJoin) &&
			(!r.isRedirect || h.pendingMoves.reserveRoom(candidate.ID, &status.Status, r.newPendingMove(), 1)) {
			return candidate, true
		}
	}
	return wire.Candidate{}, false
}

// findListedEdge returns the first edge of the viewer's multivariant playlist, other than the primary, that works and has room.
func (h *Handler) findListedEdge(r *manifestRequest, primaryStatus *polledStatus) (wire.Candidate, bool) {
	for _, id := range r.ticket.Candidates {
		if id == r.route.Primary.ID || !h.mayUseEdge(r.Request, id) || h.redirectsToSameHost(r, h.options.Edge.GetViewerAddress(id)) {
			continue
		}
		if status := h.peers.waitForStatus(r.Context(), id, primaryStatus.getSilenceTime()); status.canServe(r.ticket.Session) && !status.IsFull {
			return wire.Candidate{ID: id, HTTPSHost: h.options.Edge.GetViewerAddress(id)}, true
		}
	}
	return wire.Candidate{}, false
}

// findBackup returns an edge of the join other than the primary, preferably one that works, and its status for this viewer.
func (h *Handler) findBackup(r *manifestRequest, primaryStatus *polledStatus) (backup wire.Candidate, status Status) {
	status.Reason = wire.ReasonFailover
	for _, id := range r.listPlacedEdges() {
		if id == r.route.Primary.ID || status.Reason == wire.ReasonJoin || !h.mayUseEdge(r.Request, id) || h.redirectsToSameHost(r, h.options.Edge.GetViewerAddress(id)) {
			continue
		}
		backup, status = r.self, h.GetStatus()
		if id != r.self.ID {
			backup, status = wire.Candidate{ID: id, HTTPSHost: h.options.Edge.GetViewerAddress(id)}, h.peers.waitForStatus(r.Context(), id, primaryStatus.getSilenceTime()).Status
		}
		// An edge that has lost only this viewer is no sign of a silent region.
		if _, shouldMove := status.Moves[r.ticket.Session]; shouldMove {
			status.Reason = wire.ReasonLeave
		}
	}
	return backup, status
}

func (h *Handler) needsOtherServer(r *manifestRequest) bool {
	return r.route.Primary.ID == r.self.ID || h.options.Edge.ShouldViewersMove()
}

// updateServer sets r.server so that one failure cannot take both the manifest and the primary's region, or at least
// not its machine or the backup. It leaves that to the next request if it would have to wait for a poll, which would delay an urgent move.
func (h *Handler) updateServer(r *manifestRequest) {
	if !h.needsOtherServer(r) && !h.options.Edge.SharesRegion(r.route.Primary.ID) {
		return
	}
	peers, inside := h.options.Edge.ListPeers(r.route.Primary.ID)
	primaryHost := getHostName(h.options.Edge.GetViewerAddress(r.route.Primary.ID))
	elsewhere := slices.DeleteFunc(slices.Clone(inside), func(peer wire.Candidate) bool { return getHostName(peer.HTTPSHost) == primaryHost })
	if h.needsOtherServer(r) || slices.Contains(r.listPlacedEdges(), r.self.ID) {
		peers = slices.Concat(peers, elsewhere, inside)
	} else if getHostName(r.self.HTTPSHost) == primaryHost {
		peers = slices.Concat(peers, elsewhere)
	}
	peers = slices.DeleteFunc(slices.Clone(peers), func(peer wire.Candidate) bool { return !h.mayUseEdge(r.Request, peer.ID) })
	if r.moveReason == wire.ReasonRebalance && len(peers) > 0 {
		h.peers.waitForStatus(r.Context(), peers[0].ID, time.Time{})
	}
	isUnknown := false
	for _, candidate := range peers {
		status, _ := h.peers.watchPeer(candidate.ID)
		if isUnknown = isUnknown || status == nil; !isUnknown && status.Reason == wire.ReasonJoin && !status.HasManyManifests && !status.HasInvalidCertificate {
			r.server = candidate
			return
		}
	}
}

func getHostName(hostAndPort string) string { return (&url.URL{Host: hostAndPort}).Hostname() }

// HasManifestViewers reports whether a player may still ask this edge for its next steering
// manifest. Such a player could never be moved again if the edge exited.
func (h *Handler) HasManifestViewers() bool {
	lastTime := time.Duration(h.lastManifestTime.Load())
	return lastTime != 0 && h.options.Edge.GetTime()-lastTime < manifestHoldDuration+peerPollInterval+2*manifestTTL
}
