package video_test

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/video"
	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/testutil"
)

const plainServerCount = 3

// plainServers is the control of the matrix: one player's ordinary web servers, with backup variants and a steering
// server that never fails and learns of a silence from the first unanswered request. They have the origin's segments, and none of the product's HLS code.
type plainServers struct {
	origin *feed.Client
	// urls ends with that of the steering server.
	urls []string

	mutex sync.Mutex
	// currentIndex is the server of the latest segment request.
	currentIndex int
	// segmentTimes holds the time of each server's latest segment request. libavformat may take audio and video from two.
	segmentTimes [plainServerCount]time.Time
	states       [plainServerCount]serverState
	// maxBitrate paces segments, unless it is 0.
	maxBitrate int64
}

type serverState int

const (
	serverReady serverState = iota
	// serverUnnoticed is silent, and still ranked by the steering server.
	serverUnnoticed
	serverDraining
	serverStopped
	serverSilent
)

func (d *deployment) startPlainServers() *plainServers {
	s := &plainServers{origin: feed.NewClient(d.AdminClient, "https://"+d.Config.Origins[0].Address)}
	for index := range plainServerCount + 1 {
		mux := http.NewServeMux()
		mux.HandleFunc("/index.m3u8", s.serveMultivariant)
		mux.HandleFunc("/steering.json", s.serveManifest)
		mux.HandleFunc("/{rendition}/{file}", func(writer http.ResponseWriter, request *http.Request) { s.serveMedia(index, writer, request) })
		server := &httptest.Server{
			Listener: testutil.RequireValue(net.Listen("tcp", fmt.Sprintf("127.0.0.%d:0", index+2))),
			Config: &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				writer.Header().Set("Access-Control-Allow-Origin", "*")
				mux.ServeHTTP(writer, request)
			})},
		}
		server.Start()
		d.t.Cleanup(func() { _ = server.Config.Close() })
		s.urls = append(s.urls, server.URL)
	}
	return s
}

func (s *plainServers) getJoinURL() string { return s.urls[plainServerCount] + "/index.m3u8" }

// setState changes serverCount servers, beginning with the player's, and all that it uses or that are not ready.
func (s *plainServers) setState(state serverState, serverCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for offset := range plainServerCount {
		if index := (s.currentIndex + offset) % plainServerCount; offset < serverCount || s.states[index] != serverReady ||
			serverCount > 0 && time.Since(s.segmentTimes[index]) < 3*time.Second {
			s.states[index] = state
		}
	}
}

func (s *plainServers) setMaxBitrate(bitrate int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.maxBitrate = bitrate
}

func (s *plainServers) listEntries(request *http.Request) []*media.Entry {
	entries, err := s.origin.ListEntries(request.Context(), video.Channel, 1, feed.MaxListCount)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	return entries
}

func (s *plainServers) serveMultivariant(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Content-Type", "application/vnd.apple.mpegurl")
	fmt.Fprintf(writer, "#EXTM3U\n#EXT-X-INDEPENDENT-SEGMENTS\n#EXT-X-CONTENT-STEERING:SERVER-URI=\"%s/steering.json\",PATHWAY-ID=\"p0\"\n", s.urls[plainServerCount])
	entries := s.listEntries(request)
	for serverIndex := range plainServerCount {
		for index, rendition := range entries[len(entries)-1].Renditions {
			fmt.Fprintf(writer, "#EXT-X-STREAM-INF:BANDWIDTH=%d,CODECS=%q,RESOLUTION=%dx%d,PATHWAY-ID=\"p%d\"\n%s/%d/live.m3u8\n",
				rendition.Bitrate, rendition.Codecs, rendition.Width, rendition.Height, serverIndex, s.urls[serverIndex], index)
		}
	}
}

