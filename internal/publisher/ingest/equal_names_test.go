package ingest

import (
	"bytes"
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/media/remux"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestEncodersWithEqualNamesLoseNoAudio(t *testing.T) {
	const millisecond = time.Millisecond
	for name, encoders := range map[string][]stalledEncoder{
		"the backup's audio starts first, with one sender": {
			{delay: 73 * millisecond, sendsVideoFirst: true}, {id: 1, timestampOffset: 1}},
		"the backup's audio starts between the first video and its audio": {
			{delay: 23 * millisecond, sendsVideoFirst: true}, {id: 1, timestampOffset: 1, sender: 1}},
		"the backup's audio starts first, 5 s ahead": {
			{delay: 73 * millisecond, sendsVideoFirst: true}, {id: 1, frameOffset: 50, sender: 1}},
		"the primary fails between audio and its video": {
			{failureTime: 8075 * millisecond, frameOffset: 15}, {id: 1, delay: 303 * millisecond}},
		"the primary fails between audio and its video, 1.7 s ahead of the backup": {
			{failureTime: 8075 * millisecond, frameOffset: 15}, {id: 1, delay: 1703 * millisecond}},
		"both stall between the primary's audio and its video": {
			{stallStart: 8025 * millisecond, stallEnd: 12300 * millisecond},
			{id: 1, delay: 300 * millisecond, stallStart: 8025 * millisecond, stallEnd: 12503 * millisecond, timestampOffset: 1, sender: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { testutil.RequireSuccess(t, checkNoLoss(t, encoders...)) })
		})
	}
}

// pushEqualNames sends each schedule as the sender of its index, with its own continuity counters.
func (e *encoder) pushEqualNames(schedules ...[]timedUpload) {
	startTime := time.Now()
	for sender, uploads := range schedules {
		counters := map[byte]remux.Counters{'a': {}, 'v': {}}
		slices.SortStableFunc(uploads, func(a, b timedUpload) int { return cmp.Compare(a.offset, b.offset) })
		go func() {
			for _, next := range uploads {
				if strings.HasSuffix(next.path, "/0.seg") {
					clear(counters[next.path[0]])
				}
				if strings.HasSuffix(next.path, ".seg") {
					counters[next.path[0]].Renumber(next.body)
				}
				time.Sleep(max(time.Microsecond, time.Until(startTime.Add(next.offset))))
				testutil.RequireSuccess(e.t, e.channel.addUpload(upload{path: next.path, body: next.body, arrivalTime: time.Now(), sender: uint32(1 + sender)}))
			}
		}()
	}
	time.Sleep(45 * time.Second)
}

// dropUploads removes the uploads from startOffset on whose path has prefix.
func dropUploads(uploads []timedUpload, prefix string, startOffset time.Duration) []timedUpload {
	return slices.DeleteFunc(uploads, func(next timedUpload) bool { return next.offset >= startOffset && strings.HasPrefix(next.path, prefix) })
}

// checkRedundantAudio expects the audio files from firstIndex to lastIndex, each from either encoder.
func (e *encoder) checkRedundantAudio(firstIndex, lastIndex int) {
	for index := firstIndex; index <= lastIndex; index++ {
		if labels := e.formatLabels("a"); !regexp.MustCompile(fmt.Sprintf(`[pq]%d\b`, index)).MatchString(labels) {
			e.t.Errorf("the audio %q lacks file %d", labels, index)
		}
	}
}

func TestBackupAudioReplacesStoppedAudio(t *testing.T) {
	runScheduled(t, "equal timestamps", func(t *testing.T, source *encoder) {
		scheduleEncoder := func(prefix string, delay time.Duration) []timedUpload {
			return scheduleBroadcast(t, cutPeriod(prefix, 40, 13*segmentTicks), testTrack{name: "a", delay: delay}, testTrack{name: "v", delay: delay + 60*time.Millisecond})
		}
		source.pushEqualNames(dropUploads(scheduleEncoder("p", 0), "a/", 7*roundDuration+tick), scheduleEncoder("q", 45*time.Millisecond))
		source.checkLabels("|p0 p1 p2 p3 p4 p5 p6 |q6 q7 q8 q9 q10 q11 q12", "v", "a")
	})
}

