package tlsrecord

import (
	"bytes"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

var getCertificates = sync.OnceValue(func() (certificates []tls.Certificate) {
	for _, issued := range []*testutil.Certificate{
		testutil.IssueCertificate("ecdsa", nil, nil, time.Hour), testutil.IssueCertificate("rsa", nil, testutil.RequireValue(rsa.GenerateKey(rand.Reader, 2048)), time.Hour),
	} {
		certificates = append(certificates, tls.Certificate{Certificate: [][]byte{issued.Raw}, PrivateKey: issued.Key})
	}
	return certificates
})

// newClientConfig offers only suite, or TLS 1.3 if that is 0.
func newClientConfig(suite uint16) *tls.Config {
	config := &tls.Config{InsecureSkipVerify: true, ServerName: "server", ClientSessionCache: tls.NewLRUClientSessionCache(1)}
	if suite != 0 {
		config.MaxVersion, config.CipherSuites = tls.VersionTLS12, []uint16{suite}
	}
	return config
}

func connectSockets(t testing.TB) (client, server net.Conn) {
	listener := testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	client, server = testutil.RequireValue(net.Dial("tcp", listener.Addr().String())), testutil.RequireValue(listener.Accept())
	t.Cleanup(func() { _, _ = client.Close(), server.Close() })
	return client, server
}

func TestRecordsContinueTheHandshakeOfEverySuite(t *testing.T) {
	ids := []uint16{0, tls.TLS_ECDHE_ECDSA_WITH_AES_128_CBC_SHA}
	for id, s := range suites {
		if !s.isTLS13 {
			ids = append(ids, id)
		}
	}
	for _, id := range ids {
		certificates := getCertificates()
		if strings.Contains(tls.CipherSuiteName(id), "_RSA_") {
			certificates = certificates[1:]
		}
		server, config := NewServer(&tls.Config{Certificates: certificates}), newClientConfig(id)
		for _, isResumed := range []bool{false, true} {
			clientSocket, serverSocket := connectSockets(t)
			client, replies := tls.Client(clientSocket, config), make(chan string)
			go func() {
				_, _ = io.WriteString(client, "request")
				_ = client.CloseWrite()
				reply, _ := io.ReadAll(client)
				replies <- string(reply)
			}()
			handshake := testutil.RequireValue(server.PerformHandshake(serverSocket))
			var request []byte
			if handshake.Fallback != nil {
				request = testutil.RequireValue(io.ReadAll(handshake.Fallback))
				_, _ = io.WriteString(handshake.Fallback, "reply")
			} else {
				receiver := NewReceiver(&ReceiverState{Keys: handshake.ReceiveKeys, PartialRecord: handshake.Unread})
				for buffer, err := make([]byte, 1), error(nil); err == nil; {
					if request, err = receiver.OpenRecords(request, receiver.PartialRecord); err == nil {
						_, err = serverSocket.Read(buffer)
						receiver.PartialRecord = append(receiver.PartialRecord, buffer...)
					}
				}
				sendCipher, sequence := NewCipher(handshake.SendKeys), handshake.SendKeys.Sequence
				records := sendCipher.SealRecord(nil, sequence, TypeApplicationData, []byte("r"), []byte("e"), 1)
				_, _ = serverSocket.Write(sendCipher.SealRecord(records, sequence+1, TypeApplicationData, nil, []byte("ply\x17"), 3))
			}
			serverSocket.Close()
			if reply := <-replies; string(request) != "request" || reply != "reply" || handshake.State.DidResume != isResumed ||
				(handshake.Fallback != nil) != (id == tls.TLS_ECDHE_ECDSA_WITH_AES_128_CBC_SHA) {
				t.Errorf("%s, isResumed %t: got %q and %q, DidResume %t, Fallback %v", tls.CipherSuiteName(id), isResumed, request, reply, handshake.State.DidResume, handshake.Fallback)
			}
		}
	}
}

// replacedReader reads from its Conn until the test sets reader. Writes are then discarded.
type replacedReader struct {
	net.Conn
	reader io.Reader
}

func (r *replacedReader) Read(buffer []byte) (int, error) {
	if r.reader != nil {
		return r.reader.Read(buffer)
	}
	return r.Conn.Read(buffer)
}

func (r *replacedReader) Write(data []byte) (int, error) {
	if r.reader != nil {
		return len(data), nil
	}
	return r.Conn.Write(data)
}

// buildStream interprets script. Each operation has a kind, a content type, a length and that much content.
func buildStream(keys Keys, script []byte) (stream []byte) {
	for recordCipher := NewCipher(keys); len(script) >= 3; {
		kind, contentType, content := script[0]%6, ContentType(script[1]), script[3:min(3+int(script[2]), len(script))]
		script = script[3+len(content):]
		switch kind {
		case 0:
			stream = append(stream, content...)
		case 1:
			if keys.IsTLS13() {
				keys = keys.DeriveNext()
				recordCipher = NewCipher(keys)
			}
		case 2:
			if len(stream) > 0 {
				stream[int(contentType)%len(stream)] ^= byte(len(content))
			}
		case 3:
			content = slices.Concat(make([]byte, MaxContentLength-2), content)
			fallthrough
		default:
			stream = recordCipher.SealRecord(stream, keys.Sequence, contentType, nil, content, len(content))
			keys.Sequence++
		}
	}
	return stream
}

// FuzzReceiver gives the same records to crypto/tls and to a Receiver, which is recreated from its state after each piece.
func FuzzReceiver(f *testing.F) {
	ids := []uint16{0, tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, tls.TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256}
	const data, newKeys = "\x04\x17\x02ab", "\x01\x00\x00"
	for _, script := range []string{
		data + "\x04\x15\x02\x01\x00" + data,                                          // close_notify
		data + "\x04\x15\x02\x01\x5a" + data + "\x04\x15\x02\x02\x28" + data,          // a warning and a fatal alert
		"\x04\x16\x05\x18\x00\x00\x01\x01" + newKeys + data,                           // KeyUpdate
		"\x04\x16\x02\x18\x00\x04\x16\x03\x00\x01\x00" + newKeys + data,               // in two records
		"\x04\x16\x02\x18\x00" + data,                                                 // interrupted
		"\x04\x16\x06\x18\x00\x00\x01\x00\x18" + newKeys + data,                       // before the end of its record
		"\x04\x16\x05\x18\x00\x00\x01\x02" + newKeys + data,                           // with an invalid request
		"\x04\x00\x04ab\x17\x00" + data + "\x04\x00\x01\x00" + data,                   // padding
		"\x03\x17\x02ab\x03\x17\x03abc" + data,                                        // the longest record, and a longer one
		"\x00\x00\x06\x14\x03\x03\x00\x01\x01" + data,                                 // ChangeCipherSpec
		string(bytes.Repeat([]byte("\x04\x17\x00"), maxIgnoredCount)) + data,          // empty records
		string(bytes.Repeat([]byte("\x04\x17\x00"), maxIgnoredCount+1)) + data,        // too many
		data + data + "\x02\x28\x01x", data + "\x02\x02\x01x", data + "\x02\x03\x50x", // damage
	} {
		for index := range ids {
			f.Add(uint8(index), uint8(3), []byte(script))
		}
	}
	f.Fuzz(func(t *testing.T, suiteIndex, pieceLength uint8, script []byte) {
		clientSocket, serverSocket := net.Pipe()
		defer clientSocket.Close()
		go func() { _ = tls.Client(clientSocket, newClientConfig(ids[int(suiteIndex)%len(ids)])).Handshake() }()
		source := &replacedReader{Conn: serverSocket}
		transport := &handshakeTransport{Conn: source}
		reference := tls.Server(transport, NewServer(&tls.Config{Certificates: getCertificates(), SessionTicketsDisabled: true}).config)
		testutil.RequireSuccess(t, reference.Handshake())
		_, keys := transport.deriveKeys(new(reference.ConnectionState()))
		stream := buildStream(keys, script)
		source.reader, transport.hasEnded = bytes.NewReader(stream), true
		expected, expectedErr := io.ReadAll(reference)

		receiver := NewReceiver(&ReceiverState{Keys: keys})
		var actual []byte
		var err error
		for piece := range slices.Chunk(stream, 1+int(pieceLength)*int(pieceLength)) {
			ignoredCount := receiver.ignoredCount
			receiver = NewReceiver(new(*receiver.ReceiverState))
			receiver.ignoredCount = ignoredCount
			if actual, err = receiver.OpenRecords(actual, append(receiver.PartialRecord, piece...)); err != nil {
				break
			}
		}
		if !bytes.Equal(actual, expected) {
			t.Fatalf("got %d bytes and %v, expected %d and %v", len(actual), err, len(expected), expectedErr)
		}
		// At the end of the stream, one of the two may still be waiting for the rest of an invalid record or message.
		isTruncated := errors.Is(expectedErr, io.ErrUnexpectedEOF) || err == nil && len(receiver.PartialMessage) > 0
		isAccepted, isExpectedAccepted := err == nil || errors.Is(err, io.EOF), expectedErr == nil
		if !isTruncated && isAccepted && !isExpectedAccepted || errors.Is(err, io.EOF) && !isExpectedAccepted {
			t.Fatalf("got %v, expected %v", err, expectedErr)
		}
	})
}
