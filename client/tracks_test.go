package client

import (
	"bytes"
	"context"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestSteeringSendsTheSelectedAudioAndTheKeys(t *testing.T) {
	const channel, tag = "languages", `#EXT-X-KEY:METHOD=AES-128,URI="https://keys.test/1",IV=0x0A0B`
	// A viewer plays the first part without its edge only if that part lasts longer than a round trip.
	const duration = 2 * time.Second
	c := startCluster(t)
	video, english, spanish := bytes.Repeat([]byte("v"), 80_000), bytes.Repeat([]byte("e"), 16_000), bytes.Repeat([]byte("s"), 16_000)
	entry := media.Entry{
		Channel: channel, Duration: duration, TargetDuration: duration, Container: media.ContainerMPEGTS,
		Renditions: []media.Rendition{{Bitrate: 400_000, Keys: tag + "\n"}},
		Program:    media.Program{IsEncrypted: true, Tracks: []media.Track{{Language: "en", IsDefault: true}, {Language: "es"}}},
	}
	go func() {
		for ticks := time.Tick(duration); t.Context().Err() == nil; {
			c.source.Append(entry, video, english, spanish)
			select {
			case <-ticks:
			case <-t.Context().Done():
			}
		}
	}()
	c.options.Parts, c.options.ReplayOffset, c.options.Channel, c.options.Audio = true, 0, channel, "es"
	c.options.Token = testutil.RequireValue(auth.MintToken(c.tokenKey, auth.Claims{
		Audience: auth.AudienceUDP, Channels: []string{channel}, ExpiresAt: time.Now().Add(time.Hour),
	}))
	// No edge answers, so media can come only from steering.
	var part Part
	testutil.WaitUntil(t, "a part", func() (isPart bool) {
		socket := &faultySocket{filter: func(peer netip.AddrPort, _ []byte) bool { return c.edges[peer] == nil }}
		v := testutil.RequireValue(openStream(t.Context(), c.options, socket.openSocket, true))
		defer v.Close()
		// A round trip on loopback is too short for the padded copies of a whole part, so the viewer first gets an address proof.
		time.Sleep(300 * time.Millisecond)
		testutil.RequireSuccess(t, v.SwitchChannel(channel))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		event, _ := v.ReadEvent(ctx)
		part, isPart = event.(Part)
		return isPart
	})
	if audio := part.Tracks[1].Data; !bytes.HasPrefix(part.Data, video[:len(video)/4]) || !bytes.HasPrefix(audio, spanish[:len(spanish)/4]) || part.Tracks[0].Data != nil {
		t.Errorf("the first part has %d bytes of video and %d of Spanish audio, expected a quarter of each", len(part.Data), len(audio))
	}
	if key := part.Keys[0]; !part.IsEncrypted || key.Method != "AES-128" || key.Format != "identity" || key.URI != "https://keys.test/1" || !bytes.Equal(key.IV, []byte{10, 11}) {
		t.Errorf("the keys are %+v, expected those of %s", part.Keys, tag)
	}
}

// openChannel replays channel from its first entry, and returns a function that reads the next event.
func (c *testCluster) openChannel(channel string) (readEvent func() Event) {
	c.options.ReplayOffset, c.options.StartSequence, c.options.Channel = 0, 1, channel
	c.options.Token = testutil.RequireValue(auth.MintToken(c.tokenKey, auth.Claims{
		Audience: auth.AudienceUDP, Channels: []string{channel}, ExpiresAt: time.Now().Add(time.Hour),
	}))
	v := c.openViewer(func(netip.AddrPort, []byte) bool { return true })
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	c.t.Cleanup(cancel)
	return func() Event {
		event, err := v.ReadEvent(ctx)
		testutil.RequireSuccess(c.t, err)
		return event
	}
}

func TestSkipCarriesTheTracksOfARemainder(t *testing.T) {
	const channel, tag = "spliced", "#EXT-X-DATERANGE:ID=\"1\""
	c := startCluster(t)
	audio := bytes.Repeat([]byte("a"), 80_000)
	entry := media.Entry{
		Channel: channel, Duration: testSegmentDuration, TargetDuration: testSegmentDuration,
		Renditions: []media.Rendition{{Bitrate: 4e6}}, Program: media.Program{Tracks: []media.Track{{Language: "en"}}},
	}
	remainder := entry
	remainder.Duration, remainder.Tags = media.RemainderDuration, tag+"\n"
	c.source.Append(entry, []byte("first"), audio[:1])
	c.source.Append(remainder, nil, audio)
	c.source.Append(entry, []byte("second"), audio[:2])
	c.options.Parts = true
	var received []byte
	for readEvent := c.openChannel(channel); ; {
		switch event := readEvent().(type) {
		case Skip:
			if event.Remainder != nil && event.Reason == SkipGap {
				received = event.Remainder.Tracks[0].Data
			}
		case Part:
			if event.Sequence == 1 {
				continue
			}
			if event.Sequence != 3 || !bytes.Equal(received, audio) || !slices.Equal(event.Tags, []string{tag}) {
				t.Errorf("got %d bytes of audio, then segment %d with the tags %q, expected %d, 3 and %q", len(received), event.Sequence, event.Tags, len(audio), tag)
			}
			return
		}
	}
}
