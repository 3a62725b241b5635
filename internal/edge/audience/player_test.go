package audience

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/qoe"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
)

const segmentDuration = 2 * time.Second

func newEntry(sequence uint64) *media.Entry {
	return &media.Entry{Sequence: sequence, Start: time.Duration(sequence-1) * segmentDuration, Duration: segmentDuration, TargetDuration: segmentDuration}
}

// playerScript drives a player that joined at time 0, and has received segments 8 to 10 at 300, 400 and 500 ms.
type playerScript struct {
	*StockPlayer
	collector Collector
	now       time.Duration
	newest    uint64
}

func startPlayer(cmcdText string) *playerScript {
	s := &playerScript{now: 200 * time.Millisecond, newest: 10}
	s.StockPlayer = NewStockPlayer(s.collector.OpenSession(s.now, testTicket, wire.PlayerHLS), wire.ReasonJoin)
	for sequence := range uint64(3) {
		s.sendRequest(8+sequence, 100*time.Millisecond, cmcdText)
	}
	return s
}

// sendRequest fetches a segment, or the playlist if sequence is 0, and returns the totals afterward.
func (s *playerScript) sendRequest(sequence uint64, duration time.Duration, cmcdText string) qoe.Summary {
	request := &Request{Newest: newEntry(s.newest), IsSegment: sequence > 0}
	request.CMCD.Parse(cmcdText)
	s.BeginRequest(s.now, request)
	s.now += duration
	var delivery *Delivery
	if sequence > 0 {
		delivery = &Delivery{Entry: newEntry(sequence), Bitrate: 1e6}
	}
	if s.EndRequest(s.now, request, delivery) {
		s.SetStartTime(s.now, 330*time.Millisecond)
	}
	return sumCumulative(&s.collector, s.now)
}

func TestSteadyPlayerHasAStartAndNoStall(t *testing.T) {
	s := startPlayer("")
	var sum qoe.Summary
	for range 30 {
		s.newest++
		s.sendRequest(0, 1500*time.Millisecond, "")
		sum = s.sendRequest(s.newest, 500*time.Millisecond, "")
	}
	if sum.StartTimes.GetCount() != 1 || sum.StartMilliseconds != 330 || sum.WatchMilliseconds != 60_200 || sum.StallCount+sum.JumpCount != 0 || sum.PlayedKilobits != 60_200 {
		t.Errorf("unexpected totals %+v", sum)
	}
}

func TestFillerCountsAsAStall(t *testing.T) {
	s := startPlayer("")
	for range 8 {
		s.newest, s.now = s.newest+1, s.now+segmentDuration
		request := &Request{Newest: newEntry(s.newest), IsSegment: true}
		request.Newest.Renditions = []media.Rendition{{Bitrate: 1e6, IsFiller: s.newest == 12 || s.newest == 13}, {Bitrate: 2e6, IsFiller: true}}
		s.BeginRequest(s.now, request)
		s.EndRequest(s.now, request, &Delivery{Entry: request.Newest, Bitrate: 1e6})
	}
	if sum := sumCumulative(&s.collector, s.now); sum.StallCount != 1 || sum.StallMilliseconds != 4000 {
		t.Errorf("got %d stalls of %d ms, expected one of 4000 ms", sum.StallCount, sum.StallMilliseconds)
	}
}

func TestPlayerFreezesDuringABlockingReload(t *testing.T) {
	s := startPlayer("")
	s.BeginRequest(s.now, &Request{Newest: newEntry(10)})
	s.Tick(7300 * time.Millisecond)
	if sum := sumCumulative(&s.collector, 8*time.Second); sum.FrozenCount != 1 || sum.StallMilliseconds != 1000 || sum.StallCount != 1 {
		t.Errorf("1 s after the buffer ran empty, the totals are %+v", sum)
	}
	s.now, s.newest = 13*time.Second, 14
	if sum := s.sendRequest(13, 300*time.Millisecond, "bs"); sum.FrozenCount != 0 || sum.StallMilliseconds != 7000 || sum.StallCount != 1 || sum.SkippedSegmentCount != 2 {
		t.Errorf("after the stream resumed, the totals are %+v", sum)
	}
}