func (s *plainServers) serveManifest(writer http.ResponseWriter, _ *http.Request) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var priority []string
	for index, state := range s.states {
		if state <= serverUnnoticed {
			priority = append(priority, fmt.Sprint("p", index))
		}
	}
	_ = json.NewEncoder(writer).Encode(map[string]any{"VERSION": 1, "TTL": 1, "PATHWAY-PRIORITY": priority})
}

func (s *plainServers) serveMedia(serverIndex int, writer http.ResponseWriter, request *http.Request) {
	name := request.PathValue("file")
	renditionIndex, _ := strconv.Atoi(request.PathValue("rendition"))
	s.mutex.Lock()
	if s.states[serverIndex] == serverUnnoticed {
		for index, state := range s.states {
			if state == serverUnnoticed {
				s.states[index] = serverSilent
			}
		}
	}
	state, maxBitrate := s.states[serverIndex], s.maxBitrate
	if name != "live.m3u8" {
		s.currentIndex, s.segmentTimes[serverIndex] = serverIndex, time.Now()
	}
	s.mutex.Unlock()
	if state == serverSilent {
		<-request.Context().Done()
	}
	if state >= serverStopped {
		panic(http.ErrAbortHandler)
	}
	entries := s.listEntries(request)
	if name == "live.m3u8" {
		writePlainPlaylist(writer, entries, renditionIndex)
		return
	}
	sequence, _ := strconv.Atoi(name[:len(name)-len(path.Ext(name))])
	entry := entries[sequence-1]
	rendition := &entry.Renditions[renditionIndex]
	if rendition.IsGap() {
		http.NotFound(writer, request)
		return
	}
	segment, err := s.origin.FetchSegment(request.Context(), feed.NewSegmentRequest(entry, renditionIndex, feed.Live), func(feed.Progress) {})
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	body := segment[rendition.InitLength:]
	if path.Ext(name) == ".mp4" {
		body = segment[:rendition.InitLength]
	}
	writer.Header().Set("Content-Type", map[bool]string{false: "video/mp2t", true: "video/mp4"}[rendition.InitLength > 0])
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	for chunk := range slices.Chunk(body, 4096) {
		if _, err := writer.Write(chunk); err != nil {
			return
		}
		if maxBitrate > 0 {
			time.Sleep(time.Duration(8*len(chunk)) * time.Second / time.Duration(maxBitrate))
		}
	}
}

func writePlainPlaylist(writer http.ResponseWriter, entries []*media.Entry, renditionIndex int) {
	window := entries[max(0, len(entries)-6):]
	writer.Header().Set("Content-Type", "application/vnd.apple.mpegurl")
	fmt.Fprintf(writer, "#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:%d\n#EXT-X-DISCONTINUITY-SEQUENCE:%d\n",
		window[0].Sequence, window[0].Discontinuity)
	for index, entry := range window {
		extension, isDiscontinuous := ".ts", index > 0 && entry.Discontinuity != window[index-1].Discontinuity
		if isDiscontinuous {
			fmt.Fprint(writer, "#EXT-X-DISCONTINUITY\n")
		}
		if entry.Container == media.ContainerFMP4 {
			extension = ".m4s"
			initIndex := slices.IndexFunc(entries, func(other *media.Entry) bool { return other.Discontinuity == entry.Discontinuity && !other.HasGap() })
			if initIndex >= 0 && (index == 0 || isDiscontinuous) {
				fmt.Fprintf(writer, "#EXT-X-MAP:URI=\"%d.mp4\"\n", entries[initIndex].Sequence)
			}
		}
		if entry.Renditions[renditionIndex].IsGap() {
			fmt.Fprint(writer, "#EXT-X-GAP\n")
		}
		fmt.Fprintf(writer, "#EXT-X-PROGRAM-DATE-TIME:%s\n#EXTINF:%.3f,\n%d%s\n",
			entry.GetProgramTime().UTC().Format("2006-01-02T15:04:05.000Z"), entry.Duration.Seconds(), entry.Sequence, extension)
	}
}
