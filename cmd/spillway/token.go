package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/node/secrets"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
)

func newTokenCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "token CHANNEL...",
		Short:   "Print a playback token",
		Long:    "Print a playback token for the named channels, or for every channel if the name is '*'.",
		Example: "  spillway token final > viewer.token\n  spillway token final --protocol hls --lifetime 30m",
		Args:    cobra.MinimumNArgs(1),
	}
	configFile := addConfigFlag(command)
	protocol := command.Flags().String("protocol", "udp", "udp for the watch command and the client library, hls for a URL, or backend for the placement API")
	lifetime := command.Flags().Duration("lifetime", 6*time.Hour, "time until the token expires")
	sessionLifetime := command.Flags().Duration("session-lifetime", 0, "time until its sessions end (default: 4h after the token expires)")
	subject := command.Flags().String("subject", "", "identifier of the viewer")
	requirePositiveFlags(command, "lifetime")
	command.RunE = func(command *cobra.Command, channels []string) error {
		claims, err := newTokenClaims(channels, *protocol, *lifetime)
		if err != nil {
			return newUsageError("%w", err)
		}
		claims.Subject = *subject
		if *sessionLifetime > 0 {
			claims.SessionExpiresAt = time.Now().Add(*sessionLifetime)
		}
		deployment, err := configFile.loadConfig()
		if err != nil {
			return err
		}
		keys, err := secrets.Directory(deployment.SecretsDirectory).ReadTokenKeys()
		if err != nil {
			return err
		}
		token, err := auth.MintToken(keys[0], claims)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), token)
		return err
	}
	return command
}

func newTokenClaims(channels []string, protocol string, lifetime time.Duration) (auth.Claims, error) {
	audience, isKnown := map[string]auth.Audience{"udp": auth.AudienceUDP, "hls": auth.AudienceHLS, "backend": auth.AudienceBackend}[strings.ToLower(protocol)]
	if !isKnown {
		return auth.Claims{}, fmt.Errorf("--protocol must be udp, hls or backend, got %q", protocol)
	}
	for _, channel := range channels {
		if err := media.ValidateChannelName(channel); err != nil && channel != auth.AllChannels {
			return auth.Claims{}, err
		}
	}
	return auth.Claims{Audience: audience, Channels: channels, ExpiresAt: time.Now().Add(lifetime)}, nil
}