func TestPausedOrDepartedPlayerIsNotFrozen(t *testing.T) {
	paused, departed := startPlayer(""), startPlayer("")
	for range 10 {
		paused.newest++
		paused.sendRequest(0, segmentDuration, "")
	}
	departed.Tick(20 * time.Second)
	departed.now = 20 * time.Second
	departed.sendRequest(0, 0, "")
	for name, s := range map[string]*playerScript{"paused": paused, "departed": departed} {
		if sum := sumCumulative(&s.collector, 21*time.Second); sum.FrozenCount != 0 || sum.StallMilliseconds != 0 {
			t.Errorf("the %s player has the totals %+v", name, sum)
		}
	}
}

func TestPlayerLeavesTheAudienceUntilItsNextRequest(t *testing.T) {
	s := startPlayer("")
	s.now += 3 * time.Second
	s.Tick(s.now)
	absent, returned := sumCumulative(&s.collector, s.now), s.sendRequest(0, 0, "")
	s.Close(s.now, "timeout")
	if closed := s.sendRequest(0, 0, ""); absent.ViewerCount != 0 || returned.ViewerCount != 1 || closed.ViewerCount != 0 {
		t.Errorf("the audience was %d, %d and %d, expected 0, 1 and 0", absent.ViewerCount, returned.ViewerCount, closed.ViewerCount)
	}
}

func TestMovedPlayerHasStalledOnlyIfItIsBehindTheLargestLag(t *testing.T) {
	for sequence, expectedMilliseconds := range map[uint64]int64{100: 0, 98: 0, 95: 4000, 10: 0} {
		s := &playerScript{newest: 100}
		s.StockPlayer = NewStockPlayer(s.collector.OpenSession(0, testTicket, wire.PlayerHLS), wire.ReasonFailover)
		if sum := s.sendRequest(sequence, time.Millisecond, ""); sum.StallMilliseconds != expectedMilliseconds || sum.FailoverCount != 1 || sum.StartTimes.GetCount() != 0 {
			t.Errorf("a move at segment %d gave %+v, expected a stall of %d ms", sequence, sum, expectedMilliseconds)
		}
	}
}

func TestCMCDOverridesTheModel(t *testing.T) {
	s := startPlayer("v=2,su")
	s.newest++
	sum := s.sendRequest(11, time.Second, "bl=(400;v 900;a),bs,msd=1234,v=2")
	if sum.StartMilliseconds != 1234 || sum.StallMilliseconds != 600 || sum.StallCount != 2 {
		t.Errorf("totals are %+v, expected the player's start time, its stall, and another of 600 ms", sum)
	}
}

func TestParseCMCD(t *testing.T) {
	for text, expected := range map[string]CMCD{
		`bl=0, br=400,cid="a,bs,\",msd=9,",ltc=4200,sta=r`: {HasBufferLength: true, Latency: 4200 * time.Millisecond, IsRebuffering: true},
		`bs,sta=a,v=2`: {Version: 2, WasStarved: true, IsPaused: true},
		`bs=?0,bl=-5,msd=99999999999999,=,,cid="`: {},
		strings.Repeat("bs,", maxCMCDLength):      {},
	} {
		var actual CMCD
		if actual.Parse(text); actual != expected {
			t.Errorf("%.60s gave %+v, expected %+v", text, actual, expected)
		}
	}
}

func TestOnlyAStatedStartTimeIsNotModelled(t *testing.T) {
	for cmcdText, expected := range map[string]int64{"": 1, "v=2,msd=900": 0} {
		if sum := startPlayer(cmcdText).sendRequest(0, time.Second, ""); sum.ModelledStartCount != expected || sum.ModelledMilliseconds != 1200 {
			t.Errorf("CMCD %q gave %+v, expected %d modelled starts and 1200 modelled ms", cmcdText, sum, expected)
		}
	}
}

