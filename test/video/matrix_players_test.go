package video_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/system/process"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/testutil/browsertest"
)

// stockPlayer is a script for stockPage, or a command in which URL stands for the playlist.
type stockPlayer struct {
	name, script string
	command      []string
}

func listStockPlayers() []stockPlayer {
	manual := testutil.RequireValue(os.ReadFile(repositoryRoot + "/docs/guides/hls.md"))
	blocks := regexp.MustCompile("(?s)```js\n(.*?)```").FindAllSubmatch(manual, -1)
	vlcCommand := "vlc --ignore-config --intf=dummy --play-and-exit --aout=dummy --vout=yuv --yuv-file=/dev/stdout --verbose=1"
	if !*runsWholeMatrix {
		// With direct rendering, the decoder can lose a race with this video output, which VLC replaces for a new size. Only -matrix risks that.
		vlcCommand += " --no-avcodec-dr"
	}
	return []stockPlayer{
		{name: "hls.js", script: defaultHLSScript},
		{name: "hls.js, configured", script: string(blocks[0][1])},
		{name: "Shaka Player", script: defaultShakaScript},
		{name: "Shaka Player, configured", script: string(blocks[1][1])},
		{name: "video.js", script: `const player = videojs(video); player.src({src: url, type: "application/x-mpegURL"})`},
		{name: "Chromium", script: "const player = video; video.src = url"},
		{name: "VLC", command: strings.Fields(vlcCommand + " URL")},
		{name: "mpv", command: strings.Fields("mpv --no-config --ytdl=no --quiet --vo=null --ao=null --vf=lavfi=[showinfo] --msg-level=ffmpeg=v URL")},
		{name: "ffmpeg", command: strings.Fields("ffmpeg -nostdin -nostats -re -i URL -vf showinfo -f null -")},
		{name: "GStreamer", command: []string{
			"gst-launch-1.0", "--verbose", "--gst-debug=libav:1", "playbin3", "uri=URL", "video-sink=fakesink sync=true silent=false", "audio-sink=fakesink sync=true",
		}},
	}
}

var (
	frameLine       = regexp.MustCompile(`showinfo.* n: *\d+|last-message = chain`)
	decodeErrorLine = regexp.MustCompile(`(?i)error while decoding|decode_slice_header error|non-existing PPS|PPS id out of range|invalid NAL|` +
		`concealing \d+|no frame!|error splitting|error parsing NAL|could not find ref`)
)

// playbackLog is what one player has shown. It is safe for concurrent use.
type playbackLog struct {
	mutex            sync.Mutex
	startTime        time.Time
	frameTimes       []time.Time
	decodeErrorCount int
	messages         []string
}

func (l *playbackLog) addFrame(frameTime time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.frameTimes = append(l.frameTimes, frameTime)
}

func (l *playbackLog) readMessages(output io.Reader) {
	for scanner := bufio.NewScanner(output); scanner.Scan(); {
		if frameLine.Match(scanner.Bytes()) {
			l.addFrame(time.Now())
			continue
		}
		l.mutex.Lock()
		if decodeErrorLine.Match(scanner.Bytes()) {
			l.decodeErrorCount++
		}
		l.messages = append(l.messages, fmt.Sprintf("%.2f %s", time.Since(l.startTime).Seconds(), scanner.Text()))
		l.mutex.Unlock()
	}
}

// readPictures reads a YUV4MPEG stream. VLC repeats its picture during a freeze.
func (l *playbackLog) readPictures(output io.Reader) {
	const frameHeader, maxFrameLength = "FRAME\n", 1 << 20
	scanner := bufio.NewScanner(output)
	scanner.Buffer(nil, maxFrameLength)
	scanner.Split(func(data []byte, _ bool) (int, []byte, error) {
		if picture, _, isFound := bytes.Cut(data, []byte(frameHeader)); isFound {
			return len(picture) + len(frameHeader), picture, nil
		}
		return 0, nil, nil
	})
	for previous := []byte(nil); scanner.Scan(); previous = append(previous[:0], scanner.Bytes()...) {
		if !bytes.Equal(previous, scanner.Bytes()) {
			l.addFrame(time.Now())
		}
	}
}

