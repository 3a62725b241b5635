package sandbox

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"slices"

	"github.com/prometheus/procfs"
	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"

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
	return []string{"link set " + n.Name + " master " + lan.InterfaceName, "route replace " + n.Host + device, "route replace " + n.serviceHost + device}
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

// recordSupervisedExits records the exits that a supervisor has hidden. Only `spillway restart` ends a node without its supervisor.
func (n *Node) recordSupervisedExits() error {
	if n.serviceHost == "" {
		return nil
	}
	log, err := os.ReadFile(n.getPath(".log"))
	restartCount := n.restartCount
	for line := range bytes.Lines(log) {
		if !bytes.Contains(line, []byte("node exited")) {
			continue
		}
		if restartCount > 0 && bytes.Contains(line, []byte(`"error":null`)) {
			restartCount--
		} else {
			n.sandbox.recorder.AddFailure("%s exited by itself: %s", n.Name, bytes.TrimSpace(line))
		}
	}
	return err
}

// FindServingEdge returns the edge whose kernel has the other end of connection, or "".
func (s *Sandbox) FindServingEdge(connection net.Conn) string {
	for _, edge := range s.ListNodes(record.RoleEdge) {
		if edge.GetProcessID() != 0 && edge.hasEstablishedSocket(connection.RemoteAddr().(*net.TCPAddr), connection.LocalAddr().(*net.TCPAddr)) {
			return edge.Name
		}
	}
	return ""
}

// hasEstablishedSocket looks up one IPv4 socket with sock_diag(7). /proc/net/tcp and netlink.SocketGet scan the table
// of the whole machine instead, which takes 25 ms and saturates the campaign's cores during a surge.
func (n *Node) hasEstablishedSocket(local, remote *net.TCPAddr) bool {
	namespace, err := netns.GetFromName(n.Name)
	if err != nil {
		return false
	}
	defer namespace.Close()
	socket, err := nl.GetNetlinkSocketAt(namespace, netns.None(), unix.NETLINK_INET_DIAG)
	if err != nil {
		return false
	}
	defer socket.Close()
	// This is struct inet_diag_req_v2, with any state, interface and cookie.
	query := []byte{unix.AF_INET, unix.IPPROTO_TCP, 0, 0, 0xff, 0xff, 0xff, 0xff}
	query = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(query, uint16(local.Port)), uint16(remote.Port))
	query = slices.Concat(query, local.IP.To4(), make([]byte, 12), remote.IP.To4(), make([]byte, 12+4), bytes.Repeat([]byte{0xff}, 8))
	request := nl.NewNetlinkRequest(nl.SOCK_DIAG_BY_FAMILY, 0)
	request.Sockets = map[int]*nl.SocketHandle{unix.NETLINK_INET_DIAG: {Socket: socket}}
	request.AddRawData(query)
	// The second byte of a reply is the socket's state.
	replies, err := request.Execute(unix.NETLINK_INET_DIAG, nl.SOCK_DIAG_BY_FAMILY)
	return err == nil && len(replies) == 1 && replies[0][1] == netlink.TCP_ESTABLISHED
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
