package main

import (
	"cmp"
	"errors"
	"io/fs"
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/config/units"
)

// configFlag is the --config flag.
type configFlag struct {
	path string
}

func addConfigFlag(command *cobra.Command) *configFlag {
	flag := &configFlag{}
	defaultPath := cmp.Or(os.Getenv("SPILLWAY_CONFIG"), "spillway.yaml")
	command.PersistentFlags().StringVarP(&flag.path, "config", "c", defaultPath, "configuration `file`; SPILLWAY_CONFIG sets the default")
	return flag
}

// loadConfig loads the file. Its errors are usage errors.
func (f *configFlag) loadConfig() (*config.Config, error) {
	deployment, err := config.Load(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, newUsageError("%w; name the configuration with --config, or write one with `spillway init`", err)
	}
	if err != nil {
		return nil, newUsageError("%w", err)
	}
	return deployment, nil
}

// requireFlags marks flags of command as required.
func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

const selectorHelp = "A selector is the name, role, region or host of a node."

// selectNodes loads the configuration and returns the nodes that match selectors, or all nodes if there are none.
func (f *configFlag) selectNodes(selectors []string) (*config.Config, []config.Node, error) {
	deployment, err := f.loadConfig()
	if err != nil {
		return nil, nil, err
	}
	nodes, err := deployment.SelectNodes(selectors)
	if err != nil {
		return nil, nil, newUsageError("%s: %w", f.path, err)
	}
	return deployment, nodes, nil
}

// addSettingsFlag adds --set to a command that starts its own nodes.
func addSettingsFlag(command *cobra.Command, settings *[]string) {
	command.Flags().StringArrayVar(settings, "set", nil, "override the nodes' configuration with `section.key=value`; repeatable")
}

// durationValue makes a duration flag accept the syntax of the configuration file, such as "30 S".
type durationValue struct{ pflag.Value }

func (v durationValue) Set(text string) error {
	duration, err := units.ParseDuration(text)
	if err != nil {
		return err
	}
	return v.Value.Set(duration.String())
}

// wrapDurationFlags applies durationValue to command and its subcommands.
func wrapDurationFlags(command *cobra.Command) {
	for _, subcommand := range command.Commands() {
		wrapDurationFlags(subcommand)
	}
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if flag.Value.Type() != "duration" {
			return
		}
		flag.Value = durationValue{flag.Value}
		if flag.DefValue == "0s" {
			flag.DefValue = "0" // The help text omits this default for any type.
		}
	})
}
