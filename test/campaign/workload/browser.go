package workload

import (
	"context"
	_ "embed" // For applicationPage.
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/bolero-sports/spillway/internal/testutil/browsertest"
	"github.com/bolero-sports/spillway/test/campaign/record"
	"github.com/bolero-sports/spillway/test/campaign/sandbox"
)

const (
	browserTimeout = time.Minute
	// playerStopTime lets a destroyed player tell its edge that it leaves.
	playerStopTime = 500 * time.Millisecond
)

//go:embed browser.html
var applicationPage string

// Browser is a Chromium process with one page, which plays one session at a time.
type Browser struct {
	workload    *Workload
	page        context.Context
	server      *httptest.Server
	stopProcess context.CancelFunc
}

// StartBrowser serves the player package that was built in repositoryRoot on a loopback address, and starts Chromium. The caller must call Close.
func (w *Workload) StartBrowser(repositoryRoot string, isLossy bool) (*Browser, error) {
	mux := http.NewServeMux()
	mux.HandleFunc("/{$}", func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, applicationPage) })
	for prefix, directory := range map[string]string{"/player/": "web/dist/package", "/hls.js/": "node_modules/hls.js/dist"} {
		directory = filepath.Join(repositoryRoot, directory)
		if _, err := os.Stat(directory); err != nil {
			return nil, fmt.Errorf("the player needs npm ci and npm run build: %w", err)
		}
		mux.Handle(prefix, http.StripPrefix(prefix, http.FileServer(http.Dir(directory))))
	}
	keyDigest, err := browsertest.FetchKeyDigest(w.regions[0].Steering[0])
	if err != nil {
		return nil, err
	}
	// Chromium does not start as root with its sandbox.
	options := append(browsertest.TrustKey(keyDigest), chromedp.DisableGPU, chromedp.NoSandbox, chromedp.Flag("disable-component-update", true))
	if isLossy {
		options = append(options, chromedp.ModifyCmdFunc(useLossyLink))
	}
	allocator, stopProcess := chromedp.NewExecAllocator(context.Background(), slices.Concat(chromedp.DefaultExecAllocatorOptions[:], options)...)
	page, closePage := chromedp.NewContext(allocator)
	browser := &Browser{workload: w, page: page, server: httptest.NewServer(mux), stopProcess: func() { closePage(); stopProcess() }}
	if _, err := chromedp.Run(page, chromedp.Navigate("about:blank")); err != nil {
		browser.Close()
		return nil, err
	}
	return browser, nil
}

// useLossyLink runs Chromium as sandbox.LossyUserID, who gets its profile directory.
func useLossyLink(command *exec.Cmd) {
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: sandbox.LossyUserID, Gid: sandbox.LossyUserID}, Pdeathsig: syscall.SIGKILL}
	for _, argument := range command.Args {
		if directory, isFound := strings.CutPrefix(argument, "--user-data-dir="); isFound {
			command.Err, command.Env = os.Chown(directory, sandbox.LossyUserID, sandbox.LossyUserID), append(command.Environ(), "HOME="+directory)
		}
	}
}

// Close ends Chromium.
func (b *Browser) Close() {
	b.stopProcess()
	b.server.Close()
}

// formatPageURL lists the steering nodes of the viewer's home region first.
func (b *Browser) formatPageURL(w *Workload, viewer Viewer) (string, error) {
	var steering []string
	for index := range w.regions {
		steering = append(steering, w.regions[(viewer.Choice+index)%len(w.regions)].Steering...)
	}
	options, err := json.Marshal(map[string]any{
		"steering": steering, "channel": viewer.Channel, "transport": viewer.Transport, "tokens": map[string]string{"hls": w.hlsToken, "udp": w.udpToken},
		"runStartMs": time.Now().Add(-w.recorder.GetTime()).UnixMilli(), "seed": viewer.Choice, "region": w.newStreamOptions(viewer).RegionHint,
	})
	// Without another query, a new fragment would not load the page again.
	return fmt.Sprintf("%s/?%d#%s", b.server.URL, w.recorder.GetTime(), url.PathEscape(string(options))), err
}

func (b *Browser) playPage(ctx context.Context, w *Workload, viewer Viewer, session *record.Session) error {
	address, err := b.formatPageURL(w, viewer)
	if err != nil {
		return err
	}
	if _, err := runAction(b.page, chromedp.Navigate(address)); err != nil {
		return err
	}
	<-ctx.Done()
	recorded, err := runAction(b.page, chromedp.Evaluate[record.Session]("finishSession()", chromedp.EvalAwaitPromise))
	if err != nil {
		b.workload.recorder.AddFailure("read the record of a browser: %v", err)
		return err
	}
	session.Interval = recorded.Interval
	for _, event := range recorded.Events {
		if event.Edge = b.workload.edgeNames[event.Edge]; event.Type == record.EventPart {
			session.Parts = append(session.Parts, event)
		} else {
			session.Events = append(session.Events, event)
		}
	}
	time.Sleep(playerStopTime)
	return ctx.Err()
}

func runAction[Result any](page context.Context, action chromedp.Action[Result]) (Result, error) {
	ctx, cancel := context.WithTimeout(page, browserTimeout)
	defer cancel()
	return chromedp.Run(ctx, action)
}