// runningPlayer is a stockPlayer that plays until its test ends. page is nil for a command.
type runningPlayer struct {
	playbackLog
	name string
	page *browsertest.Page
}

// trustScript runs a command with $0 as the system's authorities, which GStreamer has no option for, and not as root, which VLC refuses.
const trustScript = `mount --bind "$0" /etc/ssl/certs/ca-certificates.crt && exec unshare --map-user=1 --map-group=1 "$@"`

// startPlayer runs a script in another window of browser, which shows stockPage.
func (d *deployment) startPlayer(player stockPlayer, url string, browser *browsertest.Page) *runningPlayer {
	p := &runningPlayer{name: player.name}
	if player.script != "" {
		p.page = browser.OpenWindow(browsertest.Evaluate[string](browser, "location.href"))
		p.startTime = time.Now()
		p.page.RunScript(fmt.Sprintf("startViewer(%q, %q)", player.script, url))
		return p
	}
	testutil.SkipWithoutPrograms(d.t, player.command[0])
	if exec.Command("unshare", "--map-root-user", "--mount", "true").Run() != nil {
		testutil.SkipOutsideCI(d.t, "unshare cannot create a user namespace")
	}
	command := exec.Command("unshare", "--map-root-user", "--mount", "sh", "-c", trustScript, d.GetSecrets().GetTrustPath())
	for _, argument := range player.command {
		command.Args = append(command.Args, strings.Replace(argument, "URL", url, 1))
	}
	messages := testutil.RequireValue(command.StderrPipe())
	if player.name == "VLC" {
		go p.readPictures(testutil.RequireValue(command.StdoutPipe()))
	} else {
		command.Stdout = command.Stderr
	}
	p.startTime = time.Now()
	go p.readMessages(messages)
	d.t.Cleanup(testutil.RequireValue(process.Start(command)).Kill)
	return p
}

// outcome is one cell of the matrix.
type outcome struct {
	// startDelay is the time to the first frame.
	startDelay, longestFreeze time.Duration
	hasStopped                bool
	decodeErrorCount          int
}

func (o outcome) String() string {
	switch {
	case o.decodeErrorCount > 0:
		return fmt.Sprintf("%d decoding errors", o.decodeErrorCount)
	case o.hasStopped:
		return "stops"
	default:
		return fmt.Sprintf("freezes %.1f s", o.longestFreeze.Seconds())
	}
}

// getOutcome evaluates the freezes from since until now. A player has stopped if it has shown under a second of video in the last five.
func (p *runningPlayer) getOutcome(since time.Time) (result outcome) {
	now := time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.page != nil {
		p.frameTimes = nil
		for _, milliseconds := range browsertest.Evaluate[[]int64](p.page, "viewers[0].frameTimes") {
			p.frameTimes = append(p.frameTimes, time.UnixMilli(milliseconds))
		}
		p.decodeErrorCount = browsertest.Evaluate[int](p.page, "viewers[0].decodeErrorCount + viewers[0].video.getVideoPlaybackQuality().corruptedVideoFrames")
		p.messages = browsertest.Evaluate[[]string](p.page, `[...viewers[0].errors, ...performance.getEntriesByType("resource").map((entry) =>
			[entry.startTime | 0, entry.duration | 0, entry.responseStatus, entry.name.replace(/[\w-]{60,}/, "")].join(" "))]`)
	}
	if len(p.frameTimes) > 0 {
		result.startDelay = p.frameTimes[0].Sub(p.startTime)
	}
	previous, finalPlayTime := since, time.Duration(0)
	for _, frameTime := range append(slices.Clip(p.frameTimes), now) {
		if interval := frameTime.Sub(previous); interval > 0 {
			result.longestFreeze, previous = max(result.longestFreeze, interval), frameTime
			if interval < maxFreeze/2 && now.Sub(frameTime) < 5*time.Second {
				finalPlayTime += interval
			}
		}
	}
	result.hasStopped, result.decodeErrorCount = finalPlayTime < time.Second && result.longestFreeze > 5*time.Second, p.decodeErrorCount
	return result
}