func TestPlayerThatMayHaveLeftCountsAsModelled(t *testing.T) {
	s := startPlayer("")
	for now := time.Second; now <= 10*time.Second; now += time.Second {
		s.Tick(now)
		if sum := qoe.SumGroups(s.collector.ListRecent(now)); sum.ViewerCount > 0 && (sum.ModelledMilliseconds == 0 || now > 3*time.Second) {
			t.Errorf("at %v the player counts with %d modelled ms, expected some, and no player after 3 s", now, sum.ModelledMilliseconds)
		}
	}
}

func TestStallDuringADownloadCountsOnceThePlayerShowsThatItIsThere(t *testing.T) {
	request := &Request{Newest: newEntry(11), IsSegment: true}
	for ending, expected := range map[string]int64{"vanishes": 0, "receives": 3700, "retries": 3700} {
		s := startPlayer("")
		s.BeginRequest(s.now, request)
		for s.now = time.Second; s.now < 10*time.Second; s.now += time.Second {
			s.Tick(s.now)
		}
		var delivery *Delivery
		if ending == "receives" {
			delivery = &Delivery{Entry: newEntry(11)}
		}
		if s.EndRequest(s.now, request, delivery); ending == "retries" {
			s.BeginRequest(s.now, request)
		}
		s.Close(s.now, "timeout")
		if actual := sumCumulative(&s.collector, s.now).StallMilliseconds; actual != expected {
			t.Errorf("a player that %s added a stall of %d ms, expected %d", ending, actual, expected)
		}
	}
}

func TestPlayerFreezesWhileItsSegmentIsInTheSendBuffer(t *testing.T) {
	s := startPlayer("")
	for s.now = time.Second; s.now < 10*time.Second; s.now += time.Second {
		s.RecordAcknowledgement(s.now)
		s.Tick(s.now)
	}
	// Segments 8 and 9 last until 4.3 s, and the last byte of segment 10 is acknowledged at 9 s.
	if sum := sumCumulative(&s.collector, s.now); sum.ViewerCount != 1 || sum.FrozenCount != 1 || sum.StallMilliseconds != 4700 {
		t.Errorf("during the download, the totals are %+v", sum)
	}
	if sum := s.sendRequest(0, 0, ""); sum.FrozenCount != 0 || sum.StallMilliseconds != 4700 || sum.StallCount != 1 {
		t.Errorf("after the download, the totals are %+v", sum)
	}
}

func TestSlowFirstSegmentIsNoStall(t *testing.T) {
	s := &playerScript{newest: 10}
	s.StockPlayer = NewStockPlayer(s.collector.OpenSession(0, testTicket, wire.PlayerHLS), wire.ReasonJoin)
	for s.sendRequest(8, time.Millisecond, ""); s.now < 10*time.Second; s.now += time.Second {
		s.RecordAcknowledgement(s.now)
		s.Tick(s.now)
	}
	if sum := sumCumulative(&s.collector, s.now); sum.ViewerCount != 1 || sum.StallCount != 0 {
		t.Errorf("got the totals %+v, expected 1 viewer without a stall", sum)
	}
}

func TestDepartedPlayerLeavesTheAudienceAtOnce(t *testing.T) {
	s := startPlayer("")
	s.Tick(segmentDuration)
	testutil.ExpectFailure(t, "departed-players-count-as-audience", `the audience is 1 `, func() error {
		if sum := sumCumulative(&s.collector, segmentDuration); sum.ViewerCount > 0 {
			return fmt.Errorf("the audience is %d after the only player has left", sum.ViewerCount)
		}
		return nil
	})
}

func TestPlayerThatVanishesDuringADownloadIsNotFrozen(t *testing.T) {
	s := startPlayer("")
	s.BeginRequest(s.now, &Request{Newest: newEntry(11), IsSegment: true})
	for s.now = time.Second; s.now < 10*time.Second; s.now += time.Second {
		s.Tick(s.now)
	}
	testutil.ExpectFailure(t, "vanished-players-count-as-frozen", `got 1 frozen viewers`, func() error {
		if sum := sumCumulative(&s.collector, s.now); sum.FrozenCount > 0 || sum.StallCount > 0 {
			return fmt.Errorf("got %d frozen viewers and %d stalls, expected none", sum.FrozenCount, sum.StallCount)
		}
		return nil
	})
}
