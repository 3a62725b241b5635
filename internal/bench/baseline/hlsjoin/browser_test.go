package hlsjoin

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/testutil/browsertest"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

const (
	pagePort    = 8000
	pageHTML    = `<!doctype html><video muted autoplay width=128></video><script type="module" src="/page.js"></script>`
	modulesPath = "../../../../node_modules/"
	contentKey  = "0123456789abcdef"
	// warmUpJoinCount joins of each browser compete with its start, and are not counted.
	warmUpJoinCount = 2
)

// pageServer leads each browser through its joins. Every join's page has its own address, for which Chromium keeps separate connections and TLS sessions.
type pageServer struct {
	mux          http.ServeMux
	browserCount atomic.Int32
}

func startPageServer(b *testing.B) *pageServer {
	s := &pageServer{}
	for pattern, path := range map[string]string{
		"/hls.js": modulesPath + "hls.js/dist/hls.min.js", "/shaka": modulesPath + "shaka-player/dist/shaka-player.compiled.js", "/page.js": "page.js",
	} {
		s.mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) { http.ServeFile(writer, request, path) })
	}
	for pattern, body := range map[string]string{"/{$}": pageHTML, "/key": contentKey} {
		s.mux.HandleFunc(pattern, func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Access-Control-Allow-Origin", "*")
			fmt.Fprint(writer, body)
		})
	}
	listener := testutil.RequireValue(net.Listen("tcp4", ":"+strconv.Itoa(pagePort)))
	b.Cleanup(func() { listener.Close() })
	go func() { _ = http.Serve(listener, &s.mux) }() // ends with the listener
	return s
}

// runBrowser returns once the join that is under way at the end of ctx has finished.
func (s *pageServer) runBrowser(ctx context.Context, b *testing.B, c *cell, n *network) {
	id, done := s.browserCount.Add(1), make(chan struct{})
	n.linkCount.Store(uint64(id) << 32)
	var joinCount atomic.Int32
	formatPageURL := func() string {
		return fmt.Sprintf("http://127.%d.%d.%d:%d/?%[1]d", id, joinCount.Load()/250, 1+joinCount.Load()%250, pagePort)
	}
	finish := sync.OnceFunc(func() { close(done) })
	s.mux.HandleFunc(fmt.Sprint("GET /joins/", id), func(writer http.ResponseWriter, _ *http.Request) {
		n.drawLink(0)
		httpcall.WriteJSON(writer, map[string]any{"source": c.getJoinURL(), "playMilliseconds": playDuration.Milliseconds(), "kind": c.player})
	})
	s.mux.HandleFunc(fmt.Sprint("POST /joins/", id), func(writer http.ResponseWriter, request *http.Request) {
		var observed observation
		if json.NewDecoder(request.Body).Decode(&observed) == nil && joinCount.Add(1) > warmUpJoinCount {
			c.addObservation(observed)
		}
		if fmt.Fprint(writer, formatPageURL()); ctx.Err() != nil {
			finish()
		}
	})
	command := exec.Command(browsertest.FindChromium(b), "--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--no-proxy-server", "--ignore-certificate-errors", "--disable-features=BackForwardCache",
		"--remote-debugging-port=0", "--user-data-dir="+b.TempDir(), formatPageURL())
	if os.Geteuid() == 0 {
		command.Args = append(command.Args, "--no-sandbox") // Chromium does not start as root with its sandbox.
	}
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	testutil.RequireSuccess(b, n.CallInNamespace(command.Start))
	defer func() { _, _ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL), command.Wait() }() // Wait reports that signal.
	<-ctx.Done()
	select {
	case <-done:
	case <-time.After(2*joinTimeout + *playDuration):
		b.Errorf("browser %d has stopped after %d joins", id, joinCount.Load())
	}
}
