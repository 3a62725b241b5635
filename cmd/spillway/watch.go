package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/node/secrets"
	"github.com/bolero-sports/spillway/internal/operations/watch"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
)

// watchTokenLifetime is the validity of the token that watch mints from a deployment's secrets.
const watchTokenLifetime = 24 * time.Hour

type watchFlags struct {
	configFile *configFlag
	options    client.Options
	// end has the ReplayOffset or the StartTime of --to.
	end                                      client.Options
	settings                                 watch.Settings
	steering                                 []string
	tokenPath, caPath, outputPath, transport string
	subtitlesPath                            string
	maxBitrate                               units.Rate
	duration                                 time.Duration
}

func newWatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "watch CHANNEL",
		Short: "Play a channel, live or replay",
		Long: "Play a channel: events go to the terminal, and media to a file or pipe.\n\n" +
			"A viewer passes --steering and a token, in SPILLWAY_TOKEN or --token-file. Without --steering,\n" +
			"the addresses come from the configuration file, and the token from its secrets.",
		Example: "  spillway watch final --output - | ffplay -\n" +
			"  spillway watch final --from 10m --to 8m --output goal.ts\n" +
			"  spillway watch final --steering a.example.com:443,b.example.com:443 --token-file viewer.token",
		Args: cobra.ExactArgs(1),
	}
	f := addStreamFlags(command)
	flags := command.Flags()
	flags.Var(startFlag{&f.options}, "from", "start this far behind the live point, or at this time, such as 2027-01-07T20:31:00Z")
	flags.Var(startFlag{&f.end}, "to", "end at this offset or time, like --from, and download as fast as possible")
	flags.StringVar(&f.subtitlesPath, "subtitles-output", "", "write the subtitles to `file`")
	flags.BoolVar(&f.settings.IgnoresEnd, "follow", false, "when the stream ends, wait for the next one instead of exiting")
	flags.DurationVar(&f.settings.ReplayDuration, "replay-for", 0, "return to live after this much replay")
	flags.StringVarP(&f.outputPath, "output", "o", "", "write the media to `file`; - is standard output, and moves the events to standard error")
	flags.BoolVar(&f.settings.IsRaw, "raw", false, "write the segments unchanged instead of as one MPEG-TS stream or MP4 file")
	flags.BoolVar(&f.settings.IsJSON, "json", false, "print each event as a JSON object")
	flags.DurationVar(&f.duration, "duration", 0, "stop after this time")
	flags.IntVar(&f.settings.SegmentCount, "segments", 0, "stop after this many segments")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		f.options.Channel = arguments[0]
		if err := cmp.Or(f.selectClip(command.Flags().Changed("to")), f.completeOptions()); err != nil {
			return newUsageError("%w", err)
		}
		return f.runWatch(command)
	}
	return command
}

// addStreamFlags adds the flags that say how to reach a deployment.
func addStreamFlags(command *cobra.Command) *watchFlags {
	f := &watchFlags{configFile: addConfigFlag(command)}
	flags := command.Flags()
	flags.StringArrayVar(&f.steering, "steering", nil, "steering nodes of one region, as `[REGION=]HOST:PORT,...`; repeat it for each region")
	flags.StringVar(&f.tokenPath, "token-file", "", "`file` with the playback token")
	flags.StringVar(&f.caPath, "ca-file", "", "PEM `file` of the authorities to trust for HTTPS, besides the system's; it is read for each connection")
	flags.Var(&f.maxBitrate, "max-bitrate", "highest rendition to play, such as 2.5Mbps")
	flags.StringSliceVar(&f.options.Codecs, "codecs", nil, "what the player decodes besides H.264 and AAC, in order of preference, such as hvc1,ec-3")
	flags.StringVar(&f.options.Audio, "audio", "", "language or name of the audio track; by default the encoder's choice")
	flags.StringVar(&f.options.Subtitles, "subtitles", "", "language or name of the subtitle track; by default none")
	flags.StringVar(&f.options.RegionHint, "region", "", "home region; by default the one that answers first")
	flags.StringVar(&f.options.NetworkHint, "network", "", "name of the access network, for steering")
	flags.StringVar(&f.transport, "transport", "auto", "auto, udp or https")
	return f
}

