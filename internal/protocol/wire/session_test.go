package wire

import (
	"bytes"
	"errors"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/testutil"
)

var sessionSecret = [16]byte{1, 2, 3}

func listSessionMessages() []Message {
	status := Status{
		NewestSequence: 1 << 40, NewestEnd: 400 * 24 * time.Hour, NewestAge: 1500 * time.Millisecond,
		TargetDuration: 2 * time.Second, NextSend: 250 * time.Millisecond, Late: true, Move: true, Overloaded: true,
		Link: Link{Rate: 12e6, Loss: 50},
	}
	return []Message{
		&Attach{
			Renewal: []byte("renewal"),
			Ticket:  []byte("ticket"), Cookie: []byte("cookie"), Replay: true, PlaysParts: true, Offset: time.Hour,
			Position: Position{NextSequence: 7, Deadline: -time.Second, Rendition: 3, IsPlaying: true}, StartTime: time.UnixMilli(1e12),
			Missing: []uint8{0, 9}, HeldTag: 5, MaxBitrate: 8e6, Bitrate: 1e6, Link: Link{RoundTrip: time.Second}, Tracks: "en",
		},
		&Challenge{Cookie: []byte("cookie")},
		&TagPage{TagRequest: TagRequest{First: 3, Sequence: 7, Offset: 880}, Length: 883, Data: "UE\n"},
		&TicketUpdate{Ticket: []byte("ticket"), WallTime: 1_800_000_000_000},
		&Refusal{Reason: RefusalFull, RetryAfter: time.Second},
		&status,
		&Announcement{Status: status, Transfer: 3, Sequence: 9, Start: time.Minute, Duration: time.Second, Expired: true},
		&Announcement{
			Status: status, Transfer: 254, Sequence: 10, Start: time.Minute, Duration: time.Second, Length: media.MaxSegmentLength,
			Rendition: 4, Bitrate: 8e6, Container: media.ContainerFMP4, Discontinuity: 2, InitLength: 900, Digest: media.Digest{5}, Key: [16]byte{6},
			PartDigests: [MaxPartCount]PartDigest{{1}, {2}, {3}, {4}}, Tag: 7,
		},
		&Feedback{
			Renewal:         []byte("renewal"),
			EdgeNoncePrefix: 99, Cookie: []byte{}, Probe: true, Position: Position{NextSequence: 11, Deadline: -time.Millisecond},
			Arrivals:  Arrivals{ReportTime: time.Hour, StartTime: time.Hour - time.Second, ReceivedCount: 65535, Log: []byte{1, 2, 3}},
			Transfers: [TransferSlotCount]TransferReport{{2, TransferReceiving, []uint8{0, 128}}, {3, TransferComplete, []uint8{}}},
		},
	}
}

func newEmptyMessage(like Message) Message {
	message, _ := reflect.New(reflect.TypeOf(like).Elem()).Interface().(Message)
	return message
}

func TestSealedMessagesRoundTrip(t *testing.T) {
	sender, receiver := NewSealer(sessionSecret, 1), NewSealer(sessionSecret, 2)
	for index, expected := range listSessionMessages() {
		actual := newEmptyMessage(expected)
		nonce, err := receiver.Open(sender.Seal(nil, 42, expected), actual)
		if err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("got %+v and error %v, expected %+v", actual, err, expected)
		}
		if expectedNonce := (Nonce{Prefix: 1, Counter: uint32(index + 1)}); nonce != expectedNonce {
			t.Errorf("got nonce %+v, expected %+v", nonce, expectedNonce)
		}
	}
}

func TestNonceDoesNotRepeatWhenTheCounterWraps(t *testing.T) {
	sealer := NewSealer(sessionSecret, 1)
	sealStatus := func() Nonce { return testutil.RequireValue(sealer.Open(sealer.Seal(nil, 42, &Status{}), &Status{})) }
	first := sealStatus()
	sealer.nonce.Counter = math.MaxUint32
	if nonces := []Nonce{sealStatus(), sealStatus()}; slices.Contains(nonces, first) {
		t.Errorf("nonces %+v after the wrap repeat the first, %+v", nonces, first)
	}
}

func TestEveryChangedOrTruncatedByteIsRejected(t *testing.T) {
	sealer := NewSealer(sessionSecret, 1)
	for _, message := range listSessionMessages() {
		datagram := sealer.Seal(nil, 42, message)
		for index := range datagram {
			changed := bytes.Clone(datagram)
			changed[index] ^= 1
			if _, err := sealer.Open(changed, newEmptyMessage(message)); err == nil {
				t.Errorf("%T opened with byte %d changed", message, index)
			}
			if _, err := sealer.Open(bytes.Clone(datagram[:index]), newEmptyMessage(message)); err == nil {
				t.Errorf("%T opened with only %d bytes", message, index)
			}
		}
	}
}

func TestOtherVersionIsRejected(t *testing.T) {
	datagram := Header{Type: TypeStatus, Session: 1}.Append(nil)
	datagram[0] += 1 << 4
	if _, err := ParseHeader(datagram); !errors.Is(err, ErrVersion) {
		t.Errorf("got error %v, expected %v", err, ErrVersion)
	}
}

func TestComparisonsAllowForWraparound(t *testing.T) {
	if !TransferID(0).IsNewerThan(254) || TransferID(254).IsNewerThan(0) {
		t.Error("transfer ID 0 must be newer than 254")
	}
	const wrapTime = 65536 * TimestampUnit
	if actual := NewTimestamp(wrapTime + time.Millisecond).Sub(NewTimestamp(wrapTime - time.Millisecond)); actual != 2*time.Millisecond {
		t.Errorf("got a difference of %v, expected 2ms", actual)
	}
}

// FuzzSessionMessages checks that whatever parses is encoded in a form that parses to the same message.
func FuzzSessionMessages(f *testing.F) {
	messages := listSessionMessages()
	for index, message := range messages {
		f.Add(uint8(index), message.appendFields(nil))
	}
	f.Fuzz(func(t *testing.T, index uint8, plaintext []byte) {
		_, _ = ParseAttachTicket(plaintext)
		_ = new(Symbol).Parse(plaintext)
		like := messages[int(index)%len(messages)]
		first, second := newEmptyMessage(like), newEmptyMessage(like)
		if first.parseFields(plaintext) != nil {
			return
		}
		if err := second.parseFields(first.appendFields(nil)); err != nil || !bytes.Equal(first.appendFields(nil), second.appendFields(nil)) {
			t.Errorf("got %+v and error %v after a round trip of %+v", second, err, first)
		}
	})
}
