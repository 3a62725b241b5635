// Package nginx runs nginx as a static file server with TLS, tuned for throughput, as a peer in benchmarks.
package nginx

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/testbed"
	"github.com/bolero-sports/spillway/internal/system/process"
)

const (
	startTimeout = 10 * time.Second
	pollInterval = 10 * time.Millisecond
)

// configFormat has one worker, no access log, cached descriptors, connections that are never recycled,
// and the cipher that Go chooses. Its buffer sizes had the best median of those in journal/hls-throughput.md.
const configFormat = `daemon off;
master_process off;
pid nginx.pid;
worker_rlimit_nofile 65536;
events { worker_connections 32768; }
http {
	access_log off;
	client_body_temp_path temporary;
	proxy_temp_path temporary;
	fastcgi_temp_path temporary;
	uwsgi_temp_path temporary;
	scgi_temp_path temporary;
	%s
	keepalive_requests 1000000000;
	sendfile on;
	tcp_nopush on;
	output_buffers 2 64k;
	server {
		listen %s ssl%s backlog=4096;
		%s
		ssl_protocols TLSv1.3;
		ssl_conf_command Ciphersuites TLS_AES_128_GCM_SHA256;
		ssl_certificate server.pem;
		ssl_certificate_key server.pem;
		root files;
	}
}
`

// Options describes a server.
type Options struct {
	Address     netip.AddrPort
	Certificate *tls.Certificate
	// PlainAddress, if valid, serves the same files without TLS.
	PlainAddress netip.AddrPort
	// Files maps a URL path to its content.
	Files map[string][]byte
	// IsLive lets any page read the files, and lets them change.
	IsLive      bool
	OffersHTTP2 bool
	// Directives are added to the server block.
	Directives string
	// PrepareCommand, if not nil, may change the command, as to pin it or run it in a namespace.
	PrepareCommand func(*exec.Cmd)
}

// Server is a running nginx, which is one process.
type Server struct {
	*process.Process
	directory string
}

// Start returns once nginx listens. The caller must close the Server.
func Start(ctx context.Context, options Options) (*Server, error) {
	directory, err := os.MkdirTemp("", "spillway-nginx-")
	if err != nil {
		return nil, err
	}
	server := &Server{directory: directory}
	if err := server.startProcess(ctx, options); err != nil {
		server.Close()
		return nil, fmt.Errorf("start nginx: %w", err)
	}
	return server, nil
}

func (s *Server) startProcess(ctx context.Context, options Options) error {
	keyPair, err := testbed.EncodeKeyPair(options.Certificate)
	if err != nil {
		return err
	}
	plainListener := ""
	if options.PlainAddress.IsValid() {
		plainListener = fmt.Sprintf("listen %s backlog=4096;", options.PlainAddress)
	}
	fileSettings := "open_file_cache max=1000;"
	if options.IsLive {
		fileSettings = "add_header Access-Control-Allow-Origin *; add_header Cache-Control no-cache;"
	}
	protocol := ""
	if options.OffersHTTP2 {
		protocol = " http2"
	}
	files := map[string][]byte{"nginx.conf": fmt.Appendf(nil, configFormat, fileSettings, options.Address, protocol, plainListener+options.Directives), "server.pem": keyPair}
	for urlPath, content := range options.Files {
		files[filepath.Join("files", urlPath)] = content
	}
	for name, content := range files {
		path := filepath.Join(s.directory, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			return err
		}
		if err := os.WriteFile(path, content, 0o600); err != nil {
			return err
		}
	}
	command := exec.Command("nginx", "-p", s.directory, "-c", "nginx.conf", "-e", "stderr")
	command.Stderr = os.Stderr
	if options.PrepareCommand != nil {
		options.PrepareCommand(command)
	}
	if s.Process, err = process.Start(command); err != nil {
		return err
	}
	return s.waitUntilListening(ctx)
}

// waitUntilListening waits for the PID file, which nginx writes after it has opened its sockets.
func (s *Server) waitUntilListening(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	return s.PollUntilSuccess(ctx, pollInterval, func() error {
		_, err := os.Stat(filepath.Join(s.directory, "nginx.pid"))
		return err
	})
}

// GetFileDirectory returns the directory that the server publishes.
func (s *Server) GetFileDirectory() string { return filepath.Join(s.directory, "files") }

// Close kills nginx and deletes its files.
func (s *Server) Close() {
	if s.Process != nil {
		s.Kill()
	}
	_ = os.RemoveAll(s.directory) // A remaining temporary directory does not affect the result.
}
