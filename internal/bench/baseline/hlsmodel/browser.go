package hlsmodel

import (
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/video"
)

// browserStartDelay lets a new browser become idle before its page joins.
const browserStartDelay = 2 * time.Second

//go:embed page.js
var pageScript []byte

const pageHTML = `<!doctype html><video muted autoplay></video><script src="hls.js"></script><script type="module" src="page.js"></script>`

// pageServer serves the page to browsers, and receives what they observe.
type pageServer struct {
	server           http.Server
	address, joinURL string
	// results maps the ID of each viewer to its chan observation.
	results sync.Map
}

func startPageServer(ctx context.Context, deployment *video.Deployment, libraryPath string) (*pageServer, error) {
	library, err := os.ReadFile(libraryPath)
	if err != nil {
		return nil, err
	}
	s := &pageServer{address: deployment.GetSpareAddress(0).String(), joinURL: deployment.JoinURL}
	mux := http.NewServeMux()
	addFile := func(pattern, contentType string, body []byte) {
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Type", contentType)
			_, _ = writer.Write(body) // The viewer's timeout reports a browser that has died.
		})
	}
	addFile("GET /{$}", "text/html", []byte(pageHTML))
	addFile("GET /hls.js", "text/javascript", library)
	addFile("GET /page.js", "text/javascript", pageScript)
	mux.HandleFunc("POST /result/{id}", func(_ http.ResponseWriter, request *http.Request) {
		var observed observation
		if result, isKnown := s.results.LoadAndDelete(request.PathValue("id")); isKnown && json.NewDecoder(request.Body).Decode(&observed) == nil {
			result.(chan observation) <- observed
		}
	})
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp4", s.address)
	if err != nil {
		return nil, err
	}
	s.server.Handler = mux
	go s.server.Serve(listener) //nolint:errcheck // It ends with Close.
	return s, nil
}

// play starts a browser with a new profile, so that it has no connection or TLS session.
func (s *pageServer) play(ctx context.Context, path *path, watchDuration time.Duration) (observation, error) {
	profile, err := os.MkdirTemp("", "spillway-chromium-")
	if err != nil {
		return observation{}, err
	}
	defer os.RemoveAll(profile)
	id, result := strconv.FormatInt(int64(path.phase), 10), make(chan observation, 1)
	s.results.Store(id, result)
	query := url.Values{
		"id": {id}, "source": {s.joinURL},
		"delay": {fmt.Sprint((browserStartDelay + path.phase).Milliseconds())}, "watch": {fmt.Sprint(watchDuration.Milliseconds())},
	}
	command := exec.Command("chromium", "--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--ignore-certificate-errors", "--user-data-dir="+profile, "http://"+s.address+"/?"+query.Encode())
	if os.Geteuid() == 0 {
		command.Args = append(command.Args, "--no-sandbox") // Chromium does not start as root with its sandbox.
	}
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if err := path.CallInNamespace(command.Start); err != nil {
		return observation{}, err
	}
	defer func() { _, _ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL), command.Wait() }() // Wait reports that signal.
	select {
	case observed := <-result:
		return observed, nil
	case <-ctx.Done():
		return observation{}, fmt.Errorf("wait for the page's result: %w", ctx.Err())
	}
}
