package main

import (
	"context"
	"errors"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/node/telemetry"
	"github.com/bolero-sports/spillway/internal/publisher"
	"github.com/bolero-sports/spillway/internal/system/disk"
)

func newPublishCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "publish",
		Short: "Send channels to the origin",
		Long: "Send channels to the origin.\n\nEvery segment waits in the spool directory until two replicas have saved it. " +
			"After a restart, each channel continues where it stopped.",
		Example: "  spillway publish --channel match\n  spillway publish --channel match --renditions 400kbps,2Mbps --history 10m\n" +
			"  spillway publish --listen 127.0.0.1:8080\n  spillway publish --channel match --pull https://origin.example.com/match/master.m3u8",
		Args: cobra.NoArgs,
	}
	common, source, server := addPublisherFlags(command), addSyntheticFlags(command), addListenFlags(command)
	command.MarkFlagsOneRequired("channel", "plan", "listen")
	command.RunE = func(*cobra.Command, []string) error {
		if err := server.checkSource(command); err != nil {
			return err
		}
		if server.address != "" || len(server.pullURLs) > 0 {
			return server.runIngest(common, source.template.SegmentDuration, source.channels)
		}
		plan, err := source.buildPlan()
		if err != nil {
			return newUsageError("%w", err)
		}
		return common.runPublisher(func(ctx context.Context, p *publisher.Publisher) error {
			if source.isHistoryOnly {
				return publisher.SaveHistory(ctx, p, plan)
			}
			if err := publisher.RunPlan(ctx, p, plan, source.start); !errors.Is(err, context.Canceled) {
				return err
			}
			return nil
		})
	}
	return command
}

// publisherFlags are the flags that every source of segments shares.
type publisherFlags struct {
	command     *cobra.Command
	configFile  *configFlag
	impairments *impairFlag
	options     publisher.Options
	eventsPath  string
}

func addPublisherFlags(command *cobra.Command) *publisherFlags {
	f := &publisherFlags{command: command, configFile: addConfigFlag(command), impairments: addImpairFlag(command)}
	f.options.MaxSpoolSize = publisher.DefaultMaxSpoolSize
	command.Flags().StringVar(&f.options.SpoolDirectory, "spool", "spool", "`directory` for segments that the origin has not yet saved")
	command.Flags().Var(&f.options.MaxSpoolSize, "max-spool-size", "limit of the spool directory")
	command.Flags().StringVar(&f.eventsPath, "events", "", "append a JSON line per upload and acknowledgement to `file`; - is standard output")
	return f
}

// runPublisher uploads what source submits, until source returns.
func (f *publisherFlags) runPublisher(source func(context.Context, *publisher.Publisher) error) (runErr error) {
	deployment, err := f.configFile.loadConfig()
	if err != nil {
		return err
	}
	network, err := f.impairments.openNetwork()
	if err != nil {
		return err
	}
	options := &f.options
	if options.HTTPClient, err = node.NewClient(deployment, pki.RolePublisher, network); err != nil {
		return err
	}
	for _, origin := range deployment.Origins {
		options.OriginAddresses = append(options.OriginAddresses, origin.Address)
	}
	options.Logger = telemetry.NewLogger(openLogQueue(f.command), deployment.LogLevel)
	if f.eventsPath == "-" {
		defer f.setEventOutput(f.command.OutOrStdout())(&runErr)
	} else if f.eventsPath != "" {
		file, err := os.OpenFile(f.eventsPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, disk.FileMode)
		if err != nil {
			return err
		}
		defer file.Close()
		defer f.setEventOutput(file)(&runErr)
	}
	p, err := publisher.Open(*options)
	if err != nil {
		return err
	}
	defer p.Close()
	return p.RunSource(f.command.Context(), func(ctx context.Context) error { return source(ctx, p) })
}

// setEventOutput writes a regular file directly, so that a crash loses no event. The reader of anything else must not delay uploads.
func (f *publisherFlags) setEventOutput(output io.Writer) (flushEvents func(runErr *error)) {
	queue := telemetry.NewLogQueue(output)
	if !isRegularFile(output) {
		output = queue
	}
	f.options.OnEvent = publisher.NewEventWriter(output, f.options.Logger)
	return func(runErr *error) {
		// Only a signal or a failure limits the wait for a slow reader.
		if *runErr == nil {
			queue.WaitUntilEmpty(f.command.Context())
		}
		queue.Flush()
	}
}

func isRegularFile(output io.Writer) bool {
	file, isFile := output.(*os.File)
	if !isFile {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode().IsRegular()
}
