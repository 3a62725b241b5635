package hls

import (
	"net/http"
	"strconv"

	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/overflow"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

// servePull answers the CDN. It has no session and takes no slot, but its bytes are within the egress budget.
// Each file has one path and no query, so that no viewer can make the CDN pull it again.
func (h *Handler) servePull(writer http.ResponseWriter, request *http.Request) (err error) {
	if !h.options.Edge.GetCDN().IsPull(request.Header) {
		return errPullKey
	}
	viewerhttp.SetOwner(request, overflow.PathwayID)
	if h.options.Edge.ShouldViewersMove() {
		return errLeaving
	}
	if request.PathValue("file") == overflow.ProbeFile {
		writer.Header().Set("Cache-Control", "no-store")
		return nil
	}
	directory := request.PathValue("rendition")
	file, isValid := hlsformat.ParseFile(directory, request.PathValue("file"))
	if !isValid || file.TrackID == "" && directory != strconv.Itoa(file.RenditionIndex) {
		return errNotFound
	}
	r := &mediaRequest{Request: request, writer: writer, file: file}
	if r.recent, err = h.store.listRecent(request.PathValue("channel")); err != nil {
		return err
	}
	ctx, cancel := r.newWaitContext()
	defer cancel()
	if file.Playlist == "" {
		return h.serveFile(ctx, r)
	}
	text, err := h.store.getPlaylist(ctx, hlsformat.MediaPlaylist{Entries: hlsformat.ClipLiveWindow(r.recent), Stream: file.Stream, Kind: file.Playlist})
	if err != nil {
		return err
	}
	hlsformat.SetPlaylistHeaders(writer.Header())
	h.sendBody(&responseWriter{ResponseWriter: writer, handler: h, request: r}, text.Encode(writer.Header(), request, hlsformat.PlaylistHeader))
	return nil
}
