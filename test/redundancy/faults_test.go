// Package redundancy runs two ffmpeg encoders, two publishers and three origin replicas through
// random faults. Its checker reads the frame numbers from the pictures that the origin has saved.
package redundancy

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/publisher"
	"github.com/bolero-sports/spillway/internal/testutil"
)

var (
	faultCount     = flag.Int("faults", 6, "number of faults in each run")
	seed           = flag.Uint64("seed", 1, "selects the faults")
	checksUnlocked = flag.Bool("unlocked", false, "also run encoders without shared timestamps, whose bounds need a machine that is not overloaded")
)

var faultKinds = []string{"kill", "restart", "pause", "partition"}

// injectFault returns once target runs again.
func (d *deployment) injectFault(target *member, kind string, duration time.Duration) {
	target.faultMutex.Lock()
	defer target.faultMutex.Unlock()
	d.t.Logf("%s %s of %s for %s", time.Now().Format("15:04:05.000"), kind, target.name, duration)
	switch kind {
	case "kill":
		target.process.Kill()
		defer d.startProcess(target)
	case "restart":
		_ = target.process.Stop(10 * time.Second) // ffmpeg's exit code reports the signal.
		defer d.startProcess(target)
	case "pause":
		testutil.RequireSuccess(d.t, target.process.Signal(syscall.SIGSTOP))
		defer func() { testutil.RequireSuccess(d.t, target.process.Signal(syscall.SIGCONT)) }()
	case "partition":
		d.cutNames.Store(target.name, true)
		defer d.cutNames.Delete(target.name)
	}
	time.Sleep(duration)
}

// injectFaults overlaps faults at random. The first two pause each publisher in turn, so that even a short run has a takeover.
func (d *deployment) injectFaults() {
	random := rand.New(rand.NewPCG(*seed, 0))
	drawDuration := func(limit time.Duration) time.Duration {
		return time.Duration(random.Int64N(int64(limit))).Round(time.Millisecond)
	}
	for _, target := range d.publishers {
		d.injectFault(target, "pause", 7*time.Second)
	}
	targets := slices.Concat(d.encoders, d.encoders, d.publishers, d.publishers, d.replicas)
	var faults sync.WaitGroup
	for range *faultCount {
		target, kind, duration := targets[random.IntN(len(targets))], faultKinds[random.IntN(len(faultKinds))], drawDuration(16*time.Second>>random.IntN(3))
		faults.Go(func() { d.injectFault(target, kind, duration) })
		time.Sleep(drawDuration(6 * time.Second))
	}
	faults.Wait()
}

func (d *deployment) listEvents(source *member) (events []publisher.Event) {
	text, _ := os.ReadFile(d.getPath(source.name + ".events")) // The publisher may not have started.
	for line := range bytes.Lines(text[:bytes.LastIndexByte(text, '\n')+1]) {
		var event publisher.Event
		if testutil.RequireSuccess(d.t, json.Unmarshal(line, &event)); event.Type != publisher.EventUpload {
			events = append(events, event)
		}
	}
	return events
}

// waitForUploads returns once the origin has decided on an end of each publisher, or on a segment, whose upload began after startTime.
func (d *deployment) waitForUploads(startTime time.Time, isEnd bool) {
	for _, source := range d.publishers {
		testutil.WaitUntil(d.t, source.name+" has saved an upload", func() bool {
			time.Sleep(100 * time.Millisecond)
			return slices.ContainsFunc(d.listEvents(source), func(event publisher.Event) bool {
				return event.StartedAt.After(startTime) && event.IsEnd == isEnd && event.Type != publisher.EventHeld
			})
		})
	}
}

func (d *deployment) getFrameNumbers(segment []byte) []int {
	digest := media.ComputeDigest(segment)
	if d.frameNumbers[digest] == nil {
		// ffmpeg repeats its first picture until the start of the audio.
		d.frameNumbers[digest] = slices.Compact(testutil.RequireValue(decodeFrameNumbers(segment)))
	}
	return d.frameNumbers[digest]
}

// findSources returns the files that can have become rendition, whose frames may be unknown.
func (d *deployment) findSources(rendition media.Rendition, frames []int) (sources []sentSegment) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if sources = slices.Clone(d.sentSegments[rendition.Digest]); len(sources) > 0 || frames == nil {
		return sources
	}
	// A publisher moves the timestamps of a restarted encoder onto those of its predecessor, and splits long files.
	for _, copies := range d.sentSegments {
		if len(copies[0].data) < rendition.Length {
			continue
		}
		sentFrames := d.getFrameNumbers(copies[0].data)
		isMoved := !d.isLocked && len(copies[0].data) == rendition.Length
		if (isMoved || len(sentFrames) > len(frames)) && !slices.ContainsFunc(frames, func(frame int) bool { return !slices.Contains(sentFrames, frame) }) {
			sources = append(sources, copies...)
		}
	}
	return sources
}

