package workload

import (
	"context"
	_ "embed" // for stockPage
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path/filepath"

	"github.com/chromedp/chromedp"

	"github.com/bolero-sports/spillway/test/campaign/record"
)

//go:embed stock.html
var stockPage string

// PlayStock plays channels in hls.js and Shaka Player until ctx ends, and records their decoded frames and fatal errors.
func (w *Workload) PlayStock(ctx context.Context, repositoryRoot string, channels []string) error {
	browser, err := w.StartBrowser(repositoryRoot, false)
	if err != nil {
		return err
	}
	defer browser.Close()
	mux := http.NewServeMux()
	mux.Handle("/", http.FileServer(http.Dir(filepath.Join(repositoryRoot, "node_modules"))))
	mux.HandleFunc("/{$}", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, stockPage) })
	mux.HandleFunc("/samples", func(_ http.ResponseWriter, request *http.Request) {
		sample := record.PlayerSample{Time: w.recorder.GetTime()}
		// The exit of the browser can truncate a request.
		if json.NewDecoder(request.Body).Decode(&sample) == nil {
			w.recorder.Update(func(run *record.Record) { run.PlayerSamples = append(run.PlayerSamples, sample) })
		}
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	joinURLs := url.Values{}
	for index, channel := range channels {
		joinURLs.Add(channel, w.formatJoinURL(channel, index))
	}
	if _, err = runAction(browser.page, chromedp.Navigate(server.URL+"?"+joinURLs.Encode())); err == nil {
		<-ctx.Done()
	}
	return err
}
