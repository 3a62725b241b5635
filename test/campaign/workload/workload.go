// Package workload is the clients of a fault campaign: viewers that use the client package, the gateway, the mobile
// API, a browser, HTTP or ffmpeg, an encoder, and probes. They record what they receive and evaluate nothing.
package workload

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"strings"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/node/secrets"
	"github.com/bolero-sports/spillway/test/campaign/record"
)

// requestTimeout is how long an HTTP client waits for a node that may be dead.
const requestTimeout = 3 * time.Second

// Workload reaches one deployment. It is safe for concurrent use.
type Workload struct {
	// FindServingEdge is set before the first session if the deployment has service addresses.
	FindServingEdge func(net.Conn) string

	recorder               *record.Recorder
	executable, configPath string
	deployment             *config.Config
	regions                []client.Region
	// edgeNames is keyed by viewer address, both with the host name of a playlist and with the IP address of the client.
	edgeNames          map[string]string
	udpToken, hlsToken string
	// subject and maxSessions are the claims of those tokens.
	subject     string
	maxSessions int
	tokenKey    []byte
	viewerTLS   *tls.Config
	adminClient *http.Client
	// getBackendToken mints on first use, because the version before an upgrade has no such token.
	getBackendToken func() (string, error)
}

// New reads the configuration and the secrets, records the limits, and mints playback tokens with executable.
func New(executable, configPath string, recorder *record.Recorder) (*Workload, error) {
	deployment, err := config.Load(configPath)
	if err != nil {
		return nil, err
	}
	w := &Workload{recorder: recorder, executable: executable, configPath: configPath, deployment: deployment, edgeNames: map[string]string{}}
	var maxViewers int
	var maxCapacity float64
	for _, region := range deployment.Regions {
		var addresses []string
		for _, steering := range region.Steering {
			addresses = append(addresses, steering.ViewerAddress)
			w.edgeNames[steering.ViewerAddress] = record.SourceSteering
		}
		w.regions = append(w.regions, client.Region{Name: region.Name, Steering: addresses})
		for _, edge := range region.Edges {
			address, err := net.ResolveUDPAddr("udp", edge.ViewerAddress)
			if err != nil {
				return nil, err
			}
			w.edgeNames[edge.ViewerAddress], w.edgeNames[address.String()] = edge.Name, edge.Name
			maxViewers, maxCapacity = max(maxViewers, edge.MaxViewers), max(maxCapacity, float64(edge.Capacity))
		}
	}
	recorder.Update(func(run *record.Record) {
		run.Retention, run.MaxViewers, run.MaxCapacity = deployment.Origin.Retention, maxViewers, maxCapacity
	})
	if w.udpToken, err = w.runSpillway("token", "*"); err != nil {
		return nil, err
	}
	if w.hlsToken, err = w.runSpillway("token", "*", "--protocol", "hls"); err != nil {
		return nil, err
	}
	w.getBackendToken = sync.OnceValues(func() (string, error) { return w.runSpillway("token", "*", "--protocol", "backend") })
	tokenKeys, err := secrets.Directory(deployment.SecretsDirectory).ReadTokenKeys()
	if err != nil {
		return nil, err
	}
	w.tokenKey = tokenKeys[0]
	authorities, err := secrets.Directory(deployment.SecretsDirectory).ReadTrustedAuthorities()
	if err != nil {
		return nil, err
	}
	admin, err := tls.LoadX509KeyPair(deployment.SecretsDirectory+"/admin.crt", deployment.SecretsDirectory+"/admin.key")
	if err != nil {
		return nil, err
	}
	w.viewerTLS = &tls.Config{RootCAs: authorities}
	w.adminClient = newHTTPClient(&tls.Config{RootCAs: authorities, Certificates: []tls.Certificate{admin}, ServerName: pki.AnyNodeServerName})
	return w, nil
}

func (w *Workload) runSpillway(arguments ...string) (string, error) {
	command := exec.Command(w.executable, append(arguments, "--config", w.configPath)...)
	output, err := command.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%s: %w\n%s", command, err, output)
	}
	return strings.TrimSpace(string(output)), nil
}

// WaitUntilReady returns an error unless every node is ready within timeout.
func (w *Workload) WaitUntilReady(timeout time.Duration) error {
	_, err := w.runSpillway("status", "--wait", timeout.String())
	return err
}

func newHTTPClient(tlsConfig *tls.Config) *http.Client {
	return &http.Client{Timeout: requestTimeout, Transport: &http.Transport{TLSClientConfig: tlsConfig.Clone()}}
}

// statusError is a response with a status other than 200.
type statusError struct {
	status int
	header http.Header
	body   string
}

func (e *statusError) Error() string { return fmt.Sprintf("status %d: %s", e.status, e.body) }

// fetchURL returns the body and the URL after redirects.
func fetchURL(ctx context.Context, httpClient *http.Client, url string) (body []byte, finalURL string, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, "", err
	}
	return sendRequest(httpClient, request)
}

func sendRequest(httpClient *http.Client, request *http.Request) (body []byte, finalURL string, err error) {
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, "", err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err == nil && response.StatusCode != http.StatusOK {
		err = &statusError{response.StatusCode, response.Header, strings.TrimSpace(string(body))}
	}
	return body, response.Request.URL.String(), err
}

func computeDigest(data []byte) string {
	digest := sha256.Sum256(data)
	return hex.EncodeToString(digest[:])
}

// Sleep waits for duration, and reports whether ctx is still active.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
