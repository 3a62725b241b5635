package main

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"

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

// addChoicesFlag adds a flag that selects some of choices, in any letter case, and by default all.
func addChoicesFlag(command *cobra.Command, values *[]string, name string, choices []string, usage string) {
	command.Flags().StringSliceVar(values, name, choices, usage)
	addFlagCheck(command, func() error {
		for index, value := range *values {
			if (*values)[index] = strings.ToLower(strings.TrimSpace(value)); !slices.Contains(choices, (*values)[index]) {
				return newUsageError("--%s must be among %v, got %q", name, choices, value)
			}
		}
		return nil
	})
}

// requirePositiveFlags refuses 0 for the named counts and durations. prepareNumericFlags refuses negative ones.
func requirePositiveFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		value := command.Flag(name).Value
		addFlagCheck(command, func() error {
			if text := value.String(); text == "0" || text == "0s" {
				return newUsageError("--%s must be positive, got %s", name, text)
			}
			return nil
		})
	}
}

// addFlagCheck runs check after the flags are parsed.
func addFlagCheck(command *cobra.Command, check func() error) {
	runEarlierChecks := command.PreRunE
	command.PreRunE = func(command *cobra.Command, arguments []string) error {
		if err := check(); err != nil || runEarlierChecks == nil {
			return err
		}
		return runEarlierChecks(command, arguments)
	}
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

// prepareNumericFlags applies durationValue to command and its subcommands, and refuses every negative count or duration.
func prepareNumericFlags(command *cobra.Command) {
	for _, subcommand := range command.Commands() {
		prepareNumericFlags(subcommand)
	}
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if flag.Value.Type() == "duration" {
			flag.Value = durationValue{flag.Value}
		} else if flag.Value.Type() != "int" {
			return
		}
		if flag.DefValue == "0s" {
			flag.DefValue = "0" // The help text omits this default for any type.
		}
		addFlagCheck(command, func() error {
			if strings.HasPrefix(flag.Value.String(), "-") {
				return newUsageError("--%s must not be negative, got %s", flag.Name, flag.Value)
			}
			return nil
		})
	})
}
