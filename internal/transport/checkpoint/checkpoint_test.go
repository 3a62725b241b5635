package checkpoint

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/tlsrecord"
)

var testKeys = []tlsrecord.Keys{
	{Suite: tls.TLS_AES_128_GCM_SHA256, Secret: bytes.Repeat([]byte{1}, 32)},
	{Suite: tls.TLS_CHACHA20_POLY1305_SHA256, Secret: bytes.Repeat([]byte{2}, 32), Sequence: 1},
	{Suite: tls.TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384, Secret: bytes.Repeat([]byte{3}, 36), Sequence: 1},
}

// testFile has random bytes, and then a range without the value of any content type.
var testFile = func() []byte {
	file := make([]byte, 150_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(file[:100_000])
	return file
}()

func openTestFile(string) ([]byte, error) { return testFile, nil }

func drawCheckpoint(t *rapid.T) *Checkpoint {
	keys := rapid.SampledFrom(testKeys).Draw(t, "keys")
	c := &Checkpoint{Offsets: Offsets{Sent: 3000, Received: 700}, SendKeys: keys, Receiver: tlsrecord.ReceiverState{Keys: keys}, Input: []byte("GET")}
	if keys.IsTLS13() && rapid.Bool().Draw(t, "hasKeyUpdate") {
		c.Outputs = append(c.Outputs, Output{Type: tlsrecord.TypeHandshake, Prefix: []byte(tlsrecord.KeyUpdateMessage), FirstRecordLength: 5})
	}
	output := Output{Type: tlsrecord.TypeApplicationData, Prefix: testFile[7:][:rapid.IntRange(1, 40_000).Draw(t, "prefixLength")]}
	output.FirstRecordLength = rapid.IntRange(1, tlsrecord.MaxContentLength).Draw(t, "firstRecordLength")
	if rapid.Bool().Draw(t, "hasBody") {
		start := rapid.IntRange(0, len(testFile)).Draw(t, "start")
		output.Body = Body{"file", start, len(testFile) - rapid.IntRange(0, len(testFile)-start).Draw(t, "omittedLength")}
	}
	c.Outputs = append(c.Outputs, output)
	return c
}

func TestStreamDependsOnlyOnTheCheckpoint(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := drawCheckpoint(t)
		whole := testutil.RequireValue(ContinueSender(c, c.Offsets.Sent, openTestFile))
		expected := whole.AppendRecords(nil, whole.GetUnsentLength())
		if !whole.IsDone() || c.Offsets.Sent+uint64(len(expected)) != c.GetEndOffset() {
			t.Fatalf("sealed %d bytes from offset %d, expected the end %d", len(expected), c.Offsets.Sent, c.GetEndOffset())
		}
		last := c.Outputs[len(c.Outputs)-1]
		plaintext, err := tlsrecord.NewReceiver(&tlsrecord.ReceiverState{Keys: c.SendKeys}).OpenRecords(nil, expected)
		if err != nil || !bytes.Equal(plaintext, append(bytes.Clone(last.Prefix), testFile[last.Body.Start:last.Body.End]...)) {
			t.Fatalf("the records hold %d other bytes: %v", len(plaintext), err)
		}

		offset := len(expected) - rapid.IntRange(0, len(expected)).Draw(t, "unsentLength")
		decoded := testutil.RequireValue(Decode(c.Encode(nil)))
		if !reflect.DeepEqual(decoded, c) {
			t.Fatalf("decoded %+v, expected %+v", decoded, c)
		}
		sender := testutil.RequireValue(ContinueSender(decoded, c.Offsets.Sent+uint64(offset), openTestFile))
		actual := bytes.Clone(expected[:offset])
		for !sender.IsDone() {
			length, unsentLength := rapid.IntRange(1, 50_000).Draw(t, "length"), sender.GetUnsentLength()
			actual = sender.AppendRecords(actual, length)
			if sentLength := unsentLength - sender.GetUnsentLength(); sentLength > length || length >= unsentLength && !sender.IsDone() {
				t.Fatalf("a call for %d of %d bytes has sealed %d", length, unsentLength, sentLength)
			}
		}
		expectedKeys, expectedOffset := whole.GetState()
		if keys, offset := sender.GetState(); !bytes.Equal(actual, expected) || !reflect.DeepEqual(keys, expectedKeys) || offset != expectedOffset {
			t.Fatalf("the continued stream has %d bytes and ends with %+v, expected %d and %+v", len(actual), keys, len(expected), expectedKeys)
		}
	})
}

