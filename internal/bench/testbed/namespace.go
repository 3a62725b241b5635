// Package testbed holds what the peer benchmarks share: network namespaces, and alternating runs.
package testbed

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"net/netip"
	"os/exec"
	"slices"
	"strings"
)

// InterfaceName is the name of the veth interface inside each namespace of a Pair.
const InterfaceName = "veth0"

// ClientPrefix holds further addresses of a Pair's client namespace.
var ClientPrefix = netip.MustParsePrefix("100.64.0.0/10")

// Namespace is a network namespace. Creating one needs root and iproute2.
type Namespace struct {
	Name    string
	Address netip.Addr
}

// Pair is two namespaces joined by a veth pair with an MTU of 1500 bytes.
type Pair struct {
	Server, Client Namespace
}

// NewPair creates a Pair under unique names. The caller must close it.
func NewPair() (*Pair, error) {
	prefix := "spillway-" + strings.ToLower(rand.Text()[:8])
	// 198.18.0.0/15 is reserved for benchmarks by RFC 2544.
	pair := &Pair{
		Server: Namespace{prefix + "-server", netip.MustParseAddr("198.18.0.1")},
		Client: Namespace{prefix + "-client", netip.MustParseAddr("198.18.0.2")},
	}
	commands := []string{
		"netns add " + pair.Server.Name,
		"netns add " + pair.Client.Name,
		fmt.Sprintf("link add %[1]s netns %[2]s type veth peer name %[1]s netns %[3]s", InterfaceName, pair.Server.Name, pair.Client.Name),
	}
	for _, namespace := range []Namespace{pair.Server, pair.Client} {
		commands = append(commands,
			fmt.Sprintf("-n %s address add %s/24 dev %s", namespace.Name, namespace.Address, InterfaceName),
			fmt.Sprintf("-n %s link set %s up", namespace.Name, InterfaceName),
			fmt.Sprintf("-n %s link set lo up", namespace.Name))
	}
	commands = append(commands,
		fmt.Sprintf("-n %s route add local %s dev lo", pair.Client.Name, ClientPrefix),
		fmt.Sprintf("-n %s route add %s via %s", pair.Server.Name, ClientPrefix, pair.Client.Address))
	for _, command := range commands {
		if err := runCommand(exec.Command("ip", strings.Fields(command)...)); err != nil {
			_ = pair.Close() // The first error is the cause of any that follow.
			return nil, fmt.Errorf("create network namespaces, which needs root and iproute2: %w", err)
		}
	}
	return pair, nil
}

// Close deletes both namespaces.
func (p *Pair) Close() error {
	return errors.Join(
		runCommand(exec.Command("ip", "netns", "delete", p.Server.Name)),
		runCommand(exec.Command("ip", "netns", "delete", p.Client.Name)),
	)
}

// NewCommand returns a command that runs program inside the namespace, under the command's own process ID.
func (n *Namespace) NewCommand(program string, arguments ...string) *exec.Cmd {
	return exec.Command("ip", slices.Concat([]string{"netns", "exec", n.Name, program}, arguments)...)
}

// Run runs program inside the namespace until it exits. An error includes its output.
func (n *Namespace) Run(program string, arguments ...string) error {
	return runCommand(n.NewCommand(program, arguments...))
}

func runCommand(command *exec.Cmd) error {
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", command, err, bytes.TrimSpace(output))
	}
	return nil
}