// describeSegments decodes the renditions of one entry or candidate, and requires that one encoder process has sent them.
// Without fetchSegment, it has no frames of a covered candidate whose bytes the publisher has changed.
func (d *deployment) describeSegments(name string, renditions []media.Rendition, fetchSegment func(index int) []byte) clip {
	described := clip{name: name}
	var runPaths []string
	for index, rendition := range renditions {
		if rendition.IsGap() || rendition.IsFiller {
			continue
		}
		var data []byte
		frames := d.frameNumbers[rendition.Digest]
		if fetchSegment != nil {
			data = fetchSegment(index)
			frames = d.getFrameNumbers(data)
		}
		sources := d.findSources(rendition, frames)
		// Only a split removes the name of the encoder process from a file.
		if named := slices.IndexFunc(sources, func(sent sentSegment) bool { return bytes.Contains(data, []byte(filepath.Base(sent.runPath))) }); named >= 0 {
			sources = sources[named : named+1]
		}
		if len(sources) == 0 && fetchSegment == nil {
			d.unknownCount++
			break
		}
		if sources = slices.DeleteFunc(sources, func(sent sentSegment) bool { return runPaths != nil && !slices.Contains(runPaths, sent.runPath) }); len(sources) == 0 {
			d.t.Errorf("%s: rendition %d is no file of its encoder process", name, index)
			continue
		}
		for _, sent := range sources {
			runPaths = append(runPaths, sent.runPath)
		}
		if frames == nil {
			frames = d.getFrameNumbers(sources[0].data)
		}
		if described.frames != nil && !slices.Equal(frames, described.frames) {
			d.t.Errorf("%s: the renditions have the frames %v and %v", name, described.frames, frames)
		}
		described.frames, described.encoder, described.arrivalTime = frames, sources[0].runPath, sources[0].arrivalTime
	}
	return described
}

// readChannel returns the entries of a channel that have pictures.
func (d *deployment) readChannel(name string) (clips []clip) {
	client := feed.NewClient(d.AdminClient, "https://"+d.Config.Origins[0].Address)
	retryRequest := func(send func(context.Context) error) {
		testutil.WaitUntil(d.t, "the replica answers", func() bool { return send(d.t.Context()) == nil })
	}
	for sequence := uint64(1); ; {
		var entries []*media.Entry
		retryRequest(func(ctx context.Context) (err error) {
			if entries, err = client.ListEntries(ctx, name, sequence, feed.MaxListCount); errors.Is(err, media.ErrUnknownChannel) {
				return nil
			}
			return err
		})
		if len(entries) == 0 {
			return clips
		}
		for _, entry := range entries {
			described := d.describeSegments(fmt.Sprint(name, " ", entry.Sequence), entry.Renditions, func(index int) (data []byte) {
				retryRequest(func(ctx context.Context) (err error) {
					data, err = client.FetchSegment(ctx, feed.NewSegmentRequest(entry, index, feed.Replay), func(feed.Progress) {})
					return err
				})
				return data
			})
			if sequence = entry.Sequence + 1; len(described.frames) > 0 {
				clips = append(clips, described)
			}
		}
	}
}

func (d *deployment) collectRecording() *recording {
	result := &recording{isLocked: d.isLocked, channel: d.readChannel(channel), missed: d.readChannel(channel + media.MissedSuffix)}
	for _, source := range d.publishers {
		for _, event := range d.listEvents(source) {
			described := d.describeSegments(fmt.Sprintf("candidate %d of %s (%s)", event.Index, source.name, event.Type), event.Renditions, nil)
			for index, missed := range result.missed {
				if event.Type == publisher.EventRefused && missed.encoder == described.encoder && slices.Equal(missed.frames, described.frames) {
					result.missed[index].isCopy = true
				}
			}
			if len(described.frames) > 0 {
				result.acknowledged = append(result.acknowledged, described)
			}
		}
	}
	return result
}

func TestEveryAcknowledgedFrameIsSaved(t *testing.T) {
	testutil.SkipIfShort(t)
	testutil.SkipWithoutPrograms(t, "ffmpeg")
	executablePath := filepath.Join(t.TempDir(), "spillway")
	if output, err := exec.Command("go", "build", "-o", executablePath, "../../cmd/spillway").CombinedOutput(); err != nil {
		t.Fatalf("build: %v\n%s", err, output)
	}
	for name, isLocked := range map[string]bool{"locked": true, "unlocked": false} {
		t.Run(name, func(t *testing.T) {
			if !isLocked && !*checksUnlocked {
				t.Skip("it runs only with -unlocked")
			}
			t.Parallel()
			d := startDeployment(t, executablePath, isLocked)
			d.waitForUploads(time.Now(), false)
			d.injectFaults()
			// A restarted encoder analyzes its input for 5 s.
			d.waitForUploads(time.Now().Add(10*time.Second), false)
			stopTime := time.Now()
			for _, encoder := range d.encoders {
				testutil.RequireSuccess(t, encoder.process.Signal(syscall.SIGTERM))
			}
			d.waitForUploads(stopTime, true)
			result := d.collectRecording()
			t.Logf("%s; %d events have unknown frames", result.formatSummary(), d.unknownCount)
			for _, err := range result.listViolations() {
				t.Error(err)
			}
		})
	}
}
