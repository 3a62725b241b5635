package redundancy

import (
	"bytes"
	"cmp"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/codecs"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/origin/timeline"
	"github.com/bolero-sports/spillway/internal/testutil"
)

var (
	seedCount = flag.Uint64("seeds", 30, "number of seeds of TestRandomEncoders; with 1, it logs each candidate")
	firstSeed = flag.Uint64("first-seed", 0, "first seed of TestRandomEncoders")
)

const (
	// tick is the duration of a simulated picture.
	tick = 200 * time.Millisecond
	// lastStartTime bounds the start of encoders and faults.
	lastStartTime = 70 * time.Second
	// settleDuration exceeds the longest wait of an end.
	settleDuration = 80 * time.Second
)

var (
	renditionNames = [2]string{"low", "high"}
	labelPattern   = regexp.MustCompile(`<<(\d+):(\d+):(\d)>>`)
)

// interval is a range of time since the start of the broadcast.
type interval struct{ start, end time.Duration }

// run is one encoder process.
type run struct {
	id, publisherIndex int
	// skew is its delay, of which no publisher knows.
	skew         time.Duration
	segments     []*segment
	stopsCleanly bool
}

// segment is one sequence number of a run, with the facts that only the oracle knows.
type segment struct {
	run      *run
	sequence int
	// content is the true time of its pictures.
	content interval
	// sendTime is that of the low rendition, which the high one follows by lateness.
	sendTime, lateness                       time.Duration
	isUnsent, isRetried, hasDiscontinuityTag bool
	// stoppedCount is the number of its last renditions that the encoder no longer sends.
	stoppedCount int

	// isAccepted says which renditions ingest has answered with status 200, with their playlists.
	isAccepted [2]bool
	// saveTime is when the origin has acknowledged a rendition, or 0.
	saveTime time.Duration
}

func (s *segment) String() string {
	return fmt.Sprintf("segment %d of run %d on publisher %d (%v to %v, sent at %v, saved at %v)",
		s.sequence, s.run.id, s.run.publisherIndex, s.content.start, s.content.end, s.sendTime, s.saveTime)
}

// broadcast is up to 3 encoders on up to 3 publishers, with restarts, lost uploads, stalls, short segments, late renditions and outages.
type broadcast struct {
	random       *rand.Rand
	encoderCount int
	isLocked     bool
	maxSkew      time.Duration
	runs         []*run
	// During its outages a publisher cannot reach the origin, and during its downtime it does not run.
	outages   [3][]interval
	downtimes [3]interval
	// backupTime, unless 0, is that of the copy of its spool with which a publisher returns from its downtime.
	backupTime time.Duration

	// entries, missed and copies are the result. Only missed raises the alarm.
	entries, missed, copies []entry
}

// entry is a saved media.Entry.
type entry struct {
	// segments has the source of each rendition, or nil.
	segments      [2]*segment
	isEnd         bool
	discontinuity uint32
	appendTime    time.Duration
	// start is its media time.
	start time.Duration
}

func (e entry) getSegment() *segment { return cmp.Or(e.segments[:]...) }

func (b *broadcast) drawDuration(limit, step time.Duration) time.Duration {
	return time.Duration(b.random.Int64N(int64(limit) + 1)).Truncate(step)
}

func drawBroadcast(seed uint64) *broadcast {
	b := &broadcast{random: rand.New(rand.NewPCG(seed, 0)), isLocked: seed%3 == 0, maxSkew: time.Duration(seed%2) * 900 * time.Millisecond}
	for range b.random.IntN(4) {
		start, publisherIndex := b.drawDuration(lastStartTime, time.Millisecond), b.random.IntN(4)
		end := start + b.drawDuration(90*time.Second>>b.random.IntN(4), time.Millisecond)
		for index := range b.outages {
			if publisherIndex == index || publisherIndex == len(b.outages) {
				b.outages[index] = append(b.outages[index], interval{start, end + b.drawDuration(2500*time.Millisecond, time.Millisecond)})
			}
		}
	}
	if start := b.drawDuration(lastStartTime, time.Millisecond) + 500*time.Microsecond; b.random.IntN(3) == 0 {
		b.downtimes[b.random.IntN(3)] = interval{start, start + b.drawDuration(10*time.Second, time.Millisecond)}
	}
	b.encoderCount = 1 + b.random.IntN(3)
	for range b.encoderCount {
		publisherIndex := b.random.IntN(3)
		for start := b.drawDuration(20*time.Second>>b.random.IntN(5), tick); start < lastStartTime; {
			if b.isLocked {
				start = (start + segmentDuration - 1).Truncate(segmentDuration)
			}
			start = b.addRun(publisherIndex, start) + b.drawDuration(40*time.Second>>b.random.IntN(6), tick)
		}
	}
	return b
}