func TestContinuationNeedsAnOffsetWithinTheOutputsAndTheirFile(t *testing.T) {
	c := &Checkpoint{Offsets: Offsets{Sent: 100}, SendKeys: testKeys[0]}
	c.Outputs = []Output{{Type: tlsrecord.TypeApplicationData, Body: Body{"file", 0, len(testFile)}, FirstRecordLength: 1}}
	failToOpen := func(string) ([]byte, error) { return nil, errors.New("expired") }
	for name, test := range map[string]struct {
		offset   uint64
		openFile func(string) ([]byte, error)
		isValid  bool
	}{
		"before the start":       {99, openTestFile, false},
		"after the end":          {c.GetEndOffset() + 1, openTestFile, false},
		"missing file":           {c.GetEndOffset() - 1, failToOpen, false},
		"short file":             {100, func(string) ([]byte, error) { return testFile[1:], nil }, false},
		"missing file, all sent": {c.GetEndOffset(), failToOpen, true},
	} {
		if _, err := ContinueSender(c, test.offset, test.openFile); (err == nil) != test.isValid {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	c := &Checkpoint{SendKeys: testKeys[0], Receiver: tlsrecord.ReceiverState{Keys: testKeys[0]}}
	c.Outputs = []Output{{Type: tlsrecord.TypeApplicationData, Prefix: []byte("HTTP"), Body: Body{"file", 5, 40_000}, FirstRecordLength: 9000}}
	f.Add(c.Encode(nil), uint16(20_000))
	f.Fuzz(func(t *testing.T, data []byte, offset uint16) {
		c, err := Decode(data)
		if err != nil {
			return
		}
		if sender, err := ContinueSender(c, c.Offsets.Sent+uint64(offset), openTestFile); err == nil {
			length := len(sender.AppendRecords(nil, sender.GetUnsentLength()))
			if expected := int(c.GetEndOffset()-c.Offsets.Sent) - int(offset); length != expected {
				t.Errorf("sealed %d bytes, expected %d", length, expected)
			}
		}
	})
}

// BenchmarkSeal seals segments that are in no CPU cache. Without a name, each record is copied first.
func BenchmarkSeal(b *testing.B) {
	const segmentLength, batchLength = 2 << 20, 252 << 10
	segments := make([]byte, 128*segmentLength)
	_, _ = rand.NewChaCha8([32]byte{}).Read(segments)
	for variant, name := range map[string]string{"copied": "", "direct": "file"} {
		b.Run(variant, func(b *testing.B) {
			b.SetBytes(segmentLength)
			sender, buffer := NewSender(testKeys[0], 0), make([]byte, 2*batchLength)
			for offset := 0; b.Loop(); offset = (offset + segmentLength) % len(segments) {
				output := Output{Type: tlsrecord.TypeApplicationData, Body: Body{name, 0, segmentLength}, FirstRecordLength: tlsrecord.MaxContentLength}
				for sender.SetOutputs([]Output{output}, segments[offset:][:segmentLength]); !sender.IsDone(); {
					buffer = sender.AppendRecords(buffer[:0], batchLength)
				}
			}
		})
	}
}

// An upgrade continues the previous version's checkpoints. If it sealed one differently, a record number would seal two plaintexts.
func TestEachFormatVersionSealsOneStream(t *testing.T) {
	// Never change a digest. Increase formatVersion, and add one.
	expectedDigests := map[int]string{1: "53da7125722b53c6571be354ca7c23c3b2006b1b14745e453c3d6a8c38a00011"}
	digest := sha256.New()
	for _, keys := range testKeys {
		for _, body := range []Body{{}, {"file", 11, len(testFile) - 1}} {
			c := &Checkpoint{SendKeys: keys}
			if keys.IsTLS13() {
				c.Outputs = []Output{{Type: tlsrecord.TypeHandshake, Prefix: []byte(tlsrecord.KeyUpdateMessage), FirstRecordLength: 5}}
			}
			c.Outputs = append(c.Outputs, Output{Type: tlsrecord.TypeApplicationData, Prefix: testFile[7:40_000], Body: body, FirstRecordLength: 300})
			sender := testutil.RequireValue(ContinueSender(c, 0, openTestFile))
			digest.Write(sender.AppendRecords(c.Encode(nil), sender.GetUnsentLength()))
		}
	}
	if actual := hex.EncodeToString(digest.Sum(nil)); actual != expectedDigests[formatVersion] {
		t.Errorf("format %d has the digest %s, expected %s", formatVersion, actual, expectedDigests[formatVersion])
	}
}
