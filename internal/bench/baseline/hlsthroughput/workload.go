package hlsthroughput

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"path"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bolero-sports/spillway/internal/bench/testbed"
	"github.com/bolero-sports/spillway/internal/bench/usage"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

// warmUpDuration covers TCP's start-up, which is not measured. retryDelay follows a connection that a saturated edge has refused.
const warmUpDuration, retryDelay = time.Second, time.Second

// workload is a closed loop of viewers who each fetch a playlist and then a segment, and compare both with files.
type workload struct {
	options     Options
	authorities *x509.CertPool
	// sessionURLs holds each session's directory on the edge.
	sessionURLs []string
	// files is indexed by the path within a session's directory, and segmentPaths lists its segments.
	files        map[string][]byte
	segmentPaths []string
}

func (w *workload) newClient() *http.Client {
	return &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: w.authorities}, DisableCompression: true}}
}

// openSessions joins through steering, and copies the live playlists and their segments from the edge.
func (w *workload) openSessions(ctx context.Context, joinURL string) error {
	client := w.newClient()
	defer client.CloseIdleConnections()
	var variantURLs []string
	for range sessionCount {
		var playlist bytes.Buffer
		if err := downloadFile(ctx, client, joinURL, &playlist); err != nil {
			return err
		}
		variantURLs = listURIs(playlist.Bytes())
		w.sessionURLs = append(w.sessionURLs, strings.TrimSuffix(variantURLs[0], "0/"+string(hlsformat.LivePlaylist)))
	}
	for rendition := range variantURLs {
		playlistPath := fmt.Sprintf("%d/%s", rendition, hlsformat.LivePlaylist)
		if err := w.copyFile(ctx, client, w.sessionURLs[rendition], playlistPath); err != nil {
			return err
		}
		for _, name := range listURIs(w.files[playlistPath]) {
			segmentPath := path.Join(path.Dir(playlistPath), name)
			if err := w.copyFile(ctx, client, w.sessionURLs[rendition], segmentPath); err != nil {
				return err
			}
			w.segmentPaths = append(w.segmentPaths, segmentPath)
		}
	}
	return nil
}

func (w *workload) copyFile(ctx context.Context, client *http.Client, baseURL, filePath string) error {
	var content bytes.Buffer
	err := downloadFile(ctx, client, baseURL+filePath, &content)
	w.files[filePath] = content.Bytes()
	return err
}

func listURIs(playlist []byte) (uris []string) {
	for line := range strings.Lines(string(playlist)) {
		if !strings.HasPrefix(line, "#") {
			uris = append(uris, strings.TrimSpace(line))
		}
	}
	return uris
}

// measureServer loads the server with processID in two ways, and takes turns among baseURLs.
func (w *workload) measureServer(ctx context.Context, processID int, baseURLs []string) (testbed.Figures, error) {
	playing, playErr := w.runLoad(ctx, processID, baseURLs, func(ctx context.Context, client *http.Client, baseURL string, byteCount *atomic.Int64) error {
		return w.playSegment(ctx, client, baseURL, w.segmentPaths[rand.IntN(len(w.segmentPaths))], byteCount)
	})
	// A cold join has a full TLS handshake, a playlist and a segment of the lowest rendition.
	joining, joinErr := w.runLoad(ctx, processID, baseURLs, func(ctx context.Context, client *http.Client, baseURL string, byteCount *atomic.Int64) error {
		defer client.CloseIdleConnections()
		return w.playSegment(ctx, client, baseURL, w.segmentPaths[0], byteCount)
	})
	return testbed.Figures{
		"gbit_per_cpu_second":       playing.gigabits / playing.cpuTime.Seconds(),
		"gbit_per_second":           playing.gigabits / playing.elapsed.Seconds(),
		"cold_joins_per_cpu_second": float64(joining.stepCount) / joining.cpuTime.Seconds(),
	}, errors.Join(playErr, joinErr)
}

type loadResult struct {
	stepCount        int64
	gigabits         float64
	elapsed, cpuTime time.Duration
}

// runLoad repeats step on every connection.
func (w *workload) runLoad(ctx context.Context, processID int, baseURLs []string, step func(context.Context, *http.Client, string, *atomic.Int64) error) (loadResult, error) {
	clients := make([]*http.Client, w.options.ConnectionCount)
	for index := range clients {
		clients[index] = w.newClient()
		defer clients[index].CloseIdleConnections()
		if err := step(ctx, clients[index], baseURLs[index%len(baseURLs)], new(atomic.Int64)); err != nil {
			return loadResult{}, err
		}
	}
	var attemptCount, stepCount, byteCount atomic.Int64
	var isStopping atomic.Bool
	group, ctx := errgroup.WithContext(ctx)
	for _, client := range clients {
		group.Go(func() error {
			for !isStopping.Load() {
				switch err := step(ctx, client, baseURLs[int(attemptCount.Add(1))%len(baseURLs)], &byteCount); {
				case err == nil:
					stepCount.Add(1)
				case errors.Is(err, syscall.ECONNRESET):
					time.Sleep(retryDelay)
				default:
					return err
				}
			}
			return nil
		})
	}
	time.Sleep(warmUpDuration)
	startTime, startSteps, startBytes := time.Now(), stepCount.Load(), byteCount.Load()
	startCPUTime, startErr := usage.GetCPUTime(processID)
	time.Sleep(w.options.Duration)
	endCPUTime, endErr := usage.GetCPUTime(processID)
	result := loadResult{stepCount.Load() - startSteps, float64(byteCount.Load()-startBytes) * 8 / 1e9, time.Since(startTime), endCPUTime - startCPUTime}
	isStopping.Store(true)
	return result, errors.Join(group.Wait(), startErr, endErr)
}

func (w *workload) playSegment(ctx context.Context, client *http.Client, baseURL, segmentPath string, byteCount *atomic.Int64) error {
	for _, filePath := range []string{path.Join(path.Dir(segmentPath), string(hlsformat.LivePlaylist)), segmentPath} {
		checker := &contentChecker{remaining: w.files[filePath], byteCount: byteCount}
		if err := downloadFile(ctx, client, baseURL+filePath, checker); err != nil {
			return err
		}
		if len(checker.remaining) > 0 {
			return fmt.Errorf("%s lacks its last %d bytes", filePath, len(checker.remaining))
		}
	}
	return nil
}

// contentChecker is a writer that accepts only the expected bytes.
type contentChecker struct {
	remaining []byte
	byteCount *atomic.Int64
}

func (c *contentChecker) Write(data []byte) (int, error) {
	var isExpected bool
	if c.remaining, isExpected = bytes.CutPrefix(c.remaining, data); !isExpected {
		return 0, errors.New("the response differs from the first download")
	}
	c.byteCount.Add(int64(len(data)))
	return len(data), nil
}

func downloadFile(ctx context.Context, client *http.Client, url string, destination io.Writer) error {
	body, err := httpcall.OpenURL(ctx, client, url)
	if err != nil {
		return fmt.Errorf("GET %s: %w", path.Base(url), err)
	}
	defer body.Close()
	_, err = io.Copy(destination, body)
	return err
}