// addRun returns the time at which the encoder process stops.
func (b *broadcast) addRun(publisherIndex int, position time.Duration) time.Duration {
	added := &run{id: len(b.runs), publisherIndex: publisherIndex, stopsCleanly: b.random.IntN(2) == 0}
	// No two uploads have the same time, so that their order depends only on the seed.
	added.skew, b.runs = b.drawDuration(b.maxSkew, time.Millisecond)+time.Duration(added.id+1)*time.Microsecond, append(b.runs, added)
	addSegment := func(duration time.Duration) *segment {
		position += duration
		added.segments = append(added.segments, &segment{
			run: added, sequence: len(added.segments), content: interval{position - duration, position}, sendTime: position + added.skew,
		})
		return added.segments[len(added.segments)-1]
	}
	addSegment(segmentDuration)
	for range b.random.IntN(25) {
		count, hasDiscontinuityTag := 1+b.random.IntN(5), false
		switch fault := b.random.IntN(30); {
		case fault <= 1 && !b.isLocked:
			addSegment(2*tick + b.drawDuration(segmentDuration-2*tick, tick))
		case fault == 2:
			for range count {
				addSegment(segmentDuration).isUnsent = true
			}
		case fault == 3:
			position, hasDiscontinuityTag = position+time.Duration(count)*segmentDuration, true
		case fault == 4:
			// After a stall, the encoder sends its backlog at once.
			resumeTime := position + time.Duration(count+1)*segmentDuration + added.skew
			for ; count > 0; count-- {
				addSegment(segmentDuration).sendTime = resumeTime - time.Duration(count)*10*time.Millisecond
			}
		case fault == 5:
			addSegment(segmentDuration).lateness = b.drawDuration(1900*time.Millisecond, time.Millisecond)
		case fault == 6:
			addSegment(segmentDuration).isRetried = true
		}
		addSegment(segmentDuration).hasDiscontinuityTag = hasDiscontinuityTag
	}
	return position
}

// encodeSegment returns an MPEG-TS file whose first picture has the label <<RUN:SEQUENCE:RENDITION>>.
func (b *broadcast) encodeSegment(encoded *segment, renditionIndex int) []byte {
	const idrSlice, nonIDRSlice = 5, 1
	var output bytes.Buffer
	track := &mpegts.Track{Codec: &codecs.H264{}}
	writer := &mpegts.Writer{W: &output, Tracks: []*mpegts.Track{track}}
	err, unit := writer.Initialize(), fmt.Appendf([]byte{idrSlice}, "<<%d:%d:%d>>", encoded.run.id, encoded.sequence, renditionIndex)
	for position := encoded.content.start; position < encoded.content.end; position += tick {
		timestamp := position + 10*time.Second
		if !b.isLocked {
			timestamp -= encoded.run.segments[0].content.start
		}
		err = errors.Join(err, writer.WriteH264(track, timestamp.Milliseconds()*90, timestamp.Milliseconds()*90, [][]byte{unit}))
		unit = []byte{nonIDRSlice, 1, 2}
	}
	return testutil.RequireValue(output.Bytes(), err)
}

// formatPlaylist returns the sliding playlist that ends with last.
func formatPlaylist(last *segment) []byte {
	listed := last.run.segments[max(0, last.sequence-4) : last.sequence+1]
	playlist := fmt.Appendf(nil, "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:%d\n", listed[0].sequence)
	for _, next := range listed {
		if next.hasDiscontinuityTag {
			playlist = append(playlist, "#EXT-X-DISCONTINUITY\n"...)
		}
		playlist = fmt.Appendf(playlist, "#EXTINF:%.3f,\n%d.ts\n", (next.content.end - next.content.start).Seconds(), next.sequence)
	}
	if last.run.stopsCleanly && last.sequence == len(last.run.segments)-1 {
		playlist = append(playlist, "#EXT-X-ENDLIST\n"...)
	}
	return playlist
}

// pushRun uploads like ffmpeg with the ingest guide's command.
func (b *broadcast) pushRun(pushed *run, target *simulatedPublisher) {
	client := &http.Client{Transport: &http.Transport{DialContext: target.dialIngest, DisableKeepAlives: true}}
	putFile := func(path string, body []byte) bool {
		url := fmt.Sprintf("http://publisher/token/%s/ingest/%s/@%d/%s", ingestToken, channel, pushed.id, path)
		response, err := client.Do(testutil.RequireValue(http.NewRequest(http.MethodPut, url, bytes.NewReader(body))))
		if err != nil {
			return false
		}
		if response.Body.Close(); response.StatusCode != http.StatusOK {
			target.t.Errorf("ingest answered %s of run %d with status %d", path, pushed.id, response.StatusCode)
		}
		return true
	}
	for _, next := range slices.DeleteFunc(slices.Clone(pushed.segments), func(next *segment) bool { return next.isUnsent }) {
		for index, name := range renditionNames[:len(renditionNames)-next.stoppedCount] {
			time.Sleep(next.sendTime + time.Duration(index)*next.lateness - time.Since(target.uplink.origin.startTime))
			path, data := fmt.Sprintf("%s/%d.ts", name, next.sequence), b.encodeSegment(next, index)
			if next.isAccepted[index] = putFile(path, data) && putFile(name+"/index.m3u8", formatPlaylist(next)); next.isRetried {
				putFile(path, data)
			}
		}
		putFile("master.m3u8", []byte("#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=400000\nlow/index.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=900000\nhigh/index.m3u8\n"))
	}
}

