package httpsconn

import (
	"bytes"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"testing"

	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/checkpoint"
)

// See journal/bug-compromised-nodes-are-trusted.md.
func TestHolderOfAResponseCopyCannotSealOtherBytes(t *testing.T) {
	listener := testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	canSealOtherBytes := false
	for seed := uint64(0); seed < 20 && !canSealOtherBytes; seed++ {
		client := tls.Client(testutil.RequireValue(net.Dial("tcp", listener.Addr().String())), newClientConfig(0))
		w := &crashWorld{t: t, socket: testutil.RequireValue(listener.Accept()).(*net.TCPConn), random: rand.New(rand.NewPCG(seed, 0))}
		results := make(chan error)
		go func() {
			defer close(results)
			defer client.Close()
			_ = w.fetchResponses(client) // TestNoCrashOrReplaySealsARecordTwice checks the responses.
		}()
		for hasCrashed := true; hasCrashed; {
			hasCrashed = w.runProcess()
		}
		w.socket.Close()
		<-results
		for _, encoded := range w.saved {
			if saved, err := checkpoint.Decode(encoded); err == nil && len(saved.Outputs) > 0 {
				sealFile := func(file []byte) []byte {
					sender := testutil.RequireValue(checkpoint.ContinueSender(saved.GetResponse(), saved.Offsets.Sent, func(string) ([]byte, error) { return file, nil }))
					return sender.AppendRecords(nil, sender.GetUnsentLength())
				}
				canSealOtherBytes = canSealOtherBytes || !bytes.Equal(sealFile(testFile), sealFile(make([]byte, len(testFile))))
			}
		}
	}
	testutil.ExpectFailure(t, "response-copy-has-sending-key", "sealed other bytes", func() error {
		if canSealOtherBytes {
			return errors.New("the copy that other edges hold has sealed other bytes under the response's record numbers")
		}
		return nil
	})
}
