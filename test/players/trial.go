package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/client/gateway"
	"github.com/bolero-sports/spillway/internal/bench/video"
)

const (
	// firstFrameTimeout is also the time that a failed join counts as.
	firstFrameTimeout = 20 * time.Second
	// minStall is the shortest freeze that counts as a stall.
	minStall = 250 * time.Millisecond
)

// trial is one join, and then a playback of Duration.
type trial struct {
	Player                                       string
	Duration                                     time.Duration
	JoinURL, PageURL, Steering, Token, KeyDigest string
	Audio, Subtitles                             string
	// Bitrates holds the measured rate of each rendition's segments, by picture height.
	Bitrates map[int]float64
	// ProfileDirectory is empty for a new browser profile.
	ProfileDirectory string

	// The gateway's events set these.
	edge         string
	firstSegment *client.Segment
	// playheadShift is the viewer's jumps minus its stalls.
	playheadShift time.Duration
}

// result describes a trial. Its bitrate is the mean over the playback, with 0 during stalls.
type result struct {
	FirstFrame             time.Duration
	Bitrate                float64
	StallCount             int
	StallSeconds, CPUShare float64
	// LicenceTime is from the first request for a key or licence to the last answer before the first frame.
	LicenceTime time.Duration
	// AddedLag is how far the picture is behind the gateway's playhead at the end.
	AddedLag time.Duration
	Error    string
}

// frame is one shown picture. Time counts from the request to play, and Position from the start of the first segment.
type frame struct {
	Time, Position time.Duration
	Height         int
}

// recording is the frames of a playback that was requested at startTime, and lasted until endTime.
type recording struct {
	startTime, endTime time.Time
	frames             []frame
	cpuSeconds         float64
	licenceTime        time.Duration
}

var gatewayMutex sync.Mutex

func runTrial(ctx context.Context, encodedTrial string) error {
	var t trial
	if err := json.Unmarshal([]byte(encodedTrial), &t); err != nil {
		return err
	}
	options := client.Options{Token: t.Token, Channel: video.Channel, Regions: []client.Region{{Steering: []string{t.Steering}}}, Audio: t.Audio, Subtitles: t.Subtitles}
	if t.Player == "client" {
		return measureFirstPart(ctx, options)
	}
	name, usesGateway := strings.CutSuffix(t.Player, "+gateway")
	if usesGateway {
		server, err := gateway.Start(gateway.Options{Stream: options, HandleEvent: t.recordEvent})
		if err != nil {
			return err
		}
		defer server.Close()
		t.JoinURL = server.GetURL()
	}
	play := t.playInBrowser
	if name == "ffmpeg" {
		play = t.playInFFmpeg
	}
	played, err := play(ctx, name)
	if err != nil {
		return fmt.Errorf("%s: %w", t.Player, err)
	}
	return json.NewEncoder(os.Stdout).Encode(t.summarizeRecording(played))
}

// measureFirstPart reports when the first part, which has a picture and sound, is due to play.
func measureFirstPart(ctx context.Context, options client.Options) error {
	ctx, cancel := context.WithTimeout(ctx, firstFrameTimeout)
	defer cancel()
	options.Parts = true
	startTime := time.Now()
	stream, err := client.OpenStream(ctx, options)
	if err != nil {
		return err
	}
	defer stream.Close()
	// Reading the whole segment keeps its datagrams out of the next trial's way.
	for outcome := (result{}); ; {
		event, err := stream.ReadEvent(ctx)
		if err != nil {
			return err
		}
		switch event := event.(type) {
		case client.Part:
			outcome.FirstFrame = cmp.Or(outcome.FirstFrame, max(time.Since(startTime), event.PlayAt.Sub(startTime)))
		case client.Segment:
			return json.NewEncoder(os.Stdout).Encode(outcome)
		}
	}
}

func (t *trial) recordEvent(event client.Event) {
	gatewayMutex.Lock()
	defer gatewayMutex.Unlock()
	switch event := event.(type) {
	case client.EdgeChange:
		t.edge = event.Edge.String()
	case client.Jump:
		t.playheadShift += event.Distance
	case client.Skip:
		t.playheadShift -= event.Duration // The playlist omits skipped media.
	case client.Segment:
		t.playheadShift -= event.Stall
		if t.firstSegment == nil {
			t.firstSegment = &event
		}
	}
}

// printGatewayEdge names the edge that the benchmark may now pause.
func (t *trial) printGatewayEdge() {
	gatewayMutex.Lock()
	defer gatewayMutex.Unlock()
	fmt.Println(t.edge)
}

func (t *trial) summarizeRecording(played *recording) result {
	if len(played.frames) == 0 {
		return result{Error: "no frame"}
	}
	first, last := played.frames[0], played.frames[len(played.frames)-1]
	endTime := max(played.endTime.Sub(played.startTime), last.Time+1)
	r := result{FirstFrame: first.Time, LicenceTime: played.licenceTime, CPUShare: played.cpuSeconds / (endTime - first.Time).Seconds()}
	for index, next := range append(played.frames[1:], frame{Time: endTime}) {
		shown := played.frames[index]
		if interval := next.Time - shown.Time; interval > minStall {
			r.StallCount, r.StallSeconds = r.StallCount+1, r.StallSeconds+interval.Seconds()
			r.Error += fmt.Sprintf("[%.2f s at %.1f s]", interval.Seconds(), (shown.Time - first.Time).Seconds())
		} else {
			r.Bitrate += t.Bitrates[shown.Height] * interval.Seconds() / (endTime - first.Time).Seconds()
		}
	}
	gatewayMutex.Lock()
	defer gatewayMutex.Unlock()
	if segment := t.firstSegment; segment != nil {
		playhead := segment.StartOffset + played.startTime.Add(last.Time).Sub(segment.PlayAt) + t.playheadShift
		r.AddedLag = (playhead - last.Position).Round(10 * time.Millisecond)
	}
	return r
}

func getCPUSeconds(process procfs.Proc, err error) float64 {
	if err != nil {
		return 0
	}
	status, _ := process.Stat() // A process that has exited counts as 0.
	return status.CPUTime()
}

// getTreeCPUSeconds returns the CPU time of this process, which includes the gateway, and of its running descendants.
func getTreeCPUSeconds() (seconds float64) {
	processes, _ := procfs.AllProcs()
	statuses := map[int]procfs.ProcStat{}
	for _, process := range processes {
		statuses[process.PID], _ = process.Stat()
	}
	for id, status := range statuses {
		for id != 0 && id != os.Getpid() {
			id = statuses[id].PPID
		}
		if id != 0 {
			seconds += status.CPUTime()
		}
	}
	return seconds
}
