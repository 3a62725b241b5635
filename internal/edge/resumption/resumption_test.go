package resumption

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/system/supervision"
	"github.com/bolero-sports/spillway/internal/system/tcprepair"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/checkpoint"
	"github.com/bolero-sports/spillway/internal/transport/tlsrecord"
)

var (
	seedCount      = flag.Uint64("seeds", 40, "number of seeds in TestNoMachineSealsOtherBytesThanTheOwner")
	serviceAddress = netip.MustParseAddrPort("192.0.2.101:443")
	testFile       = func() []byte {
		file := make([]byte, 60_000)
		_, _ = rand.NewChaCha8([32]byte{}).Read(file)
		return file
	}()
)

func openTestFile(string) ([]byte, error) { return testFile, nil }

// machine is an edge with a Resumer, on simulated time.
type machine struct {
	*Resumer
	kill     func()
	verdicts chan *supervision.Verdict
	// continued is the last argument of Options.Continue.
	continued checkpoint.Continuation
}

// region connects machines by name. A machine in isPaused reads and answers nothing.
type region struct {
	t         *testing.T
	transport testutil.HandlerTransport
	machines  sync.Map
	isPaused  sync.Map
}

func (r *region) getMachine(name string) *machine {
	found, _ := r.machines.Load(name)
	return found.(*machine)
}

// startMachine replaces the machine with name, which loses its copies.
func (r *region) startMachine(name string, replicas ...string) *machine {
	ctx, cancel := context.WithCancel(r.t.Context())
	m := &machine{kill: cancel, verdicts: make(chan *supervision.Verdict, 1)}
	m.Resumer = StartResumer(ctx, Options{
		DialEdge: r.dialMachine, Client: &http.Client{Transport: &r.transport}, OpenFile: openTestFile, Logger: slog.New(slog.DiscardHandler),
		SendVerdict: func(verdict *supervision.Verdict) { m.verdicts <- verdict },
		Continue:    func(continuation checkpoint.Continuation) { m.continued = continuation },
	})
	m.SetReplicas(supervision.Replicas{serviceAddress.Addr(): replicas})
	if previous, isKnown := r.machines.Swap(name, m); isKnown {
		previous.(*machine).kill()
	}
	r.setPaused(name, false)
	return m
}

func (r *region) setPaused(name string, isPaused bool) {
	r.isPaused.Store(name, isPaused)
	if r.transport.SetHandler(name, r.getMachine(name)); isPaused {
		r.transport.SetHandler(name, testutil.HangingHandler)
	}
}

func (r *region) dialMachine(_ context.Context, name string) (net.Conn, error) {
	m := r.getMachine(name)
	client, server := net.Pipe()
	listener := &pipeListener{connection: pausableConn{server, r, name, m.lifetime}}
	context.AfterFunc(m.lifetime, func() { server.Close() })
	_ = (&http.Server{Handler: m}).Serve(listener) // It returns at the second Accept.
	return client, nil
}

type pausableConn struct {
	net.Conn
	region   *region
	name     string
	lifetime context.Context
}

func (c pausableConn) Read(buffer []byte) (int, error) {
	for isPaused, _ := c.region.isPaused.Load(c.name); isPaused == true && c.lifetime.Err() == nil; isPaused, _ = c.region.isPaused.Load(c.name) {
		select {
		case <-time.After(time.Millisecond):
		case <-c.lifetime.Done():
		}
	}
	return c.Conn.Read(buffer)
}

type pipeListener struct {
	net.Listener
	connection net.Conn
}

func (l *pipeListener) Accept() (connection net.Conn, err error) {
	if connection, l.connection = l.connection, nil; connection == nil {
		return nil, net.ErrClosed
	}
	return connection, nil
}

func (*pipeListener) Close() error { return nil }

// viewer is one connection of the owner. sealed holds every byte of the responses that the owner has made final.
type viewer struct {
	address netip.AddrPort
	log     *connectionLog
	sender  *checkpoint.Sender
	sealed  []byte
	// responseOffset is where the latest response begins.
	responseOffset int
}

func newViewer(owner *machine, port uint16, initialSequence uint32) *viewer {
	address := netip.AddrPortFrom(netip.MustParseAddr("198.51.100.1"), port)
	return &viewer{
		address: address,
		sender:  checkpoint.NewSender(tlsrecord.Keys{Suite: tls.TLS_AES_128_GCM_SHA256, Secret: bytes.Repeat([]byte{byte(port)}, 32)}, 0),
		log: &connectionLog{
			resumer: owner.Resumer, server: serviceAddress.Addr(), origin: position{newConnectionKey(serviceAddress, address), initialSequence},
			parameters: tcprepair.Parameters{MSS: 1400, Options: 2}, isReadable: true, socket: closedSocket{},
		},
	}
}

