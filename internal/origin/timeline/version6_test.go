package timeline

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// drawUploads returns the candidates of three publishers by the time of their upload, with restarts, gaps, pauses, jumps, backlogs and ends.
func (l *testLog) drawUploads(seed uint64) map[time.Duration]upload.Entry {
	random, uploads := rand.New(rand.NewPCG(seed, 0)), map[time.Duration]upload.Entry{}
	for publisher := range 3 {
		delay, timestamp := time.Duration(random.IntN(12_000))*millisecond, time.Duration(0)
		var session, continuedSession uint64
		var reconnectTime time.Duration
		for index := 1; index <= 60; index++ {
			entry, fault := l.newCandidate(fmt.Sprintf("%c%d", 'a'+publisher, index)), random.IntN(50)
			entry.Candidate.Session, entry.Candidate.ContinuedSession = entry.PublisherID+session<<8, continuedSession
			if timestamp += 2 * second; seed%2 == 0 {
				withTimestamp(timestamp)(&entry)
			}
			submitTime := time.Duration(index)*2*second + delay
			switch fault {
			case 0, 1:
				makeFiller(&entry)
			case 2:
				makeEnd(&entry)
				session++
			case 3, 4:
				makeIdle(&entry)
				session, continuedSession = session+1, entry.Candidate.Session
			case 5:
				delay += time.Duration(random.IntN(50)) * second
			case 6:
				timestamp = time.Duration(random.IntN(100)) * 2 * second
			case 7:
				reconnectTime = submitTime + time.Duration(random.IntN(60))*second
			case 8:
				entry.Duration, entry.Candidate.HasEndList = second, true
			}
			reconnectTime = max(reconnectTime+second, submitTime)
			if !entry.IsEnd {
				withAge(reconnectTime - submitTime)(&entry)
			}
			entry.Candidate.SpoolDelay = reconnectTime - submitTime
			uploads[reconnectTime+time.Duration(publisher)] = entry
		}
	}
	return uploads
}

var zeroFieldPattern = regexp.MustCompile(`"\w+":(0|false|null)\b,?|,`)

// The digest is that of release 0.6.0, whose logs are replayed and whose replicas run beside these in an upgrade. Never change it.
func TestCommandsOfVersion6KeepTheirOutcomes(t *testing.T) {
	t.Parallel()
	checkOutcomeDigest(t, 6, "ed02b4295c5cd9fb24ce53dc24257ef8f29a49ea9e0e4c50b40336c88bc5320e")
}

// The digest is that of commit 182b8b98. Never change it.
func TestCommandsOfVersion7KeepTheirOutcomes(t *testing.T) {
	t.Parallel()
	checkOutcomeDigest(t, 7, "9424bcad43e9722880d8bf5392f9221f6ab403c5e8a83d7edae18eafa50a6489")
}

// The digest is that of commit a8242942. Never change it.
func TestCommandsOfVersion8KeepTheirOutcomes(t *testing.T) {
	t.Parallel()
	checkOutcomeDigest(t, 8, "5a008721bed401945c8715546c079a107084697c38a99c843ee3045ae972bb95")
}

func TestCommandsOfVersion8KeepTheirOutcomesWithSeparateAudio(t *testing.T) {
	t.Parallel()
	replayLog := func(primary string, standbyDelay time.Duration) *testLog {
		l := newTestLog(t)
		uploads := slices.Concat(l.scheduleRun("a", 1, len(primary), 0, withAudio(primary), lockTo(0)), l.scheduleRun("b", 1, len(primary), standbyDelay, withAudio("oooooooooooooooo"), lockTo(0)))
		slices.SortStableFunc(uploads, func(x, y scheduledUpload) int { return cmp.Compare(x.time, y.time) })
		for _, next := range uploads {
			l.advanceTo(next.time)
			l.applyCommand(Command{ID: 1, Version: 8, CommonVersion: 8, Entries: []upload.Entry{next.entry}, SavedAt: l.getWallTime(), Retention: l.retention})
		}
		l.advanceTo(l.now + 15*second)
		return l
	}
	replayLog("ooooooodxxxxxxxx", 12*second).requireLabels("match", formatRun("a", 1, 16))
	replayLog("oodoooodpooo", 3*second).requireCopies("")
}

// checkOutcomeDigest hashes the decisions, the entries, and the selection after every tenth upload. Fields that are zero are left out, as in a snapshot.
func checkOutcomeDigest(t *testing.T, version int, expectedDigest string) {
	digest := sha256.New()
	for seed := range uint64(16) {
		l := newTestLog(t)
		uploads := l.drawUploads(seed)
		for index, now := range slices.Sorted(maps.Keys(uploads)) {
			l.advanceTo(now)
			result := l.applyCommand(Command{ID: 1, Version: version, CommonVersion: version, Entries: []upload.Entry{uploads[now]}, SavedAt: l.getWallTime(), Retention: l.retention})
			if fmt.Fprint(digest, result.Decisions); index%10 == 0 {
				digest.Write(zeroFieldPattern.ReplaceAll(testutil.RequireValue(json.Marshal(&l.Selections["match"].Selector)), nil))
			}
		}
		l.advanceTo(l.now + 2*time.Minute)
		for _, name := range []string{"match", missedName} {
			for _, entry := range cmp.Or(l.Channels[name], &Channel{}).Entries {
				fmt.Fprint(digest, l.labels[entry.Renditions[0].Digest], entry.IsEnd, entry.Discontinuity, entry.Tags, entry.SavedAt, entry.HoldDuration, entry.BeginsEncoder)
			}
		}
	}
	if actual := fmt.Sprintf("%x", digest.Sum(nil)); actual != expectedDigest {
		t.Errorf("expected the digest %s, got %s", expectedDigest, actual)
	}
}

func TestUpgradeInMidStreamDecidesOnEveryCandidate(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		l := newTestLog(t)
		uploads := l.drawUploads(seed)
		for index, now := range slices.Sorted(maps.Keys(uploads)) {
			l.advanceTo(now)
			version := min(CommandVersion, CandidateCommandVersion+index/60+index/150)
			l.applyCommand(Command{ID: 1, Version: version, CommonVersion: version, Entries: []upload.Entry{uploads[now]}, SavedAt: l.getWallTime(), Retention: l.retention})
		}
		if l.advanceTo(l.now + 2*time.Minute); len(l.Selections["match"].Held) > 0 || !l.Selections["match"].IsVersion9 {
			t.Errorf("seed %d: expected the current rules and no undecided candidate, got %+v", seed, l.Selections["match"])
		}
	}
}
