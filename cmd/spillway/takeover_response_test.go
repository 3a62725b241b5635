package main

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/system/lan"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// interruptedDownload is the response for a segment, of which the client can receive only a part.
type interruptedDownload struct {
	name     string
	socket   *net.TCPConn
	reader   *bufio.Reader
	response *http.Response
	// segmentURL is valid at every edge.
	segmentURL  string
	viewerIndex int
}

// downloadObstacles stop a download in the middle. They differ in what the client holds at the takeover.
var downloadObstacles = []string{"closed window", "lost packets", "holes"}

// setLossFilter makes socket drop the packets whose sequence number has none of the bits of mask. 0 drops all.
func setLossFilter(socket *net.TCPConn, mask uint32) error {
	program := testutil.RequireValue(bpf.Assemble([]bpf.Instruction{
		bpf.LoadAbsolute{Off: 4, Size: 4}, bpf.JumpIf{Cond: bpf.JumpBitsSet, Val: mask, SkipTrue: 1}, bpf.RetConstant{}, bpf.RetConstant{Val: 1 << 20},
	}))
	var filter []unix.SockFilter
	for _, instruction := range program {
		filter = append(filter, unix.SockFilter{Code: instruction.Op, Jt: instruction.Jt, Jf: instruction.Jf, K: instruction.K})
	}
	return controlTCPSocket(socket, func(descriptor int) error {
		return unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})
	})
}

func controlTCPSocket(socket *net.TCPConn, control func(descriptor int) error) (err error) {
	controlErr := testutil.RequireValue(socket.SyscallConn()).Control(func(descriptor uintptr) { err = control(int(descriptor)) })
	return errors.Join(controlErr, err)
}

// findSegment returns the newest segment of a new viewer of edge-1.
func (d *linkDeployment) findSegment(viewerIndex int) (segmentURL string) {
	playlistURL, fetchText := d.joinViewer(viewerIndex, "steering-3"), d.newFetcher(viewerIndex, "edge-1")
	testutil.WaitUntil(d.t, "edge-1 lists a segment", func() bool {
		playlist, _ := fetchText(playlistURL)
		for line := range strings.FieldsSeq(playlist) {
			if !strings.HasPrefix(line, "#") {
				segmentURL = testutil.RequireValue(testutil.RequireValue(url.Parse(playlistURL)).Parse(line)).String()
			}
		}
		return segmentURL != ""
	})
	return segmentURL
}

// startDownload covers both IP versions, both TLS versions and every obstacle in 12 consecutive values of viewerIndex.
func (d *linkDeployment) startDownload(viewerIndex int, segmentURL string) (*interruptedDownload, error) {
	obstacle, tlsConfig := downloadObstacles[viewerIndex%3], d.newTLSConfig()
	if viewerIndex%4 >= 2 {
		tlsConfig.MinVersion, tlsConfig.MaxVersion = tls.VersionTLS12, tls.VersionTLS12
	}
	socket, err := d.dialNode(d.t.Context(), viewerIndex, "edge-1")
	if err != nil {
		return nil, err
	}
	d.t.Cleanup(func() { socket.Close() })
	connection, request := tls.Client(socket, tlsConfig), testutil.RequireValue(http.NewRequest(http.MethodGet, segmentURL, nil))
	download := &interruptedDownload{
		name:   fmt.Sprintf("viewer %s with %s", socket.LocalAddr(), obstacle),
		socket: socket.(*net.TCPConn), reader: bufio.NewReader(connection), segmentURL: segmentURL, viewerIndex: viewerIndex,
	}
	if err := errors.Join(socket.SetDeadline(time.Now().Add(time.Minute)), download.socket.SetReadBuffer(100<<10), request.Write(connection)); err != nil {
		return nil, err
	}
	if download.response, err = http.ReadResponse(download.reader, request); err != nil || obstacle == "closed window" {
		return download, err
	}
	// The filter for holes drops 4 KiB of each 32 KiB. The read opens the window, and lasts until the first lost packet.
	head := make([]byte, download.response.ContentLength)
	err = errors.Join(setLossFilter(download.socket, map[string]uint32{"holes": 7 << 12}[obstacle]), socket.SetReadDeadline(time.Now().Add(time.Second)))
	length, _ := io.ReadFull(download.response.Body, head)
	if length == len(head) {
		return nil, fmt.Errorf("%s was not interrupted", download.name)
	}
	download.response.Body = io.NopCloser(io.MultiReader(bytes.NewReader(head[:length]), download.response.Body))
	return download, errors.Join(err, socket.SetReadDeadline(time.Now().Add(time.Minute)))
}

