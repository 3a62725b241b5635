package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/bolero-sports/spillway/internal/publisher"
	"github.com/bolero-sports/spillway/internal/publisher/continuity"
	"github.com/bolero-sports/spillway/internal/publisher/ingest"
	"github.com/bolero-sports/spillway/internal/transport/dualstack"
	"github.com/bolero-sports/spillway/internal/transport/tlsserver"
)

// listenFlags describe the server that receives an encoder's HLS push.
type listenFlags struct {
	address, tokenPath          string
	certificatePath, keyPath    string
	renditionDeadline, endDelay time.Duration
	hasSharedTimestamps         bool
}

func addListenFlags(command *cobra.Command) *listenFlags {
	f := &listenFlags{}
	flags := command.Flags()
	flags.StringVar(&f.address, "listen", "", "receive an encoder's HLS push at this `host:port`, in place of synthetic channels")
	flags.StringVar(&f.tokenPath, "token-file", "", "`file` with the encoder's token, created if missing (default SPOOL/ingest.token)")
	flags.StringVar(&f.certificatePath, "tls-certificate", "", "PEM `file` that makes --listen serve HTTPS")
	flags.StringVar(&f.keyPath, "tls-key", "", "PEM `file` with the key of --tls-certificate")
	flags.DurationVar(&f.renditionDeadline, "rendition-deadline", ingest.DefaultRenditionDeadline, "how long a segment waits for its other renditions")
	flags.DurationVar(&f.endDelay, "end-delay", ingest.DefaultEndDelay, "how long after EXT-X-ENDLIST an encoder can restart without ending the stream")
	// This makes takeovers exact. It is off because most encoders count from their own start. Turn it on for
	// encoders that copy one feed's timestamps. See journal/encoder-sessions.md.
	flags.BoolVar(&f.hasSharedTimestamps, "shared-timestamps", false, "all encoders of a channel give one frame the same timestamp, which makes a takeover exact")
	command.MarkFlagsRequiredTogether("tls-certificate", "tls-key")
	for _, name := range []string{"channel", "plan", "renditions", "size-variation", "history", "history-only", "seed", "start"} {
		command.MarkFlagsMutuallyExclusive("listen", name)
	}
	for _, name := range []string{"token-file", "tls-certificate", "rendition-deadline", "end-delay", "shared-timestamps"} {
		command.MarkFlagsMutuallyExclusive(name, "channel", "plan")
	}
	return f
}

// runIngest publishes what encoders push until the command is interrupted.
func (f *listenFlags) runIngest(common *publisherFlags, segmentDuration time.Duration) error {
	spoolDirectory := common.options.SpoolDirectory
	options := ingest.Options{
		StateDirectory: filepath.Join(spoolDirectory, "ingest"), SegmentDuration: segmentDuration, RenditionDeadline: f.renditionDeadline,
		EndDelay: f.endDelay, HasSharedTimestamps: f.hasSharedTimestamps,
	}
	if err := options.Validate(); err != nil {
		return newUsageError("%w", err)
	}
	return common.runPublisher(func(ctx context.Context, p *publisher.Publisher) (err error) {
		sink := continuity.Open(p, filepath.Join(spoolDirectory, "continuity"), common.options.Logger)
		defer sink.Close()
		options.Sink, options.Logger = sink, common.options.Logger
		options.IsStreamOpen = p.IsStreamOpen
		tokenPath := cmp.Or(f.tokenPath, filepath.Join(spoolDirectory, "ingest.token"))
		if options.Token, err = ingest.LoadOrCreateToken(tokenPath); err != nil {
			return newUsageError("--token-file: %w", err)
		}
		listener, err := f.openListener(ctx, options.Logger)
		if err != nil {
			return err
		}
		options.Logger.Info("waiting for an encoder", "address", listener.Addr().String(), "token_file", tokenPath)
		return ingest.Serve(ctx, listener, options)
	})
}

func (f *listenFlags) openListener(ctx context.Context, logger *slog.Logger) (listener net.Listener, err error) {
	tlsConfig := &tls.Config{MinVersion: tls.VersionTLS12}
	if f.certificatePath != "" {
		if tlsConfig.GetCertificate, err = tlsserver.FollowFiles(f.certificatePath, f.keyPath, logger); err != nil {
			return nil, newUsageError("--tls-certificate and --tls-key: %w", err)
		}
	}
	if listener, err = dualstack.ListenTCP(ctx, &net.ListenConfig{}, f.address); err != nil || f.certificatePath == "" {
		return listener, err
	}
	logLimiter := rate.Sometimes{Interval: time.Second}
	return tlsserver.ReportFailures(tls.NewListener(listener, tlsConfig), func(client net.Addr, err error) {
		if !errors.Is(err, io.EOF) { // A TCP health check sends nothing.
			logLimiter.Do(func() { logger.Warn("TLS handshake failed", "client", client.String(), "error", err) })
		}
	}), nil
}