type closedSocket struct{ syscall.RawConn }

func (closedSocket) Control(func(uintptr)) error { return net.ErrClosed }

// sendResponse returns the time for which the copies have delayed it. No two responses have the same header.
func (v *viewer) sendResponse(t testing.TB, bodyLength int) time.Duration {
	return v.sendTextAndFile(t, 1000, bodyLength)
}

// sendTextAndFile is sendResponse with textLength bytes that no file has.
func (v *viewer) sendTextAndFile(t testing.TB, textLength, bodyLength int) time.Duration {
	saved := &checkpoint.Checkpoint{Input: []byte("secret"), Session: []byte("session")}
	saved.SendKeys, saved.Offsets.Sent = v.sender.GetState()
	saved.Receiver.Keys = saved.SendKeys
	saved.Outputs = []checkpoint.Output{{
		Type: tlsrecord.TypeApplicationData, Prefix: fmt.Appendf(nil, "%*d", textLength, rand.Uint64()), FirstRecordLength: textLength, Body: checkpoint.Body{Name: "file", End: bodyLength},
	}}
	startTime := time.Now()
	testutil.RequireSuccess(t, v.log.Save(saved, true))
	delay := time.Since(startTime)
	v.sender.SetOutputs(saved.Outputs, testFile[:bodyLength])
	v.responseOffset, v.sealed = len(v.sealed), v.sender.AppendRecords(v.sealed, v.sender.GetUnsentLength())
	return delay
}

// takeOver returns all that successor sends to a viewer that has offset bytes, and errReset for a reset.
func (v *viewer) takeOver(successor *machine, offset, holeLength int, replicas ...string) ([]byte, error) {
	orphan := tcprepair.Segment{Server: serviceAddress, Client: v.address, Acknowledgment: v.log.origin.Sequence + uint32(offset), HoleLength: uint32(holeLength)}
	successor.HandleOrphan(&supervision.Orphan{Segment: orphan, Replicas: replicas})
	if verdict := <-successor.verdicts; verdict.Parameters == nil {
		return nil, errReset
	} else if holeLength > 0 {
		return verdict.Data, nil
	}
	successor.HandleRestoredConnection(orphan, nil)
	saved := successor.continued.Checkpoint
	if saved.Receiver.Keys.IsValid() || len(saved.Input) > 0 || string(saved.Session) != "session" {
		return nil, fmt.Errorf("the copy must have the session, and no means to answer a request, got %+v", saved)
	}
	sender, err := checkpoint.ContinueSender(saved, successor.continued.Offsets.Sent, openTestFile)
	if err != nil {
		return nil, err
	}
	return sender.AppendRecords(nil, sender.GetUnsentLength()), nil
}

var errReset = errors.New("the connection is reset")

func startRegion(t *testing.T) (r *region, owner *machine) {
	r = &region{t: t}
	for _, name := range []string{"first", "second", "third", "fourth"} {
		r.startMachine(name)
	}
	owner = r.startMachine("owner", "first", "second")
	synctest.Wait()
	return r, owner
}

func TestResponseIsFinishedAfterTheDeathOfEitherReplica(t *testing.T) {
	for _, deadName := range []string{"first", "second"} {
		synctest.Test(t, func(t *testing.T) {
			r, owner := startRegion(t)
			v := newViewer(owner, 1, 1<<32-20_000)
			v.sendResponse(t, len(testFile))
			time.Sleep(2 * maxFrameDelay)
			owner.kill()
			synctest.Wait()
			r.setPaused(deadName, true)
			for _, offset := range []int{0, 30_000, len(v.sealed)} {
				startTime, successor := time.Now(), r.startMachine("fourth")
				if data, err := v.takeOver(successor, offset, 0, "first", "second", "third"); err != nil || !bytes.Equal(data, v.sealed[offset:]) || time.Since(startTime) > batchDelay {
					t.Errorf("without %s, the viewer got %d bytes after %d in %v: %v", deadName, len(data), offset, time.Since(startTime), err)
				}
			}
			startTime := time.Now()
			if _, err := v.takeOver(r.getMachine("fourth"), len(v.sealed)+1, 0, "first", "second", "third"); !errors.Is(err, errReset) || time.Since(startTime) > batchDelay+lastReplicaTimeout {
				t.Errorf("without %s, a viewer beyond the response got %v after %v", deadName, err, time.Since(startTime))
			}
		})
	}
}

