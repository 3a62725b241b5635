package tlsrecord

import (
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"io"
	"net"
	"slices"
	"strings"

	"golang.org/x/crypto/cryptobyte"
)

const (
	// helloRandomOffset follows the headers of a record and a message, and the version.
	helloRandomOffset, helloRandomLength = HeaderLength + 4 + 2, 32
	// sessionSecretOffset follows the version, type, suite and creation time in the result of tls.SessionState.Bytes.
	sessionSecretOffset = 2 + 1 + 2 + 8
	handshakeReadLength = 2 << 10
)

// Server performs handshakes with crypto/tls, and takes over their keys.
type Server struct{ config *tls.Config }

// Handshake is the result of a successful handshake.
type Handshake struct {
	State tls.ConnectionState
	// Fallback is not nil if crypto/tls keeps the connection, as with a CBC suite. The remaining fields are then unset.
	Fallback              *tls.Conn
	SendKeys, ReceiveKeys Keys
	// SentLength and ReceivedLength count the transport's bytes. Unread is the end of the latter, and follows the handshake.
	SentLength, ReceivedLength uint64
	Unread                     []byte
}

// NewServer ignores the KeyLogWriter and UnwrapSession of config.
func NewServer(config *tls.Config) *Server {
	// crypto/tls takes the session ticket keys from the outer configuration.
	outer := config.Clone()
	outer.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		selected := config
		if config.GetConfigForClient != nil {
			if custom, err := config.GetConfigForClient(hello); err != nil {
				return nil, err
			} else if custom != nil {
				selected = custom
			}
		}
		transport := hello.Conn.(*handshakeTransport)
		selected = selected.Clone()
		selected.KeyLogWriter = &transport.keyLog
		selected.UnwrapSession = func(ticket []byte, state tls.ConnectionState) (session *tls.SessionState, err error) {
			transport.session, err = outer.DecryptTicket(ticket, state)
			return transport.session, err
		}
		return selected, nil
	}
	return &Server{outer}
}

// PerformHandshake reads no byte after the handshake, except for those in Unread. Without a Fallback, crypto/tls never uses the connection again.
func (s *Server) PerformHandshake(connection net.Conn) (*Handshake, error) {
	transport := &handshakeTransport{Conn: connection}
	secure := tls.Server(transport, s.config)
	if err := secure.Handshake(); err != nil {
		return nil, err
	}
	result := &Handshake{State: secure.ConnectionState(), SentLength: uint64(len(transport.written)), ReceivedLength: transport.receivedLength, Unread: transport.unread}
	result.SendKeys, result.ReceiveKeys = transport.deriveKeys(&result.State)
	if result.SendKeys.IsValid() && result.ReceiveKeys.IsValid() {
		// These are the session tickets of TLS 1.3, or the Finished message of TLS 1.2, which also proves the keys.
		if result.SendKeys.Sequence = countSealedRecords(result.SendKeys, transport.written); result.SendKeys.IsTLS13() || result.SendKeys.Sequence > 0 {
			return result, nil
		}
	}
	transport.hasEnded, transport.written = true, nil
	return &Handshake{State: result.State, Fallback: secure}, nil
}

// countSealedRecords returns how many records of stream have used keys. It opens them, so that it assumes nothing of what crypto/tls sends.
func countSealedRecords(keys Keys, stream []byte) (count uint64) {
	recordCipher, content := NewCipher(keys), make([]byte, 0, len(stream))
	for len(stream) > 0 {
		length := getRecordLength(stream)
		if _, _, err := recordCipher.OpenRecord(content, count, stream[:length]); err == nil {
			count++
		}
		stream = stream[length:]
	}
	return count
}

func getRecordLength(header []byte) int {
	return HeaderLength + int(binary.BigEndian.Uint16(header[3:]))
}

// handshakeTransport lies below crypto/tls. Its Read ends with a record, so that crypto/tls buffers nothing beyond the handshake.
type handshakeTransport struct {
	net.Conn
	// unread starts with remainingLength bytes of the current record.
	unread          []byte
	remainingLength int
	receivedLength  uint64
	// helloStart is the first bytes of the ClientHello's record, and written all that crypto/tls has sent until hasEnded.
	helloStart, written []byte
	hasEnded            bool
	keyLog              strings.Builder
	session             *tls.SessionState
}

func (t *handshakeTransport) Read(buffer []byte) (int, error) {
	for len(t.unread) == 0 || t.remainingLength == 0 && len(t.unread) < HeaderLength {
		if t.hasEnded && len(t.unread) == 0 {
			return t.Conn.Read(buffer)
		}
		if t.hasEnded {
			t.remainingLength = len(t.unread)
			break
		}
		t.unread = slices.Grow(t.unread, handshakeReadLength)
		length, err := io.ReadAtLeast(t.Conn, t.unread[len(t.unread):cap(t.unread)], 1)
		if err != nil {
			return 0, err
		}
		t.unread, t.receivedLength = t.unread[:len(t.unread)+length], t.receivedLength+uint64(length)
	}
	if t.remainingLength == 0 {
		t.remainingLength = getRecordLength(t.unread)
	}
	length := copy(buffer, t.unread[:min(len(t.unread), t.remainingLength)])
	t.helloStart = append(t.helloStart, buffer[:min(length, helloRandomOffset+helloRandomLength-len(t.helloStart))]...)
	t.unread, t.remainingLength = t.unread[length:], t.remainingLength-length
	return length, nil
}

func (t *handshakeTransport) Write(data []byte) (int, error) {
	if !t.hasEnded {
		t.written = append(t.written, data...)
	}
	return t.Conn.Write(data)
}

// deriveKeys returns invalid keys for an unsupported suite.
func (t *handshakeTransport) deriveKeys(state *tls.ConnectionState) (send, receive Keys) {
	send.Suite, receive.Suite = state.CipherSuite, state.CipherSuite
	switch s := suites[state.CipherSuite]; {
	case s == nil:
	case s.isTLS13:
		send.Secret, receive.Secret = t.findSecret("SERVER_TRAFFIC_SECRET_0"), t.findSecret("CLIENT_TRAFFIC_SECRET_0")
	default:
		masterSecret := t.findSecret("CLIENT_RANDOM")
		if state.DidResume { // crypto/tls then logs no secret.
			encoded, _ := t.session.Bytes() // After an error, the secret is empty and opens no record.
			if fields := cryptobyte.String(encoded); fields.Skip(sessionSecretOffset) {
				fields.ReadUint8LengthPrefixed((*cryptobyte.String)(&masterSecret))
			}
		}
		receive.Secret, send.Secret = s.expandMasterSecret(masterSecret, t.helloStart[helloRandomOffset:], t.written[helloRandomOffset:][:helloRandomLength])
		receive.Sequence = 1 // The Finished message was the first record.
	}
	return send, receive
}

func (t *handshakeTransport) findSecret(label string) []byte {
	for line := range strings.Lines(t.keyLog.String()) {
		if strings.HasPrefix(line, label+" ") {
			secret, _ := hex.DecodeString(strings.TrimSpace(line[strings.LastIndexByte(line, ' '):])) // Keys.IsValid checks the result.
			return secret
		}
	}
	return nil
}