// finishDownload requires the bytes that edge-4 serves, and then the end of the connection without a reset.
func (d *linkDeployment) finishDownload(download *interruptedDownload) error {
	_ = controlTCPSocket(download.socket, func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
	})
	body, err := io.ReadAll(download.response.Body)
	if err != nil {
		return fmt.Errorf("%s got %d of %d bytes: %w", download.name, len(body), download.response.ContentLength, err)
	}
	if _, err := download.reader.ReadByte(); !errors.Is(err, io.EOF) {
		return fmt.Errorf("%s: the connection has not ended after the response: %w", download.name, err)
	}
	expected, err := d.newFetcher(download.viewerIndex, "edge-4")(download.segmentURL)
	if err == nil && expected != string(body) {
		err = fmt.Errorf("%s got %d bytes that differ from the segment of %d", download.name, len(body), len(expected))
	}
	return err
}

// dropInvalidPackets gives machine a firewall that passes no packet to the viewer port of a connection whose handshake it has not seen.
func dropInvalidPackets(t testing.TB, machine *lan.Machine) {
	var batch nftables.Conn
	table := batch.AddTable(&nftables.Table{Family: nftables.TableFamilyINet, Name: "firewall"})
	chain := batch.AddChain(&nftables.Chain{Table: table, Name: "input", Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookInput, Priority: nftables.ChainPriorityFilter})
	batch.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: []expr.Any{
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseTransportHeader, Offset: 2, Len: 2}, &expr.Cmp{Register: 1, Data: binary.BigEndian.AppendUint16(nil, 443)},
		&expr.Ct{Key: expr.CtKeySTATE, Register: 1}, &expr.Cmp{Register: 1, Data: binary.NativeEndian.AppendUint32(nil, expr.CtStateBitINVALID)},
		&expr.Verdict{Kind: expr.VerdictDrop},
	}})
	if err := errors.Join(machine.CallInside(batch.Flush), machine.WriteSettings(map[string]string{"netfilter/nf_conntrack_tcp_loose": "0"})); err != nil {
		testutil.SkipOutsideCI(t, err.Error())
	}
}

func TestSuccessorsFinishTheResponsesInProgress(t *testing.T) {
	for name, injectFault := range map[string]func(d *linkDeployment){
		"kill":    func(d *linkDeployment) { machineFaults["kill"](d, 1) },
		"restart": func(d *linkDeployment) { machineFaults["kill"](d, 1)() },
		"strict firewall": func(d *linkDeployment) {
			for _, successor := range d.machines[2:] {
				dropInvalidPackets(d.t, successor)
			}
			machineFaults["dead link"](d, 1)
		},
		"dead link": func(d *linkDeployment) { machineFaults["dead link"](d, 1) },
		"stop":      func(d *linkDeployment) { testutil.RequireSuccess(d.t, d.supervisors[1].Signal(syscall.SIGTERM)) },
	} {
		t.Run(name, func(t *testing.T) {
			d := startLinkDeploymentWithRendition(t, 4, 100, "16Mbps")
			// The filters must see single packets.
			testutil.RequireSuccess(t, d.machines[1].CallInside(func() error {
				return netlink.LinkSetGSOMaxSegs(testutil.RequireValue(netlink.LinkByName(lan.InterfaceName)), 1)
			}))
			downloads, errs := make([]*interruptedDownload, 12), make([]error, 12)
			var segmentURLs []string
			for index := range downloads {
				segmentURLs = append(segmentURLs, d.findSegment(index))
			}
			runViewers := func(run func(index int) error) {
				var group sync.WaitGroup
				for index := range downloads {
					group.Go(func() { errs[index] = run(index) })
				}
				group.Wait()
				d.requireUnlessStarved(errors.Join(errs...))
			}
			runViewers(func(index int) (err error) {
				downloads[index], err = d.startDownload(index, segmentURLs[index])
				return err
			})
			injectFault(d)
			// These viewers read what the killed machine's kernel still sends, which ends with its FIN.
			const earlyReaderCount = 4
			if name == "kill" {
				runViewers(func(index int) error {
					if index >= earlyReaderCount {
						return nil
					}
					return d.finishDownload(downloads[index])
				})
				downloads = downloads[earlyReaderCount:]
			}
			testutil.WaitUntil(t, "a successor holds both addresses of edge-1", func() bool {
				calls := d.readFile("takeover.log")
				return strings.Count(calls, "acquire 198.18.0.101") >= 2 && strings.Count(calls, "acquire 2001:db8::101") >= 2
			})
			runViewers(func(index int) error { return d.finishDownload(downloads[index]) })
		})
	}
}
