package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/publisher"
	"github.com/bolero-sports/spillway/internal/publisher/continuity"
	"github.com/bolero-sports/spillway/internal/publisher/ingest"
	"github.com/bolero-sports/spillway/internal/transport/dualstack"
	"github.com/bolero-sports/spillway/internal/transport/tlsserver"
)

// clearTextVariable allows ingest without TLS on a public or unspecified address. It is off because anyone on the path could read the
// ingest token and replace the stream. Set it to 1 only if a firewall or a TLS proxy keeps others from that address;
// see journal/bug-ingest-token-in-clear-text.md.
// It is no flag, so that it can be set before an upgrade and stay after a rollback.
const clearTextVariable = "SPILLWAY_CLEAR_TEXT_INGEST"

// listenFlags describe the server that receives from encoders, and the pulls from origins.
type listenFlags struct {
	address, tokenPath          string
	certificatePath, keyPath    string
	renditionDeadline, endDelay time.Duration
	hasSharedTimestamps         bool
	pullURLs                    []string
}

func addListenFlags(command *cobra.Command) *listenFlags {
	f := &listenFlags{}
	flags := command.Flags()
	flags.StringVar(&f.address, "listen", "", "receive HLS push, DASH push or CMAF ingest at this `host:port`, in place of synthetic channels")
	flags.StringArrayVar(&f.pullURLs, "pull", nil, "follow the HLS playlist at this `URL`, or at the one in @FILE; give one for each name of --channel, in the same order")
	flags.StringVar(&f.tokenPath, "token-file", "", "`file` with the encoder's token, created if missing (default SPOOL/ingest.token)")
	flags.StringVar(&f.certificatePath, "tls-certificate", "", "PEM `file` that makes --listen serve HTTPS")
	flags.StringVar(&f.keyPath, "tls-key", "", "PEM `file` with the key of --tls-certificate")
	flags.DurationVar(&f.renditionDeadline, "rendition-deadline", ingest.DefaultRenditionDeadline, "how long a segment waits for its other renditions (with --pull, "+ingest.DefaultPullRenditionDeadline.String()+")")
	flags.DurationVar(&f.endDelay, "end-delay", ingest.DefaultEndDelay, "how long after EXT-X-ENDLIST an encoder can restart without ending the stream")
	// This makes takeovers exact. It is off because most encoders count from their own start. Turn it on for
	// encoders that copy one feed's timestamps. See journal/encoder-sessions.md.
	flags.BoolVar(&f.hasSharedTimestamps, "shared-timestamps", false, "all encoders of a channel give one frame the same timestamp, which makes a takeover exact")
	command.MarkFlagsRequiredTogether("tls-certificate", "tls-key")
	for _, name := range []string{"plan", "renditions", "size-variation", "history", "history-only", "seed", "start"} {
		command.MarkFlagsMutuallyExclusive("listen", name)
		command.MarkFlagsMutuallyExclusive("pull", name)
	}
	return f
}

// checkSource refuses the flags of ingest for synthetic channels, and the names of channels for a push.
func (f *listenFlags) checkSource(command *cobra.Command) error {
	flags := command.Flags()
	for _, name := range []string{"token-file", "tls-certificate", "rendition-deadline", "end-delay", "shared-timestamps"} {
		if isForServer := name == "token-file" || name == "tls-certificate"; flags.Changed(name) && f.address == "" && (isForServer || len(f.pullURLs) == 0) {
			return newUsageError("--%s needs --listen", name)
		}
	}
	if flags.Changed("channel") && f.address != "" && len(f.pullURLs) == 0 {
		return newUsageError("--channel cannot be used with --listen, unless with --pull: an encoder's URL names its channel")
	}
	if len(f.pullURLs) > 0 && !flags.Changed("rendition-deadline") {
		f.renditionDeadline = ingest.DefaultPullRenditionDeadline
	}
	return f.checkEncryption()
}