// simulate runs the broadcast through ingest, the spool, the uploader and the origin's timeline, and records the result.
func (b *broadcast) simulate(t *testing.T) {
	origin := &simulatedOrigin{
		state: testutil.RequireValue(timeline.Decode(nil)), startTime: time.Now(), files: map[media.Digest]savedFile{},
		restoreClock: b.drawDuration(2*time.Minute, timeline.ClockStep), trace: io.Discard,
	}
	if *seedCount == 1 {
		origin.trace = t.Output()
	}
	var tasks sync.WaitGroup
	var endTime time.Duration
	publishers := map[int]*simulatedPublisher{}
	for _, next := range b.runs {
		if index := next.publisherIndex; publishers[index] == nil {
			started := &simulatedPublisher{t: t, uplink: &simulatedUplink{origin: origin, outages: b.outages[index]}, spoolDirectory: t.TempDir(), isLocked: b.isLocked}
			started.start()
			if downtime := b.downtimes[index]; downtime.end > 0 {
				tasks.Go(func() {
					directory := started.spoolDirectory
					if time.Sleep(b.backupTime); b.backupTime > 0 {
						directory = t.TempDir()
						testutil.RequireSuccess(t, os.CopyFS(directory, os.DirFS(started.spoolDirectory)))
					}
					time.Sleep(downtime.start - b.backupTime)
					started.stop()
					started.spoolDirectory = directory
					time.Sleep(downtime.end - downtime.start)
					started.start()
				})
			}
			for _, outage := range b.outages[index] {
				endTime = max(endTime, outage.end)
			}
			publishers[index] = started
		}
		target := publishers[next.publisherIndex]
		tasks.Go(func() { b.pushRun(next, target) })
	}
	tasks.Wait()
	time.Sleep(max(0, endTime-time.Since(origin.startTime)) + 2*endDelay)
	for _, running := range publishers {
		running.stop()
	}
	time.Sleep(settleDuration)
	origin.advanceClock()
	for _, file := range origin.files {
		if saved, _ := b.findSegment(file.data); saved != nil {
			saved.saveTime = min(cmp.Or(saved.saveTime, file.saveTime), file.saveTime)
		}
	}
	b.entries = b.listEntries(origin, channel, false)
	b.missed, b.copies = listMedia(b.listEntries(origin, channel+media.MissedSuffix, false)), b.listEntries(origin, channel+media.MissedSuffix, true)
}

// findSegment returns the segment and the rendition that a file is labelled with, or nil.
func (b *broadcast) findSegment(data []byte) (found *segment, renditionIndex int) {
	label := labelPattern.FindSubmatch(data)
	if label == nil {
		return nil, 0
	}
	parseField := func(index int) int { return testutil.RequireValue(strconv.Atoi(string(label[index]))) }
	return b.runs[parseField(1)].segments[parseField(2)], parseField(3)
}

func (b *broadcast) listEntries(origin *simulatedOrigin, name string, isCopy bool) (entries []entry) {
	stored := cmp.Or(origin.state.Channels[name], &timeline.Channel{})
	for _, saved := range stored.Entries {
		if stored.IsCopy(saved.Sequence) != isCopy {
			continue
		}
		listed := entry{isEnd: saved.IsEnd, discontinuity: saved.Discontinuity, appendTime: saved.SavedAt.Sub(origin.startTime), start: saved.Start}
		for _, rendition := range saved.Renditions {
			if source, index := b.findSegment(origin.files[rendition.Digest].data); source != nil && !rendition.IsFiller {
				listed.segments[index] = source
			}
		}
		entries = append(entries, listed)
	}
	return entries
}

func runSeed(t *testing.T, name string, seed uint64) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		b := drawBroadcast(seed)
		synctest.Test(t, b.simulate)
		if err := b.checkResult(); err != nil {
			t.Errorf("seed %d: %v\n%s", seed, err, b.formatResult())
		}
	})
}

func TestRandomEncoders(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		runSeed(t, fmt.Sprint(seed), seed)
	}
}

func TestRareBroadcasts(t *testing.T) {
	for name, seed := range map[string]uint64{
		"ingest waits for a file that was lost in downtime": 796,
		"first segment waits for the rendition deadline":    1226,
		"source skips time during a gap":                    1943,
		"backlog resumes later than its cadence says":       479,
		"backlog begins another session after an end":       4117,
		"first segment after downtime may be old":           9145,
		"gaps of a downtime have uneven durations":          9286,
		"outage follows a short segment":                    5656,
	} {
		runSeed(t, name, seed)
	}
}