func TestBackupReplacesAnEncoderWithAStoppedTrack(t *testing.T) {
	t.Parallel()
	for _, template := range []testTrack{{}, {width: 160}, {isEncrypted: true}} {
		for track, gap := range map[string]string{"a": "", "high": "- "} {
			for _, delay := range []time.Duration{tick, 12 * tick} {
				runScheduled(t, fmt.Sprint(template.width, template.isEncrypted, track, delay), func(t *testing.T, source *encoder) {
					backup := template
					backup.directory, backup.delay = "@backup/", delay
					source.pushUploads(dropUploads(scheduleFFmpeg(t, "p", 9, template), track+"/", 4*roundDuration), scheduleFFmpeg(t, "q", 9, backup))
					if labels := source.formatLabels(track); !regexp.MustCompile(`^\|p0 p1 p2 ` + gap + `\|(q2 )?q3 q4 q5 q6 q7 q8$`).MatchString(labels) {
						t.Errorf("track %s is %q, expected %q after p2, and then the backup from that time on", track, labels, gap)
					}
				})
			}
		}
	}
}

func TestAudioPauseOfBothEncodersCausesNoTakeover(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{tick / 2, 8 * tick, 14 * tick} {
		runScheduled(t, delay, func(t *testing.T, source *encoder) {
			source.pushUploads(dropUploads(scheduleFFmpeg(t, "p", 9, testTrack{}), "a/", 4*roundDuration),
				dropUploads(scheduleFFmpeg(t, "q", 8, testTrack{directory: "@backup/", delay: delay}), "@backup/a/", 4*roundDuration))
			source.checkLabels(joinNames(cutPeriod("p", 0, 9*segmentTicks)), "low")
		})
	}
}

func TestRestartedPrimaryDoesNotDisplaceBackupAudio(t *testing.T) {
	const millisecond = time.Millisecond
	runScheduled(t, "equal timestamps", func(t *testing.T, source *encoder) {
		scheduleEncoder := func(prefix string, segmentCount int, delay time.Duration) []timedUpload {
			return scheduleBroadcast(t, cutPeriod(prefix, 11, segmentCount*segmentTicks), testTrack{name: "v", delay: delay}, testTrack{name: "a", delay: delay + 60*millisecond})
		}
		primary := append(dropUploads(scheduleEncoder("p", 13, 0), "", 4126*millisecond), scheduleEncoder("x", 5, 4523*millisecond)...)
		source.pushEqualNames(primary, scheduleEncoder("q", 13, 45*millisecond))
		source.checkRedundantAudio(0, 12)
	})
}

func checkNoLoss(t *testing.T, encoders ...stalledEncoder) error {
	if losses := listStallLosses(t, encoders...); len(losses) > 0 {
		return fmt.Errorf("the timeline lacks %q", losses)
	}
	return nil
}

// checkPrimaryAudio expects each entry to have the audio of encoders[0], whose video goes on air first.
func checkPrimaryAudio(t *testing.T, encoders ...stalledEncoder) error {
	for index, entry := range runStalledEncoders(t, encoders...)[:stallSegmentCount] {
		if !bytes.Contains(entry.Segments[1], formatAudioMarker(encoders[0].id, 0, index)) {
			return fmt.Errorf("entry %d lacks the primary's audio file %[1]d", index)
		}
	}
	return nil
}

// checkLastDate expects the last entry to end, by its date, within 0.5 s of the last upload of either encoder.
func checkLastDate(t *testing.T, encoders ...stalledEncoder) error {
	uploadTime := time.Now().Add(stallSegmentCount*2*time.Second + max(encoders[0].delay, encoders[1].delay))
	entries := runStalledEncoders(t, encoders...)
	last := entries[len(entries)-1]
	if lead := last.ProgramTime.Add(last.Duration).Sub(uploadTime); lead.Abs() > time.Second/2 {
		return fmt.Errorf("the last entry ends %v after its upload", lead)
	}
	return nil
}

