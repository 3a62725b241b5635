package main

import (
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"github.com/bolero-sports/spillway/internal/operations/dashboard"
)

func newDashboardCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "dashboard",
		Short: "Serve a live web page about the deployment",
		Long: "Serve a live web page about the deployment. It has no authentication, so it listens only on loopback.\n" +
			"To see it from another machine, forward the port: ssh -L 7080:localhost:7080 HOST",
		Args: cobra.NoArgs,
	}
	configFile := addConfigFlag(command)
	port := command.Flags().Uint16("port", 7080, "TCP port on 127.0.0.1; 0 picks a free one")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if _, err := configFile.loadConfig(); err != nil {
			return err
		}
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(*port)})
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Dashboard: http://%s/\n", listener.Addr())
		return dashboard.Serve(command.Context(), listener, configFile.path)
	}
	return command
}
