package shieldfill

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/testbed"
	"github.com/bolero-sports/spillway/internal/system/process"
)

// terminatorFormat puts TLS in front of Varnish, which has none, as its users do: a TCP proxy
// with the cipher that Go chooses and large buffers, over a Unix socket.
const terminatorFormat = `
global
  nbthread %d
  tune.bufsize 262144
  ssl-default-bind-ciphersuites TLS_AES_128_GCM_SHA256
defaults
  timeout connect 5s
  timeout client 10m
  timeout server 10m
listen terminator
  bind %s ssl crt %s
  server varnish %s
`

const stopTimeout = 5 * time.Second

// varnish is Varnish, its TLS terminator and its origin. The origin answers from
// memory without TLS, while the shield's reads files and encrypts them.
type varnish struct {
	origin     *httptest.Server
	fetchCount atomic.Int64
	processes  []*process.Process

	tlsAddress, plainAddress netip.AddrPort
	tlsConfig                *tls.Config
}

func startVarnish(nodes deployment, workload *workload, cores testbed.Cores) (*varnish, error) {
	v := &varnish{tlsAddress: nodes.GetSpareAddress(0), plainAddress: nodes.GetSpareAddress(1)}
	v.origin = httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		v.fetchCount.Add(1)
		segment := workload.segments[request.URL.RequestURI()]
		writer.Header().Set("Content-Length", strconv.Itoa(len(segment)))
		// The clients report a short body.
		_, _ = writer.Write(segment)
	}))
	if err := v.startProcesses(nodes, cores); err != nil {
		v.stopProcesses()
		return nil, fmt.Errorf("start Varnish and HAProxy: %w", err)
	}
	return v, nil
}

// startProcesses relies on Varnish's hash of the Host header to keep the two addresses' caches apart.
func (v *varnish) startProcesses(nodes deployment, cores testbed.Cores) error {
	authorities, err := nodes.GetSecrets().ReadTrustedAuthorities()
	if err != nil {
		return err
	}
	v.tlsConfig = &tls.Config{RootCAs: authorities, MinVersion: tls.VersionTLS13}
	certificate, err := nodes.GetSecrets().ReadViewerCertificate()
	if err != nil {
		return err
	}
	keyPair, err := testbed.EncodeKeyPair(certificate)
	if err != nil {
		return err
	}
	getPath := func(name string) string { return filepath.Join(nodes.GetDirectory(), name) }
	terminatorConfig := fmt.Appendf(nil, terminatorFormat, len(cores), v.tlsAddress, getPath("terminator.pem"), getPath("varnish.sock"))
	for name, content := range map[string][]byte{"terminator.pem": keyPair, "terminator.cfg": terminatorConfig} {
		if err := os.WriteFile(getPath(name), content, 0o600); err != nil {
			return err
		}
	}
	for _, command := range []*exec.Cmd{
		exec.Command("varnishd", "-F", "-j", "none", "-T", "none", "-n", getPath("varnish"), "-s", "malloc,1G", "-b", v.origin.Listener.Addr().String(),
			"-a", v.plainAddress.String(), "-a", getPath("varnish.sock"), "-p", "thread_pool_min=300", "-p", "timeout_idle=600"),
		exec.Command("haproxy", "-q", "-f", getPath("terminator.cfg")),
	} {
		cores.PinCommand(command)
		started, err := process.Start(command)
		if err != nil {
			return err
		}
		v.processes = append(v.processes, started)
	}
	return nil
}

func (v *varnish) listTargets() []target {
	newClient := func() (*http.Client, error) {
		return &http.Client{Transport: &http.Transport{TLSClientConfig: v.tlsConfig, DisableCompression: true}}, nil
	}
	getFetchCount := func(context.Context) float64 { return float64(v.fetchCount.Load()) }
	return []target{
		{"varnish with TLS", "https://" + v.tlsAddress.String(), newClient, getFetchCount},
		{"varnish without TLS", "http://" + v.plainAddress.String(), newClient, getFetchCount},
	}
}

func (v *varnish) stopProcesses() {
	for _, running := range v.processes {
		// The exit status only names the signal.
		_ = running.Stop(stopTimeout)
	}
	v.origin.Close()
}