func TestFirstWorkingReplicaHasTheCopyBeforeTheResponseBegins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, owner := startRegion(t)
		v := newViewer(owner, 1, 0)
		for _, name := range []string{"first", "second"} {
			v.sendResponse(t, len(testFile))
			synctest.Wait()
			if found, _ := r.getMachine(name).table.findResponse(position{v.log.origin.Connection, uint32(len(v.sealed))}); found == nil {
				t.Errorf("the %s replica lacks the response", name)
			}
			r.getMachine(name).kill()
			synctest.Wait()
		}
	})
}

func TestPausedReplicaDelaysOneResponseAndHoldsBoundedMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, owner := startRegion(t)
		r.setPaused("first", true)
		var delayedCount atomic.Int64
		for port := range uint16(2 * maxPendingLength / 1000) {
			go func() {
				if newViewer(owner, port, 0).sendResponse(t, 2000) > 0 {
					delayedCount.Add(1)
				}
			}()
			synctest.Wait()
		}
		blocked := owner.links["first"]
		blocked.mutex.Lock()
		pendingLength := len(blocked.pending)
		blocked.mutex.Unlock()
		time.Sleep(writeTimeout)
		synctest.Wait()
		if delayedCount.Load() != 1 || pendingLength > maxPendingLength || pendingLength < maxPendingLength/2 {
			t.Errorf("%d responses waited for the replica, and %d bytes were pending", delayedCount.Load(), pendingLength)
		}
	})
}

// The owner goes on after every takeover, as in a partition. Any machine is asked about any offset, and any number of times.
func TestNoMachineSealsOtherBytesThanTheOwner(t *testing.T) {
	names := []string{"first", "second", "third", "fourth"}
	var finishedCount, resetCount int
	for seed := range *seedCount {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			drawName := func() string { return names[random.IntN(len(names))] }
			r, owner := startRegion(t)
			viewers := []*viewer{newViewer(owner, 1, random.Uint32()), newViewer(owner, 2, 1<<32-50_000)}
			for range 100 {
				switch v := viewers[random.IntN(len(viewers))]; random.IntN(12) {
				case 0:
					r.startMachine(drawName())
				case 1:
					r.setPaused(drawName(), random.IntN(2) == 0)
				case 2:
					owner.SetReplicas(supervision.Replicas{serviceAddress.Addr(): {drawName(), drawName()}})
				case 3:
					time.Sleep(time.Duration(random.IntN(500)) * time.Millisecond)
				case 4, 5, 6:
					if delay := v.sendResponse(t, 1+random.IntN(len(testFile))>>random.IntN(8)); delay > 2*maxWriteCount*writeTimeout {
						t.Errorf("seed %d: a response waited %v", seed, delay)
					}
				default:
					offset := len(v.sealed) - random.IntN(1+min(len(v.sealed), (len(v.sealed)-v.responseOffset)<<random.IntN(3)))
					data, err := v.takeOver(r.getMachine(drawName()), offset, random.IntN(2)*random.IntN(20_000), drawName(), drawName(), drawName())
					switch {
					case errors.Is(err, errReset):
						resetCount++
					case err != nil || !bytes.HasPrefix(v.sealed[offset:], data):
						t.Fatalf("seed %d: a successor has sealed %d bytes at offset %d that the owner has not: %v", seed, len(data), offset, err)
					default:
						finishedCount++
					}
				}
				synctest.Wait()
			}
		})
	}
	if t.Logf("%d responses were finished, and %d reset", finishedCount, resetCount); min(finishedCount, resetCount) < int(*seedCount) {
		t.Error("too few to test either case")
	}
}

// The machine can die before the next process of its edge has finished the response. A FIN would then precede the successor.
func TestCloseOfAnInheritedResponseStaysWithheld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newViewer((&region{t: t}).startMachine("owner"), 1, 0)
		v.log.inheritedOffset = 20_000
		for _, isInherited := range []bool{true, false} {
			if v.sendResponse(t, len(testFile)); v.log.isCloseWithheld != isInherited {
				t.Errorf("without a stream, isCloseWithheld is %t for a response with isInherited %t", v.log.isCloseWithheld, isInherited)
			}
		}
	})
}
