package loadgen

import (
	"time"

	"github.com/bolero-sports/spillway/internal/bench/history"
	"github.com/bolero-sports/spillway/internal/bench/netem"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/udp"
)

// receiveDatagrams moves one batch from each socket onto the viewers' links and
// advances the horizon. It reports whether all sockets are empty.
func (s *shard) receiveDatagrams() (isDrained bool, err error) {
	wallTime := time.Now()
	now := wallTime.Sub(s.config.Start)
	horizon, isDrained := now, true
	for _, port := range s.ports {
		messages, err := port.receiver.Poll()
		if err != nil {
			return false, err
		}
		var sentAt time.Duration
		for index := range messages {
			// The timestamp is on the wall clock, which can be stepped, so only its age is used.
			sentAt = now - wallTime.Sub(messages[index].ReceivedAt)
			s.routeMessage(&messages[index], sentAt)
		}
		if len(messages) == port.batchSize {
			horizon, isDrained = min(horizon, sentAt), false
		}
	}
	s.horizon = max(s.horizon, horizon)
	return isDrained, nil
}

// routeMessage passes each datagram of message through its edge's egress queue,
// any fault on the path, and its viewer's link.
func (s *shard) routeMessage(received *udp.Message, sentAt time.Duration) {
	s.receivedMessageCount++
	server := s.network.findServer(received.From)
	if server == nil {
		return
	}
	conditions := s.run.GetConditions(server.node, sentAt)
	s.computeDepartures(server, received, sentAt, &conditions)
	s.receivedDatagramCount += int64(len(s.departures))
	copied := s.copyMessage(server, received.Data)
	defer s.releaseMessage(copied)
	var session wire.SessionID
	var viewer *emulatedViewer
	for index, departure := range s.departures {
		offset := index * received.SegmentSize
		datagram := received.Data[offset:min(offset+received.SegmentSize, len(received.Data))]
		header, err := wire.ParseHeader(datagram)
		switch {
		case udp.IsQUICPacket(datagram):
			viewer = s.findViewerAt(received.To)
		case err != nil:
			continue
		case viewer == nil || header.Session != session:
			session, viewer = header.Session, s.sessions[header.Session]
			if header.Type == wire.TypeSymbol {
				viewer = s.findViewerAt(received.To)
			}
		}
		if viewer == nil {
			continue
		}
		if length := int64(len(datagram) + netem.IPv4HeaderLength); server.isEdge {
			viewer.sentBytes += length
		} else if header.Type.IsSymbol() {
			viewer.sentBytes += length
			s.run.AddSteeringMediaBytes(sentAt, length)
		}
		if departure != never && !s.drawLoss(conditions.Loss) {
			viewer.passDownstream(packet{message: copied, offset: uint16(offset), length: uint16(len(datagram))}, departure, conditions.Delay)
		}
	}
}

// computeDepartures sets s.departures to the time at which each datagram of
// message has left the server, or to never if the egress queue drops it.
func (s *shard) computeDepartures(server *server, message *udp.Message, sentAt time.Duration, conditions *history.Conditions) {
	s.departures = s.departures[:0]
	for offset := 0; offset < len(message.Data); offset += message.SegmentSize {
		s.departures = append(s.departures, sentAt)
	}
	if !server.isEdge {
		return
	}
	s.run.AddSentBytes(server.node, sentAt, int64(len(message.Data)+len(s.departures)*netem.IPv4HeaderLength))
	server.lockQueue(conditions.CapacityFactor)
	defer server.mutex.Unlock()
	for index := range s.departures {
		length := min(message.SegmentSize, len(message.Data)-index*message.SegmentSize)
		departure, isAccepted := server.queue.Enqueue(sentAt, length+netem.IPv4HeaderLength)
		if !isAccepted {
			departure = never
		}
		s.departures[index] = departure
	}
}

func (s *shard) drawLoss(probability float64) bool {
	return probability > 0 && s.random.DrawFraction() < probability
}