func TestRedundantEncodersWithCloseTimestamps(t *testing.T) {
	t.Parallel()
	const millisecond = time.Millisecond
	primary := stalledEncoder{delay: 73 * millisecond, sendsVideoFirst: true}
	for name, testCase := range map[string]struct {
		check             func(*testing.T, ...stalledEncoder) error
		encoders, control []stalledEncoder
	}{
		"two senders, 0.7 s apart": {checkPrimaryAudio,
			[]stalledEncoder{primary, {id: 1, frameOffset: 7, sender: 1}},
			[]stalledEncoder{primary, {id: 1, frameOffset: 7, sender: 1, delay: 303 * millisecond}}},
		"one sender, 5 s apart": {checkPrimaryAudio,
			[]stalledEncoder{primary, {id: 1, frameOffset: 50}},
			[]stalledEncoder{primary, {id: 1, frameOffset: 50, delay: 303 * millisecond}}},
		"failure after the first segment": {checkNoLoss,
			[]stalledEncoder{{failureTime: 3 * time.Second}, {id: 1, delay: 1673 * millisecond, sender: 1, sendsVideoFirst: true}},
			[]stalledEncoder{{}, {id: 1, delay: 1673 * millisecond, sender: 1, sendsVideoFirst: true}}},
		"failure between a video and its audio": {checkNoLoss,
			[]stalledEncoder{{failureTime: 8025 * millisecond, sendsVideoFirst: true}, {id: 1, delay: 303 * millisecond, frameOffset: 7, sender: 1, sendsVideoFirst: true}},
			[]stalledEncoder{{sendsVideoFirst: true}, {id: 1, delay: 303 * millisecond, frameOffset: 7, sender: 1, sendsVideoFirst: true}}},
		"failure with timestamps 0.3 s apart": {checkNoLoss,
			[]stalledEncoder{{failureTime: 9 * time.Second, frameOffset: 3}, {id: 1, delay: 73 * millisecond, sender: 1, sendsVideoFirst: true}},
			[]stalledEncoder{{frameOffset: 3}, {id: 1, delay: 73 * millisecond, sender: 1, sendsVideoFirst: true}}},
		"stall within the second segment": {checkNoLoss,
			[]stalledEncoder{{stallStart: 4068 * millisecond, stallEnd: 5394 * millisecond, timestampOffset: 1},
				{directory: "backup/", id: 1, delay: 63 * millisecond, stallStart: 4068 * millisecond, stallEnd: 5485 * millisecond}},
			[]stalledEncoder{{timestampOffset: 1}, {directory: "backup/", id: 1, delay: 63 * millisecond}}},
		"stall within the second segment, with equal timestamps": {checkNoLoss,
			[]stalledEncoder{{delay: 109 * millisecond, stallStart: 4005 * millisecond, stallEnd: 9527 * millisecond},
				{id: 1, delay: 244 * millisecond, stallStart: 4005 * millisecond, stallEnd: 9730 * millisecond, sender: 1, sendsVideoFirst: true}},
			[]stalledEncoder{{delay: 109 * millisecond}, {id: 1, delay: 244 * millisecond, sender: 1, sendsVideoFirst: true}}},
		"stall of 5 s": {checkLastDate,
			[]stalledEncoder{{stallStart: 9500 * millisecond, stallEnd: 14500 * millisecond, failureTime: 20 * time.Second},
				{directory: "backup/", id: 1, delay: 300 * millisecond, stallStart: 9500 * millisecond, stallEnd: 14297 * millisecond}},
			[]stalledEncoder{{}, {directory: "backup/", id: 1, delay: 300 * millisecond, failureTime: 20 * time.Second}}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				testutil.RequireSuccess(t, testCase.check(t, testCase.control...))
				testutil.RequireSuccess(t, testCase.check(t, testCase.encoders...))
			})
		})
	}
}
