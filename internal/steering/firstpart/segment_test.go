package firstpart

import (
	"bytes"
	"crypto/rand"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/fec"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/pacing"
	"github.com/bolero-sports/spillway/internal/viewer/receiver"
)

type heapBuffers struct{}

func (heapBuffers) AcquireBuffer(length int) []byte { return make([]byte, length) }
func (heapBuffers) ReleaseBuffer([]byte)            {}

func TestWholeSegmentSurvivesLossAndStaysWithinBudget(t *testing.T) {
	const session, now = 7, 2400 * time.Millisecond
	data := make([]byte, 100_000)
	testutil.RequireValue(rand.Read(data))
	entry := &media.Entry{Sequence: 1, Duration: 2 * time.Second, TargetDuration: 2 * time.Second, Renditions: []media.Rendition{{Length: len(data)}}}
	recent, budget := []Segment{{Entry: entry, Encoded: fec.Encode(data, fec.Key{1})}}, pacing.NewPacer(1e6)
	segment := BeginWholeSegment(now, budget, session, recent)
	if segment.AnnounceSegment(now, session+1) != nil {
		t.Error("another session's reply announces the segment")
	}
	assembler := receiver.New(heapBuffers{}, media.ComputeDigest)
	assembler.Announce(now, segment.AnnounceSegment(now, session))
	for index, datagram := range segment.ListDatagrams() {
		if len(datagram) > wire.MaxDatagramSize {
			t.Fatalf("datagram %d has %d bytes", index, len(datagram))
		}
		var symbol wire.Symbol
		if testutil.RequireSuccess(t, symbol.Parse(datagram)); index%5 != 0 {
			assembler.AddSymbol(now, &symbol)
		}
	}
	if received := assembler.Find(1).GetPrefix(); !bytes.Equal(received, data) {
		t.Errorf("%d of %d bytes arrived at 20%% loss", len(received), len(data))
	}
	if BeginWholeSegment(now, budget, session, recent) != nil {
		t.Error("a second segment was sent, although the first has used up the budget")
	}
}
