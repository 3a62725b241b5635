package hls

import (
	"net/http"

	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/overflow"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

// servePull answers the CDN. It has no session and takes no slot, but its bytes are within the egress budget.
func (h *Handler) servePull(writer http.ResponseWriter, request *http.Request) (err error) {
	if !h.options.Edge.GetCDN().IsPull(request.Header) {
		return errPullKey
	}
	viewerhttp.SetOwner(request, overflow.PathwayID)
	if h.options.Edge.ShouldViewersMove() {
		return errLeaving
	}
	if request.PathValue("file") == overflow.ProbeFile {
		return nil
	}
	r := &mediaRequest{Request: request, writer: writer}
	if r.recent, err = h.store.listRecent(request.PathValue("channel")); err != nil {
		return err
	}
	ctx, cancel := r.newWaitContext()
	defer cancel()
	var isValid bool
	var text viewerhttp.Text
	switch r.file, isValid = hlsformat.ParseFile(request.PathValue("rendition"), request.PathValue("file")); {
	case request.PathValue("rendition") == "" && request.PathValue("file") == hlsformat.MultivariantFileName:
		if text, err = r.renderPullMultivariant(); err != nil {
			return err
		}
	case !isValid:
		return errNotFound
	case r.file.Playlist == "":
		return h.serveFile(ctx, r)
	default:
		if text, err = h.store.getPlaylist(ctx, hlsformat.MediaPlaylist{Entries: hlsformat.ClipLiveWindow(r.recent), Stream: r.file.Stream, Kind: r.file.Playlist}); err != nil {
			return err
		}
	}
	hlsformat.SetPlaylistHeaders(writer.Header())
	h.sendBody(&responseWriter{ResponseWriter: writer, handler: h, request: r}, text.Encode(writer.Header(), request, hlsformat.PlaylistHeader))
	return nil
}

// renderPullMultivariant returns a playlist with relative URIs. Like those of the store, it lacks hlsformat.PlaylistHeader.
func (r *mediaRequest) renderPullMultivariant() (viewerhttp.Text, error) {
	query := r.URL.Query()
	route, err := hlsformat.ParseRoute("", query)
	if err != nil {
		return viewerhttp.Text{}, errBadQuery
	}
	newest := r.getNewestEntry()
	playlist := hlsformat.Multivariant{Renditions: newest.Renditions, Program: newest.Program, Recent: r.recent, ReplayOffset: route.ReplayOffset, OverflowURL: "./"}
	playlist.MaxBitrate = hlsformat.ParseMaxBitrate(query)
	return viewerhttp.NewText(playlist.Render()[len(hlsformat.PlaylistHeader):]), nil
}
