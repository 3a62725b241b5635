//go:build linux

package client

import (
	"bytes"
	"context"
	"errors"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestPartsHoldEveryByteOfTheirSegment(t *testing.T) {
	c := startCluster(t)
	c.options.Parts = true
	v := c.openViewer(passAll)
	for range 5 {
		v.events = nil
		segment := readUntil[Segment](v)
		var data []byte
		for _, event := range v.events {
			if part, isPart := event.(Part); isPart && part.Sequence == segment.Sequence && part.Offset == len(data) {
				data = append(data, part.Data...)
			}
		}
		if !bytes.Equal(data, segment.Data) {
			t.Fatalf("the parts of segment %d have %d of its %d bytes", segment.Sequence, len(data), len(segment.Data))
		}
	}
}

func TestSteeringSendsTheFirstPicture(t *testing.T) {
	c := startCluster(t)
	c.options.Parts, c.options.ReplayOffset = true, 0
	// No edge answers, so media can come only from steering. The first join of a channel gets none.
	v := c.openViewer(func(peer netip.AddrPort, _ []byte) bool { return c.edges[peer] == nil })
	testutil.WaitUntil(t, "a part", func() bool {
		testutil.RequireSuccess(t, v.SwitchChannel(testChannel))
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		event, _ := v.ReadEvent(ctx)
		_, isPart := event.(Part)
		return isPart
	})
}

func TestPreparedStreamPlaysOnlyAfterPlayAndSeeks(t *testing.T) {
	c := startCluster(t)
	var replyCount, attachCount atomic.Int32
	v := &testViewer{cluster: c, socket: &faultySocket{filter: func(_ netip.AddrPort, datagram []byte) bool {
		if header, _ := wire.ParseHeader(datagram); header.Type == wire.TypeJoinReply {
			replyCount.Add(1)
		} else if header.Type == wire.TypeAttach {
			attachCount.Add(1)
		}
		return true
	}}}
	v.Stream = testutil.RequireValue(openStream(t.Context(), c.options, v.socket.openSocket, true))
	t.Cleanup(v.Close)
	testutil.WaitUntil(t, "a reply", func() bool { return replyCount.Load() > 0 })
	if attachCount.Load() != 0 {
		t.Error("a prepared stream asked an edge")
	}
	v.Play()
	first := readUntil[Segment](v)
	if v.Seek(-time.Second) == nil || v.SwitchChannel("a/b") == nil {
		t.Error("an invalid offset or channel was accepted")
	}
	v.readSegments(1)
	testutil.RequireSuccess(t, v.Seek(c.options.ReplayOffset+30*time.Second))
	v.nextSequence = 0
	if sought := readUntil[Segment](v); sought.Sequence >= first.Sequence {
		t.Errorf("a seek backwards from segment %d went to %d", first.Sequence, sought.Sequence)
	}
}

func TestExpiredTokenIsReplacedAfterAFailedRefresh(t *testing.T) {
	c := startCluster(t)
	validToken, callCount := c.options.Token, 0
	c.options.Token = testutil.RequireValue(auth.MintToken(c.tokenKey, auth.Claims{
		Audience: auth.AudienceUDP, Channels: []string{testChannel}, ExpiresAt: time.Now().Add(-time.Hour),
	}))
	c.options.RefreshToken = func(context.Context) (string, error) {
		if callCount++; callCount == 1 {
			return "", errors.New("the backend is unavailable")
		}
		return validToken, nil
	}
	c.openViewer(passAll).readSegments(2)
}

func TestChangeOfTracksKeepsThePosition(t *testing.T) {
	v := startCluster(t).openViewer(passAll)
	first := readUntil[Segment](v)
	testutil.RequireSuccess(t, v.SelectTracks("es", ""))
	v.readSegments(2) // It checks that the sequence numbers continue.
	testutil.RequireSuccess(t, errors.Join(v.Seek(90*time.Second), v.SelectTracks("en", "")))
	v.nextSequence = 0
	if sought := readUntil[Segment](v); sought.Sequence >= first.Sequence {
		t.Errorf("a seek backwards from segment %d and a change of tracks went to %d", first.Sequence, sought.Sequence)
	}
}

func TestReturnToLiveAfterChangeOfTracksReportsItsSkip(t *testing.T) {
	v := startCluster(t).openViewer(passAll)
	testutil.RequireSuccess(t, v.Seek(90*time.Second))
	v.readSegments(2)
	testutil.RequireSuccess(t, v.SelectTracks("es", ""))
	v.ReturnToLive()
	readUntil[Jump](v) // It checks that the sequence numbers continue.
}