// checkEncryption precedes the listener, because an encoder sends its token before it reads any refusal.
// An operator who names a private address has chosen its network, whereas an unspecified address includes every public one.
func (f *listenFlags) checkEncryption() error {
	if isAllowed, _ := strconv.ParseBool(os.Getenv(clearTextVariable)); isAllowed || f.address == "" || f.certificatePath != "" {
		return nil
	}
	// openListener reports an invalid address.
	if address, err := net.ResolveTCPAddr("tcp", f.address); err != nil || address.IP.IsLoopback() || address.IP.IsPrivate() {
		return nil //nolint:nilerr // See above.
	}
	return newUsageError("--listen %s is neither a loopback nor a private address, so the encoder's token could cross any network in clear text: add --tls-certificate and --tls-key, or set %s=1", f.address, clearTextVariable)
}

// parsePulls omits each URL from its errors, because that can hold a credential.
func (f *listenFlags) parsePulls(channels []string) (pulls []ingest.Pull, err error) {
	if len(channels) != len(f.pullURLs) {
		return nil, fmt.Errorf("--channel must name one channel for each --pull, got %d for %d", len(channels), len(f.pullURLs))
	}
	for index, channel := range channels {
		text := []byte(f.pullURLs[index])
		if path, isFile := strings.CutPrefix(f.pullURLs[index], "@"); isFile {
			if text, err = os.ReadFile(path); err != nil {
				return nil, fmt.Errorf("--pull: %w", err)
			}
		}
		address, err := url.Parse(strings.TrimSpace(strings.TrimPrefix(string(text), "\uFEFF")))
		if err != nil || address.Scheme != "http" && address.Scheme != "https" || address.Host == "" {
			return nil, fmt.Errorf("--pull for channel %q must be an HTTP or HTTPS URL", channel)
		}
		if slices.Contains(channels[:index], channel) {
			return nil, fmt.Errorf("--channel must name %q once: give a second origin a publisher of its own", channel)
		}
		if err := media.ValidatePublishedChannelName(channel); err != nil {
			return nil, err
		}
		pulls = append(pulls, ingest.Pull{Channel: channel, URL: address})
	}
	return pulls, nil
}

// runIngest publishes what encoders push, and what it pulls for channels, until the command is interrupted.
func (f *listenFlags) runIngest(common *publisherFlags, segmentDuration time.Duration, channels []string) error {
	pulls, err := f.parsePulls(channels)
	if err != nil {
		return newUsageError("%w", err)
	}
	spoolDirectory := common.options.SpoolDirectory
	options := ingest.Options{
		StateDirectory: filepath.Join(spoolDirectory, "ingest"), SegmentDuration: segmentDuration, RenditionDeadline: f.renditionDeadline,
		EndDelay: f.endDelay, HasSharedTimestamps: f.hasSharedTimestamps, Pulls: pulls,
	}
	if err := options.Validate(); err != nil {
		return newUsageError("%w", err)
	}
	return common.runPublisher(func(ctx context.Context, p *publisher.Publisher) (err error) {
		sink := continuity.Open(p, filepath.Join(spoolDirectory, "continuity"), common.options.Logger)
		defer sink.Close()
		options.Sink, options.Logger = sink, common.options.Logger
		options.IsStreamOpen = p.IsStreamOpen
		if f.address == "" {
			return ingest.Serve(ctx, nil, options)
		}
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
	if listener, err = dualstack.ListenTCP(ctx, &net.ListenConfig{}, f.address); err != nil {
		return nil, err
	}
	if f.certificatePath == "" {
		if address, isTCP := listener.Addr().(*net.TCPAddr); isTCP && !address.IP.IsLoopback() {
			logger.Warn("the ingest token crosses the network in clear text; add --tls-certificate and --tls-key", "address", address.String())
		}
		return listener, nil
	}
	logLimiter := rate.Sometimes{Interval: time.Second}
	return tlsserver.ReportFailures(tls.NewListener(listener, tlsConfig), func(client net.Addr, err error) {
		if !errors.Is(err, io.EOF) { // A TCP health check sends nothing.
			logLimiter.Do(func() { logger.Warn("TLS handshake failed", "client", client.String(), "error", err) })
		}
	}), nil
}
