package resumption

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/system/supervision"
	"github.com/bolero-sports/spillway/internal/system/tcprepair"
	"github.com/bolero-sports/spillway/internal/system/wait"
	"github.com/bolero-sports/spillway/internal/transport/checkpoint"
)

const (
	// batchDelay lets orphans share a lookup, of at most maxBatchCount.
	batchDelay    = 10 * time.Millisecond
	maxBatchCount = 4096
	// lookupTimeout is how long a lookup waits for the replicas, and lastReplicaTimeout for the last one, which may have died too.
	lookupTimeout, lastReplicaTimeout = time.Second, 150 * time.Millisecond
	// maxLookupCount lookups run at once, and further orphans wait for a larger batch. Viewers' packets start both these and the repairs of holes.
	maxLookupCount, maxRepairCount = 32, 1024
)

// HandleOrphan never blocks. It answers with a Verdict, unless too many orphans wait. The supervisor then reports orphan again.
func (r *Resumer) HandleOrphan(orphan *supervision.Orphan) {
	r.orphanCount.Add(1)
	select {
	case r.orphans <- orphan:
	default:
	}
}

// HandleRestoredConnection finishes the response that the sender of orphan is receiving. It closes socket.
func (r *Resumer) HandleRestoredConnection(orphan tcprepair.Segment, socket *net.TCPConn) {
	r.orphanCount.Add(1)
	if saved, sentOffset := r.findCheckpoint(&orphan); saved != nil {
		r.continuedConnections.Inc()
		r.options.Continue(checkpoint.Continuation{Socket: socket, Checkpoint: saved, Offsets: checkpoint.Offsets{Sent: sentOffset}})
		return
	}
	r.resetConnections.Inc()
	_, _ = socket.SetLinger(0), socket.Close() // Nothing depends on the reset.
}

// TakeOrphanCount returns the calls of HandleOrphan and HandleRestoredConnection since its previous call.
func (r *Resumer) TakeOrphanCount() int64 { return r.orphanCount.Swap(0) }

func (r *Resumer) findCheckpoint(orphan *tcprepair.Segment) (saved *checkpoint.Checkpoint, sentOffset uint64) {
	found, offset := r.table.findResponse(findMissingByte(orphan))
	if found == nil {
		return nil, 0
	}
	saved, err := checkpoint.Decode(found.checkpoint)
	if err != nil {
		r.reportError("cannot finish a response of another edge", err)
		return nil, 0
	}
	return saved, saved.Offsets.Sent + uint64(offset)
}

func (r *Resumer) collectOrphans() {
	for {
		var first *supervision.Orphan
		select {
		case first = <-r.orphans:
		case <-r.lifetime.Done():
			return
		}
		_ = wait.Sleep(r.lifetime, batchDelay) // The lookups end with the lifetime too.
		batches := map[netip.Addr][]*supervision.Orphan{first.Server.Addr(): {first}}
		for range min(len(r.orphans), maxBatchCount-1) {
			orphan := <-r.orphans
			batches[orphan.Server.Addr()] = append(batches[orphan.Server.Addr()], orphan)
		}
		for _, batch := range batches {
			r.lookups.Go(func() error {
				r.resolveOrphans(batch)
				return nil
			})
		}
	}
}

// resolveOrphans answers each orphan as soon as this edge or a replica knows its response.
func (r *Resumer) resolveOrphans(orphans []*supervision.Orphan) {
	replicaAddresses := orphans[len(orphans)-1].Replicas
	r.table.drainLinks(r.lifetime)
	if orphans = slices.DeleteFunc(orphans, r.answerIfKnown); len(orphans) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(r.lifetime, lookupTimeout)
	defer cancel()
	var positions []position
	for _, orphan := range orphans {
		positions = append(positions, findMissingByte(&orphan.Segment))
	}
	errs := make(chan error, len(replicaAddresses))
	for _, address := range replicaAddresses {
		go func() { errs <- r.table.fetchResponses(ctx, r.options.Client, address, positions) }()
	}
	answerCount := 0
	for range replicaAddresses {
		if <-errs == nil {
			if answerCount++; answerCount == len(replicaAddresses)-1 {
				defer time.AfterFunc(lastReplicaTimeout, cancel).Stop()
			}
		}
		orphans = slices.DeleteFunc(orphans, r.answerIfKnown)
	}
	for _, orphan := range orphans {
		r.resetConnection(orphan.Segment)
	}
}

func (r *Resumer) resetConnection(orphan tcprepair.Segment) {
	r.resetConnections.Inc()
	r.options.SendVerdict(&supervision.Verdict{Orphan: orphan})
}

func (r *Resumer) answerIfKnown(reported *supervision.Orphan) (isKnown bool) {
	orphan := reported.Segment
	found, offset := r.table.findResponse(findMissingByte(&orphan))
	switch {
	case found == nil:
		return false
	case !found.Parameters.HasSACK() && offset < found.WireLength:
		// The client may hold later data. A restored socket would discard its acknowledgment, and repeat its first bytes for good.
		r.resetConnection(orphan)
	case orphan.HoleLength == 0:
		r.options.SendVerdict(&supervision.Verdict{Orphan: orphan, Parameters: &found.Parameters, IsComplete: offset == found.WireLength})
	default:
		// The body may have to be fetched. At maxRepairCount, the supervisor reports the orphan again.
		r.repairs.TryGo(func() error {
			if data := r.sealHole(&orphan, int(min(orphan.HoleLength, found.WireLength-offset, supervision.MaxRepairLength))); len(data) > 0 {
				r.options.SendVerdict(&supervision.Verdict{Orphan: orphan, Parameters: &found.Parameters, Data: data})
			} else {
				r.resetConnection(orphan)
			}
			return nil
		})
	}
	return true
}

// sealHole returns at most length bytes from the first that the sender of orphan lacks, or nil after an error.
func (r *Resumer) sealHole(orphan *tcprepair.Segment, length int) []byte {
	saved, sentOffset := r.findCheckpoint(orphan)
	if saved == nil {
		return nil
	}
	sender, err := checkpoint.ContinueSender(saved, sentOffset, r.options.OpenFile)
	if err != nil {
		r.reportError("cannot finish a response of another edge", err)
		return nil
	}
	var data []byte
	for len(data) < length && !sender.IsDone() {
		data = sender.AppendRecords(data, length-len(data))
	}
	return data[:min(len(data), length)]
}
