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
		Example: "  spillway token final > viewer.token\n  spillway token final --protocol hls --lifetime 30m\n  spillway token final --subject account-4711 --max-sessions 2 --client-prefix 203.0.113.0/24",
		Args:    cobra.MinimumNArgs(1),
	}
	configFile := addConfigFlag(command)
	protocol := command.Flags().String("protocol", "udp", "udp for the watch command and the client library, hls for a URL, or backend for the placement API")
	lifetime := command.Flags().Duration("lifetime", 6*time.Hour, "time until the token expires")
	sessionLifetime := command.Flags().Duration("session-lifetime", 0, "time until its sessions end (default: 4h after the token expires)")
	subject := command.Flags().String("subject", "", "identifier of the viewer")
	maxSessions := command.Flags().Int("max-sessions", 0, "most concurrent sessions of the subject in the whole fleet (default: no limit)")
	clientPrefixes := command.Flags().StringSlice("client-prefix", nil, "IP address or prefix from which the token plays; give one of each family for a dual-stack viewer")
	requirePositiveFlags(command, "lifetime")
	command.RunE = func(command *cobra.Command, channels []string) error {
		claims, err := newTokenClaims(channels, *protocol, *lifetime)
		if err != nil {
			return newUsageError("%w", err)
		}
		claims.Subject = *subject
		if claims.Limits, err = newTokenLimits(command, *maxSessions, *clientPrefixes); err != nil {
			return newUsageError("%w", err)
		}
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

func newTokenLimits(command *cobra.Command, maxSessions int, clientPrefixes []string) (auth.Limits, error) {
	limits := auth.Limits{MaxSessions: maxSessions}
	if command.Flags().Changed("max-sessions") && (maxSessions < 1 || maxSessions > auth.MaxSessionLimit) {
		return limits, fmt.Errorf("--max-sessions must be from 1 to %d, got %d", auth.MaxSessionLimit, maxSessions)
	}
	if count := len(clientPrefixes); command.Flags().Changed("client-prefix") && (count < 1 || count > auth.MaxClientPrefixCount) {
		return limits, fmt.Errorf("--client-prefix must have 1 to %d prefixes, got %d", auth.MaxClientPrefixCount, count)
	}
	for _, text := range clientPrefixes {
		prefix, err := auth.ParseClientPrefix(text)
		if err != nil {
			return limits, fmt.Errorf("--client-prefix: %w", err)
		}
		limits.ClientPrefixes = append(limits.ClientPrefixes, prefix)
	}
	return limits, nil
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
