package sandbox

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"

	"github.com/prometheus/procfs"

	"github.com/bolero-sports/spillway/internal/system/lan"
	"github.com/bolero-sports/spillway/test/campaign/record"
)

// With service addresses, the edges and steering nodes are ports of one bridge. They still reach each other through the router.
const serviceAddressFormat, hardwareAddressFormat = "198.18.1.%d", "02:02:00:00:00:%02x"

func (s *Sandbox) createBridge() error {
	if !s.options.HasServiceAddresses {
		return nil
	}
	return runSteps(
		func() error { return writeIPSetting("conf/all/send_redirects", "0") },
		func() error { return writeIPSetting("conf/default/send_redirects", "0") },
		func() error {
			return runBatch(exec.Command, "link add "+lan.InterfaceName+" address 02:00:00:00:00:01 type bridge",
				"address add "+ViewerAddress+" dev "+lan.InterfaceName, "link set "+lan.InterfaceName+" up")
		})
}

// listRouterCommands returns the commands of ip that give the router a route to the node.
func (n *Node) listRouterCommands() []string {
	if n.serviceHost == "" {
		return []string{fmt.Sprintf("address add %s peer %s dev %s", ViewerAddress, n.Host, n.Name)}
	}
	device := " dev " + lan.InterfaceName
	return []string{"link set " + n.Name + " master " + lan.InterfaceName, "route add " + n.Host + device, "route add " + n.serviceHost + device}
}

func (n *Node) listServiceAddresses() []netip.Addr {
	if n.serviceHost == "" {
		return nil
	}
	return []netip.Addr{netip.MustParseAddr(n.serviceHost)}
}

// ListProcessIDs returns the machine's processes. The last is the node, unless its supervisor is about to start it.
func (n *Node) ListProcessIDs() []int {
	processIDs := []int{n.GetProcessID()}
	if n.serviceHost == "" || processIDs[0] == 0 {
		return processIDs
	}
	processes, _ := procfs.AllProcs() // It fails only without /proc, which the sandbox has read before.
	for _, candidate := range processes {
		if status, _ := candidate.Stat(); status.PPID == processIDs[0] {
			processIDs = append(processIDs, candidate.PID)
		}
	}
	return processIDs
}

// recordSupervisedExits records the exits that a supervisor has hidden. No fault strikes a node without its supervisor.
func (n *Node) recordSupervisedExits() error {
	if n.serviceHost == "" {
		return nil
	}
	log, err := os.ReadFile(n.getPath(".log"))
	for line := range bytes.Lines(log) {
		if bytes.Contains(line, []byte("node exited")) {
			n.sandbox.recorder.AddFailure("%s exited by itself: %s", n.Name, bytes.TrimSpace(line))
		}
	}
	return err
}

// FindServingEdge returns the edge whose kernel has the other end of connection, or "".
func (s *Sandbox) FindServingEdge(connection net.Conn) string {
	const established = 1
	client, server := connection.LocalAddr().(*net.TCPAddr), connection.RemoteAddr().(*net.TCPAddr)
	for _, edge := range s.ListNodes(record.RoleEdge) {
		files, err := procfs.NewFS(fmt.Sprint("/proc/", edge.GetProcessID()))
		if err != nil {
			continue
		}
		sockets, _ := files.NetTCP() //nolint:staticcheck // Netlink would need a thread in the namespace. A process that has just exited has none.
		for _, socket := range sockets {
			if socket.St == established && socket.RemPort == uint64(client.Port) && socket.RemAddr.Equal(client.IP) && socket.LocalAddr.Equal(server.IP) {
				return edge.Name
			}
		}
	}
	return ""
}

// RecordHolders records which machines answer ARP for each service address, until ctx ends.
func (s *Sandbox) RecordHolders(ctx context.Context) {
	var addresses []netip.Addr
	names := map[string]string{}
	for index, node := range s.nodes {
		addresses = append(addresses, node.listServiceAddresses()...)
		names[node.serviceHost], names[fmt.Sprintf(hardwareAddressFormat, index)] = node.Name, node.Name
	}
	if len(addresses) == 0 {
		return
	}
	router, err := lan.OpenOwnNamespace()
	if err == nil {
		defer router.Close()
		err = router.WatchHolders(ctx, addresses, func(reply lan.HolderReply) {
			s.recorder.Update(func(run *record.Record) {
				run.AddHolderReply(names[reply.Address.String()], names[reply.HardwareAddress], reply.RequestNumber, s.recorder.GetTime())
			})
		})
	}
	if err != nil {
		s.recorder.AddFailure("watch the holders of the service addresses: %v", err)
	}
}
