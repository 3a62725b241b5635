package main

import (
	"cmp"
	"os"

	"github.com/spf13/cobra"

	"github.com/bolero-sports/spillway/internal/config"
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
