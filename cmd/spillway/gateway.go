package main

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"time"

	"github.com/spf13/cobra"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/client/gateway"
	"github.com/bolero-sports/spillway/internal/operations/watch"
)

func newGatewayCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "gateway CHANNEL",
		Short: "Give a local HLS player a channel over UDP",
		Long: "Print a loopback HLS address on standard output, and serve the channel there until Ctrl-C.\n" +
			"Add ?replay=10m to the address for a replay. Events go to standard error.\n\n" +
			"The deployment and the token are found as for watch. --token-file is read again before its token expires.",
		Example: "  spillway gateway final\n" +
			"  spillway gateway final --steering a.example.com:443 --token-file viewer.token --listen 127.0.0.1:8080",
		Args: cobra.ExactArgs(1),
	}
	f := addStreamFlags(command)
	listenAddress := command.Flags().String("listen", "127.0.0.1:0", "loopback `address` to serve on; port 0 selects a free one")
	command.Flags().BoolVar(&f.settings.IsJSON, "json", false, "print each event as a JSON object")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		address, err := netip.ParseAddrPort(*listenAddress)
		if err != nil {
			return newUsageError("--listen must be like 127.0.0.1:8080, got %q", *listenAddress)
		}
		f.options.Channel = arguments[0]
		initial := *f
		if err := f.completeOptions(); err != nil {
			return newUsageError("%w", err)
		}
		f.options.RefreshToken = func(context.Context) (string, error) {
			current := initial
			err := current.completeOptions()
			return current.options.Token, err
		}
		return f.runGateway(command, address)
	}
	return command
}

func (f *watchFlags) runGateway(command *cobra.Command, address netip.AddrPort) error {
	logOutput := openLogQueue(command)
	startTime, logger := time.Now(), slog.New(slog.NewTextHandler(logOutput, nil))
	f.options.Logger, f.settings = logger, watch.Settings{Events: logOutput, IsJSON: f.settings.IsJSON}
	server, err := gateway.Start(gateway.Options{
		Stream: f.options, Address: address,
		// A closed log must not end playback.
		HandleEvent: func(event client.Event) { _ = f.settings.PrintEvent(time.Since(startTime), event) },
		HandleError: func(err error) { logger.Error("playback ended", "error", err) },
	})
	if err != nil {
		return err
	}
	defer server.Close()
	fmt.Fprintln(command.OutOrStdout(), server.GetURL())
	<-command.Context().Done()
	return nil
}
