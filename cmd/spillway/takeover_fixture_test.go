package main

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node/secrets"
	"github.com/bolero-sports/spillway/internal/operations"
	"github.com/bolero-sports/spillway/internal/operations/takeover/dataplane"
	"github.com/bolero-sports/spillway/internal/operations/takeover/lease"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/system/lan"
	"github.com/bolero-sports/spillway/internal/system/process"
	"github.com/bolero-sports/spillway/internal/system/wait"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

// linkDeployment runs edge-N on machine N of a private Ethernet link, and steering-N on the first three. Each has an IPv4 and an
// IPv6 service address. The link's router has the other nodes and the viewers.
type linkDeployment struct {
	*testDeployment
	router, ownNamespace *lan.Namespace
	// machines and supervisors are indexed from 1.
	machines    []*lan.Machine
	supervisors []*process.Process
	// isStarved is set once this process has waited for a core for a third of a lease.
	isStarved           atomic.Bool
	viewerCount         int
	hasOneViewerAddress bool
	// resetCount includes the resets after which net/http repeats a request without an error.
	resetCount atomic.Int64
}

func getIPv6Twin(address netip.Addr) netip.Addr {
	return netip.MustParseAddr(fmt.Sprint("2001:db8::", address.As4()[3]))
}

func initLinkDeployment(t *testing.T, machineCount, maxViewers int) *linkDeployment {
	testutil.SkipIfShort(t)
	testutil.SkipWithoutIPv6(t)
	router, err := lan.NewNamespace()
	if err == nil {
		t.Cleanup(func() { router.Close() })
		err = router.CallInside(dataplane.CheckKernel)
	}
	if err != nil {
		testutil.SkipOutsideCI(t, err.Error())
	}
	network := testutil.RequireValue(lan.NewNetwork(router, lan.InterfaceName, netip.MustParsePrefix("198.18.0.99/24"), netip.MustParsePrefix("2001:db8::99/64")))
	t.Cleanup(func() { network.Close() })
	d := &linkDeployment{testDeployment: &testDeployment{workspace: newWorkspace(t)}, router: router, machines: []*lan.Machine{nil}, supervisors: make([]*process.Process, 1+machineCount)}
	d.ownNamespace = testutil.RequireValue(lan.OpenOwnNamespace())
	t.Cleanup(func() { d.ownNamespace.Close() })
	d.environment = []string{testResolverVariable + "=1"}
	var hosts []string
	for address := netip.MustParseAddr("198.18.0.1"); len(hosts) < machineCount; address = address.Next() {
		d.machines = append(d.machines, testutil.RequireValue(network.AddMachine(netip.PrefixFrom(address, 24), netip.PrefixFrom(getIPv6Twin(address), 64))))
		hosts = append(hosts, address.String())
	}
	testutil.RequireSuccess(t, errors.Join(router.WriteSettings(map[string]string{"ipv6/ip_nonlocal_bind": "1"}), router.CallInside(func() (err error) {
		for _, prefix := range []string{"100.64.0.0/16", "2001:db8:1::/64"} {
			err = errors.Join(err, netlink.RouteAdd(&netlink.Route{
				LinkIndex: 1, Dst: testutil.RequireValue(netlink.ParseIPNet(prefix)), Type: unix.RTN_LOCAL, Table: unix.RT_TABLE_LOCAL, Scope: netlink.SCOPE_HOST,
			}))
		}
		return err
	})))
	d.requireCommand("init", "--hosts", strings.Join(hosts, ","), "--service-addresses", "198.18.0.101-198.18.0.120",
		"--edge-max-viewers", fmt.Sprint(maxViewers), "--edge-capacity", "10Gbps")
	d.config = testutil.RequireValue(config.Load(d.getPath("spillway.yaml")))
	d.secrets = secrets.Directory(d.config.SecretsDirectory)
	addIPv6 := func(viewerAddress *string, addresses *[]netip.Addr) {
		*addresses = append(*addresses, getIPv6Twin((*addresses)[0]))
		*viewerAddress = testutil.FormatDualStackName((*addresses)[0], (*addresses)[1]) + ":443"
	}
	region := &d.config.Regions[0]
	for index := range region.Edges {
		addIPv6(&region.Edges[index].ViewerAddress, &region.Edges[index].ServiceAddresses)
	}
	for index := range region.Steering {
		addIPv6(&region.Steering[index].ViewerAddress, &region.Steering[index].ServiceAddresses)
		d.config.Origins[index].Address, region.Shields[index].Address = fmt.Sprint("198.18.0.99:710", index), fmt.Sprint("198.18.0.99:720", index)
	}
	d.config.Edge.CPUBudget = false // Other tests share the cores.
	d.config.Takeover.Command = []string{"sh", "-c", `echo "$*" >>takeover.log`, "sh"}
	testutil.RequireSuccess(t, errors.Join(config.Write(d.getPath("spillway.yaml"), d.config), d.secrets.RenewCertificates(d.config.ListViewerHosts())))
	return d
}

