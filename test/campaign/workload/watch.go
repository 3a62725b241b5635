package workload

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/record"
)

var watchEventTypes = map[string]record.EventType{
	"segment": record.EventSegment, "skip": record.EventSkip, "jump": record.EventJump, "edge_change": record.EventEdge,
	"retry_after": record.EventRetryAfter, "stream_late": record.EventLate, "unreachable": record.EventUnreachable,
}

// watchLine is one line of `spillway watch --json`.
type watchLine struct {
	Event, Edge, Reason, Cause string
	Sequence, First, Last      uint64
	Bitrate                    int64
	Length                     int
	PlaysInMs                  int64 `json:"plays_in_ms"`
	StartOffsetMs              int64 `json:"start_offset_ms"`
	OffsetMs                   int64 `json:"offset_ms"`
}

// runWatch records the events of viewer.Executable's watch command, with the digests of the media that it wrote.
func (w *Workload) runWatch(ctx context.Context, viewer Viewer, session *record.Session) error {
	mediaFile, err := os.CreateTemp("", "spillway-media-")
	if err != nil {
		return err
	}
	defer os.Remove(mediaFile.Name())
	defer mediaFile.Close()
	command := exec.CommandContext(ctx, viewer.Executable, "watch", viewer.Channel, "--config", w.configPath,
		"--transport", viewer.Transport, "--audio", viewer.Audio, "--json", "--raw", "--output", mediaFile.Name())
	command.Cancel = func() error {
		session.End = w.recorder.GetTime()
		return command.Process.Signal(os.Interrupt)
	}
	output, err := command.StdoutPipe()
	command.Stderr = command.Stdout
	if err := errors.Join(err, command.Start()); err != nil {
		return err
	}
	segmentLengths, outputErr := w.recordWatchLines(bufio.NewScanner(output), session)
	exitErr := command.Wait()
	markReturns(session, w.recorder.CopyRecord().EdgeRegions)
	media, err := os.ReadFile(mediaFile.Name())
	for index := range session.Events {
		event := &session.Events[index]
		if length := segmentLengths[index]; event.Type == record.EventSegment && length <= len(media) {
			if event.Digest = computeDigest(media[:length]); viewer.MultiplexesAudio {
				event.Digest, event.AudioDigest = computeSampleDigests(media[:length])
			}
			media = media[length:]
		}
	}
	return errors.Join(errors.New("watch has exited"), outputErr, exitErr, err)
}

// markReturns supplies what the watch command does not print. Its home region is that of its first
// edge, and a return there that follows a segment without any notice is rebalancing, and is checked as such.
func markReturns(session *record.Session, edgeRegions map[string]string) {
	firstIndex := slices.IndexFunc(session.Events, func(event record.Event) bool { return event.Type == record.EventEdge })
	if firstIndex < 0 {
		return
	}
	session.HomeRegion = edgeRegions[session.Events[firstIndex].Edge]
	for index := firstIndex + 1; index < len(session.Events); index++ {
		previous, event := session.Events[index-1], &session.Events[index]
		isReturn := edgeRegions[previous.Edge] != session.HomeRegion && edgeRegions[event.Edge] == session.HomeRegion
		if isReturn && previous.Type == record.EventSegment && event.Type == record.EventEdge && event.Detail == "" {
			event.Detail = record.MoveRebalance
		}
	}
}

// recordWatchLines returns the length of the media of each event that it adds to session, and the other lines as an error.
func (w *Workload) recordWatchLines(lines *bufio.Scanner, session *record.Session) (segmentLengths []int, err error) {
	var edge string
	for lines.Scan() {
		var line watchLine
		if json.Unmarshal(lines.Bytes(), &line) != nil {
			err = errors.Join(err, fmt.Errorf("watch printed %q", lines.Text()))
		}
		if line.Edge != "" {
			edge = w.edgeNames[line.Edge]
		}
		if eventType, isRecorded := watchEventTypes[line.Event]; isRecorded {
			now := w.recorder.GetTime()
			segmentLengths = append(segmentLengths, line.Length)
			session.Events = append(session.Events, record.Event{
				Time: now, Type: eventType, Edge: edge, Sequence: line.Sequence + line.First, LastSequence: line.Last, Bitrate: line.Bitrate, Detail: line.Reason + line.Cause,
				PlayAt: now + time.Duration(line.PlaysInMs)*time.Millisecond, Offset: time.Duration(line.StartOffsetMs+line.OffsetMs) * time.Millisecond,
			})
		}
	}
	return segmentLengths, err
}