func (f *watchFlags) completeOptions() error {
	switch {
	case f.settings.ReplayDuration > 0 && f.options.ReplayOffset == 0 && f.options.StartTime.IsZero():
		return errors.New("--replay-for needs --from")
	case f.subtitlesPath != "" && f.options.Subtitles == "":
		return errors.New("--subtitles-output needs --subtitles")
	}
	transports := map[string]client.Transport{"auto": client.TransportAuto, "udp": client.TransportUDP, "https": client.TransportHTTPS}
	transport, isKnown := transports[strings.ToLower(f.transport)]
	if !isKnown {
		return fmt.Errorf("--transport must be auto, udp or https, got %q", f.transport)
	}
	f.options.Transport, f.options.MaxBitrate, f.options.Token = transport, int64(f.maxBitrate), os.Getenv("SPILLWAY_TOKEN")
	if f.tokenPath != "" {
		token, err := os.ReadFile(f.tokenPath)
		if err != nil {
			return err
		}
		f.options.Token = strings.TrimPrefix(string(token), "\ufeff")
		if strings.TrimSpace(f.options.Token) == "" {
			return fmt.Errorf("--token-file %s is empty", f.tokenPath)
		}
	}
	for _, text := range f.steering {
		name, addresses, hasName := strings.Cut(text, "=")
		if !hasName {
			name, addresses = "", text
		}
		f.options.Regions = append(f.options.Regions, client.Region{Name: name, Steering: strings.Split(addresses, ",")})
	}
	if len(f.steering) == 0 {
		if err := f.readDeployment(); err != nil {
			return fmt.Errorf("without --steering: %w", err)
		}
	} else if f.options.Token == "" {
		return errors.New("--steering needs a token in SPILLWAY_TOKEN or --token-file")
	}
	return f.readAuthorities()
}

// readDeployment takes the steering addresses from the configuration, and what else is missing from its secrets.
func (f *watchFlags) readDeployment() error {
	deployment, err := f.configFile.loadConfig()
	if err != nil {
		return err
	}
	for _, region := range deployment.Regions {
		var addresses []string
		for _, node := range region.Steering {
			addresses = append(addresses, node.ViewerAddress)
		}
		f.options.Regions = append(f.options.Regions, client.Region{Name: region.Name, Steering: addresses})
	}
	directory := secrets.Directory(deployment.SecretsDirectory)
	// A viewer with its own token may have the configuration without the secrets.
	if _, err := os.Stat(directory.GetTrustPath()); err == nil {
		f.caPath = cmp.Or(f.caPath, directory.GetTrustPath())
	}
	if f.options.Token != "" {
		return nil
	}
	keys, err := directory.ReadTokenKeys()
	if err != nil {
		return err
	}
	f.options.Token, err = auth.MintToken(keys[0], auth.Claims{
		Audience: auth.AudienceUDP, Channels: []string{f.options.Channel}, ExpiresAt: time.Now().Add(watchTokenLifetime),
	})
	return err
}

func (f *watchFlags) readAuthorities() (err error) {
	if f.caPath != "" {
		f.options.LoadTLSConfig = f.loadTLSConfig
		f.options.TLSConfig, err = f.loadTLSConfig()
	}
	return err
}

func (f *watchFlags) loadTLSConfig() (*tls.Config, error) {
	text, err := os.ReadFile(f.caPath)
	if err != nil {
		return nil, err
	}
	authorities, err := x509.SystemCertPool()
	if err != nil {
		return nil, err
	}
	if !authorities.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("--ca-file %s contains no PEM certificate", f.caPath)
	}
	return &tls.Config{RootCAs: authorities}, nil
}

func (f *watchFlags) runWatch(command *cobra.Command) (err error) {
	signal.Ignore(syscall.SIGPIPE) // A closed standard output then fails like any other output.
	ctx := command.Context()
	if f.duration > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, f.duration)
		defer cancel()
	}
	f.options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
	// A player at the other end of a pipe starts sooner with parts. A file is better without those of a segment that is then skipped.
	f.options.Parts, f.options.KeepCodecs = f.outputPath == "-" && !f.options.Download, f.outputPath != "" && !f.settings.IsRaw
	if f.outputPath != "" && f.outputPath != "-" || f.options.Download {
		f.options.ReplayStartDelay = 4 * time.Second // A recording needs its quality more than a quick start.
	}
	stream, err := client.OpenStream(ctx, f.options)
	if err != nil {
		return newUsageError("%w", err)
	}
	defer stream.Close()
	f.settings.Events = command.OutOrStdout()
	f.settings.RequestedTracks = map[client.TrackKind]string{client.TrackAudio: f.options.Audio, client.TrackSubtitles: f.options.Subtitles}
	if f.outputPath == "-" {
		f.settings.Events, f.settings.Media = command.ErrOrStderr(), command.OutOrStdout()
	}
	for _, output := range []struct {
		path   string
		writer *io.Writer
	}{{f.outputPath, &f.settings.Media}, {f.subtitlesPath, &f.settings.Subtitles}} {
		if output.path == "" || *output.writer != nil {
			continue
		}
		file, openError := os.OpenFile(output.path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o666)
		if openError != nil {
			return openError
		}
		defer func() { err = errors.Join(err, file.Close()) }()
		*output.writer = file
	}
	return watch.Run(ctx, stream, f.settings)
}