func startLinkDeployment(t *testing.T, machineCount, maxViewers int) *linkDeployment {
	return startLinkDeploymentWithRendition(t, machineCount, maxViewers, "100kbps")
}

func startLinkDeploymentWithRendition(t *testing.T, machineCount, maxViewers int, bitrate string) *linkDeployment {
	d := initLinkDeployment(t, machineCount, maxViewers)
	t.Cleanup(func() {
		if log := d.readFile("cluster.log"); t.Failed() || strings.Contains(log, "DATA RACE") || strings.Contains(log, "panic: ") {
			t.Errorf("the machines' log:\n%s", log)
		}
	})
	d.startInside(d.router, "cluster")
	for number := 1; number <= machineCount; number++ {
		d.startMachine(number)
	}
	d.waitUntilReady()
	go d.watchScheduler()
	d.startInside(d.router, "publish", "--channel", testChannel, "--renditions", bitrate, "--history", "6s")
	return d
}

func (d *linkDeployment) startInside(namespace *lan.Namespace, arguments ...string) *process.Process {
	logFile := testutil.RequireValue(os.OpenFile(d.getPath(arguments[0]+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
	defer logFile.Close()
	command := d.newCommand(arguments...)
	command.Stdout, command.Stderr = logFile, logFile
	child := testutil.RequireValue(process.StartFromThread(command, namespace.MoveThread))
	d.t.Cleanup(child.Kill)
	return child
}

func (d *linkDeployment) startMachine(number int) {
	d.supervisors[number] = d.startInside(d.machines[number].Namespace, "cluster")
}

// signalNode does nothing for a node that does not exist.
func (d *linkDeployment) signalNode(nodeName string, signal syscall.Signal) {
	if processIDs := d.listProcessIDs(nodeName); len(processIDs) > 0 {
		testutil.RequireSuccess(d.t, syscall.Kill(processIDs[len(processIDs)-1], signal))
	}
}

func (d *linkDeployment) signalMachine(number int, signal syscall.Signal) {
	d.signalNode(fmt.Sprint("edge-", number), signal)
	d.signalNode(fmt.Sprint("steering-", number), signal)
	testutil.RequireSuccess(d.t, d.supervisors[number].Signal(signal))
}

func (d *linkDeployment) runInside(namespace *lan.Namespace, arguments ...string) (output string, exitCode int) {
	testutil.RequireSuccess(d.t, namespace.CallInside(func() error {
		output, exitCode = d.runCommand(arguments...)
		return nil
	}))
	return output, exitCode
}

func (d *linkDeployment) waitUntilReady() {
	if output, exitCode := d.runInside(d.router, "status", "--wait", "1m"); exitCode != exitSuccess {
		d.t.Fatal(output)
	}
}

func (d *linkDeployment) countViewers(edgeName string) int {
	output, _ := d.runInside(d.router, "status", "--json", edgeName)
	var statuses []operations.NodeStatus
	testutil.RequireSuccess(d.t, json.NewDecoder(strings.NewReader(output)).Decode(&statuses))
	if statuses[0].DecodeDetails(); statuses[0].Edge == nil {
		return 0
	}
	return statuses[0].Edge.ViewerCount
}

func (d *linkDeployment) waitForViewerCount(expected int, edgeNames ...string) error {
	return wait.PollUntilSuccess(d.t.Context(), 500*time.Millisecond, 90*time.Second, func() error {
		total := 0
		for _, edgeName := range edgeNames {
			total += d.countViewers(edgeName)
		}
		if total != expected {
			return fmt.Errorf("%v have %d viewers, expected %d", edgeNames, total, expected)
		}
		return nil
	})
}

func (d *linkDeployment) watchScheduler() {
	const interval = 10 * time.Millisecond
	for startTime := time.Now(); wait.Sleep(d.t.Context(), interval) == nil; startTime = time.Now() {
		if time.Since(startTime) > interval+lease.Duration/3 {
			d.isStarved.Store(true)
		}
	}
}

// requireUnlessStarved is for a check that assumes no fault but the test's own. A starved supervisor loses its lease, which is one.
func (d *linkDeployment) requireUnlessStarved(err error) {
	d.t.Helper()
	if err != nil && d.isStarved.Load() && !*isMachineIdle {
		d.t.Skipf("the machine was too busy to judge this: %v", err)
	}
	testutil.RequireSuccess(d.t, err)
}

// dialNode connects from the address of the viewer with an index, which has IPv6 if that is odd.
func (d *linkDeployment) dialNode(ctx context.Context, viewerIndex int, nodeName string) (connection net.Conn, err error) {
	if d.hasOneViewerAddress {
		viewerIndex = 0
	}
	node, _ := d.config.FindNode(nodeName)
	source, destination := netip.AddrFrom4([4]byte{100, 64, byte(1 + viewerIndex>>8), byte(viewerIndex)}), node.ServiceAddresses.IPv4
	if viewerIndex%2 == 1 {
		source, destination = netip.MustParseAddr(fmt.Sprintf("2001:db8:1::%x", viewerIndex)), node.ServiceAddresses.IPv6
	}
	// Only the socket's creation needs the namespace. A thread for each waiting dial would delay thousands of viewers by seconds.
	runtime.LockOSThread()
	leaveNamespace := sync.OnceValue(func() error {
		defer runtime.UnlockOSThread()
		return d.ownNamespace.MoveThread()
	})
	if err = d.router.MoveThread(); err == nil {
		dialer := net.Dialer{KeepAlive: -1, Control: func(string, string, syscall.RawConn) error { return leaveNamespace() }}
		connection, err = dialer.DialTCP(ctx, "tcp", netip.AddrPortFrom(source, 0), netip.AddrPortFrom(destination, 443))
	}
	return connection, errors.Join(err, leaveNamespace())
}

func (d *linkDeployment) newTLSConfig() *tls.Config {
	tlsConfig := d.newViewerTLSConfig()
	tlsConfig.ServerName = "localhost"
	return tlsConfig
}

// pinnedViewer reloads one URL without a timeout, like a player that has no failover.
type pinnedViewer struct {
	mutex sync.Mutex
	// requestTime is the start of the latest request that succeeded, and maxDelay the longest time until a success.
	requestTime time.Time
	maxDelay    time.Duration
	errs        []error
}

// resetCounter ignores a reset before the first byte, with which an edge that is short of CPU time refuses a connection.
type resetCounter struct {
	net.Conn
	hasData bool
	count   *atomic.Int64
}

func (c *resetCounter) Read(buffer []byte) (int, error) {
	length, err := c.Conn.Read(buffer)
	if c.hasData = c.hasData || length > 0; c.hasData && errors.Is(err, syscall.ECONNRESET) {
		c.count.Add(1)
	}
	return length, err
}

// newFetcher returns a function that sends every request of a viewer to one node.
func (d *linkDeployment) newFetcher(viewerIndex int, nodeName string) func(address string) (string, error) {
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: d.newTLSConfig(), DialContext: func(_ context.Context, _, address string) (net.Conn, error) {
		nodes := d.config.ListNodes()
		connection, err := d.dialNode(d.t.Context(), viewerIndex, nodes[slices.IndexFunc(nodes, func(node config.Node) bool { return node.ViewerAddress == address })].Name)
		return &resetCounter{Conn: connection, count: &d.resetCount}, err
	}}}
	d.t.Cleanup(client.CloseIdleConnections)
	return func(address string) (string, error) {
		request := testutil.RequireValue(http.NewRequestWithContext(d.t.Context(), http.MethodGet, address, nil))
		node, _ := d.config.FindNode(nodeName)
		request.URL.Host, request.Host = node.ViewerAddress, node.ViewerAddress
		body, err := httpcall.FetchBody(client, request, 8<<20)
		return string(body), err
	}
}

// joinViewer returns the URL of a media playlist, which every edge serves.
func (d *linkDeployment) joinViewer(viewerIndex int, steeringName string) (playlistURL string) {
	token := testutil.RequireValue(auth.MintToken(testutil.RequireValue(d.secrets.ReadTokenKeys())[0], auth.Claims{
		Audience: auth.AudienceHLS, Subject: fmt.Sprint(viewerIndex), Channels: []string{testChannel}, ExpiresAt: time.Now().Add(time.Hour),
	}))
	joinURL, fetchText := testutil.RequireValue(url.Parse(hlsformat.FormatJoinURL("localhost", token, testChannel))), d.newFetcher(viewerIndex, steeringName)
	testutil.WaitUntil(d.t, steeringName+" answers a join", func() bool {
		playlist, err := fetchText(joinURL.String())
		if err == nil {
			lines := strings.Fields(playlist)
			playlistURL = testutil.RequireValue(joinURL.Parse(lines[len(lines)-1])).String()
		}
		return err == nil
	})
	return playlistURL
}

func (d *linkDeployment) startViewers(count int, edgeName string) (viewers []*pinnedViewer) {
	for range count {
		d.viewerCount++
		viewers = append(viewers, d.startReloads(d.viewerCount, edgeName, d.joinViewer(d.viewerCount, "steering-3")))
	}
	d.waitForReloads(viewers)
	return viewers
}

func (d *linkDeployment) startReloads(viewerIndex int, edgeName, playlistURL string) *pinnedViewer {
	var group sync.WaitGroup
	d.t.Cleanup(group.Wait)
	viewer, fetchText := &pinnedViewer{}, d.newFetcher(viewerIndex, edgeName)
	group.Go(func() {
		for err := wait.Sleep(d.t.Context(), rand.N(time.Second)); err == nil; err = wait.Sleep(d.t.Context(), time.Second) {
			viewer.reloadPlaylist(d.t.Context(), func() (string, error) { return fetchText(playlistURL) })
		}
	})
	return viewer
}

func (v *pinnedViewer) reloadPlaylist(ctx context.Context, fetchText func() (string, error)) {
	for startTime := time.Now(); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		requestTime := time.Now()
		_, err := fetchText()
		v.mutex.Lock()
		if err == nil {
			v.requestTime, v.maxDelay = requestTime, max(v.maxDelay, time.Since(startTime))
			v.mutex.Unlock()
			return
		}
		v.errs = append(v.errs, fmt.Errorf("at %s: %w", requestTime.Format(time.StampMilli), err))
		v.mutex.Unlock()
	}
}

// waitForReloads waits until a new request of each viewer has succeeded, and returns the errors since the previous call.
func (d *linkDeployment) waitForReloads(viewers []*pinnedViewer) []error {
	d.t.Helper()
	errs, _ := d.measureReloads(viewers)
	return errs
}

// measureReloads is waitForReloads, and also returns the longest time that a reload has taken.
func (d *linkDeployment) measureReloads(viewers []*pinnedViewer) (errs []error, maxDelay time.Duration) {
	d.t.Helper()
	startTime := time.Now()
	for index, viewer := range viewers {
		testutil.WaitUntil(d.t, fmt.Sprint("a request of viewer ", index, " succeeds"), func() bool {
			viewer.mutex.Lock()
			defer viewer.mutex.Unlock()
			errs, maxDelay = append(errs, viewer.errs...), max(maxDelay, viewer.maxDelay)
			viewer.errs, viewer.maxDelay = nil, 0
			return viewer.requestTime.After(startTime)
		})
	}
	d.t.Logf("%d viewers had %d errors, and waited at most %v", len(viewers), len(errs), maxDelay.Round(time.Millisecond))
	return errs, maxDelay
}
