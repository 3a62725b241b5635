package video_test

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/internal/testutil"
)

const (
	// secondHalfStart is the content time, in seconds, of the second half's first frame.
	secondHalfStart = 1024
	matchFrameRate  = 10
	// Each third of a frame shows one hexadecimal digit of its content second, as the luma firstDigitLuma plus digitLumaStep times the digit.
	firstDigitLuma, digitLumaStep = 32, 12
	// The commentaries are tones of these frequencies in Hz. Every viewer selects Spanish, which is never the default.
	englishFrequency, spanishFrequency = 400, 800

	matchSlotCount = 60
	// The token of a renewing viewer expires after half of matchSessionDuration.
	matchSessionDuration = 16 * time.Second
)

// observation is a picture with the sound beside it, or else a notice.
type observation struct {
	Second int `json:"second"`
	// Frequency is 0 for silence.
	Frequency float64 `json:"frequency"`
	// ElapsedSeconds is the time since the previous sample of a viewer that does not observe every frame.
	ElapsedSeconds float64 `json:"elapsedSeconds"`
	Notice         string  `json:"notice"`
}

// matchViewer is one viewer and the pattern that its summary must match. See summarizeMatch.
type matchViewer struct {
	name, pattern    string
	listObservations func() []observation
}

const (
	// A live viewer on a busy machine may jump, if it says so.
	livePattern    = `^[1>]*1>?\$[2>]*2>?$`
	absentPattern  = `^[1>]*1[1$>]*>[$>]*[2>]*2>?$`
	replayPattern  = `^1\$?2$`
	joiningPattern = `^[2>]*2>?$`
)

// summarizeMatch returns "1" and "2" for each run of pictures of a half, "$" for the end, ">" for a jump or skip, and any
// other notice in brackets. It also lists each picture or sound that is out of order, missing without a notice, or wrong.
func summarizeMatch(observations []observation, firstHalfSeconds int) (summary string, violations []string) {
	getPosition := func(second int) int { return second%secondHalfStart + second/secondHalfStart*firstHalfSeconds }
	previousSecond, mayAdvance, hasSound := -1, false, map[string]bool{}
	for _, next := range observations {
		symbol := strconv.Itoa(1 + next.Second/secondHalfStart)
		switch next.Notice {
		case "":
			step := getPosition(next.Second) - getPosition(previousSecond)
			isAdvance := float64(step) > 1+next.ElapsedSeconds
			if previousSecond >= 0 && (step < 0 || isAdvance && !mayAdvance) {
				violations = append(violations, fmt.Sprintf("second %d follows %d", next.Second, previousSecond))
			}
			if next.Frequency > 0 && math.Abs(next.Frequency-englishFrequency) < englishFrequency/8 {
				violations = append(violations, fmt.Sprintf("second %d is in English", next.Second))
			}
			hasSound[symbol] = hasSound[symbol] || math.Abs(next.Frequency-spanishFrequency) < spanishFrequency/8
			previousSecond, mayAdvance = next.Second, mayAdvance && !isAdvance
		case "jump", "skip":
			symbol, mayAdvance = ">", true
		case "end":
			symbol = "$"
		default:
			symbol = "[" + next.Notice + "]"
		}
		summary = strings.TrimSuffix(summary, symbol) + symbol
	}
	for half, isHeard := range hasSound {
		if !isHeard {
			violations = append(violations, "half "+half+" has no Spanish sound")
		}
	}
	return summary, slices.Compact(violations)
}

// startHalf pushes one rendition for each of heights. The returned function ends the stream, and returns the number of content seconds that it has begun.
func (b *broadcast) startHalf(firstSecond int, heights []int, languages [2]string) (end func() int) {
	arguments := fmt.Sprintf("-v error -progress pipe:1 -re -f lavfi -i nullsrc=size=64x36:rate=%d,geq=cb=128:cr=128:lum='%d+%d*mod(floor((T+%d)/pow(16,2-floor(3*X/W))),16)'",
		matchFrameRate, firstDigitLuma, digitLumaStep, firstSecond)
	var tones, outputs, streams []string
	for index, height := range heights {
		outputs = append(outputs, fmt.Sprintf("-map 0 -s:v:%d %dx%d -b:v:%[1]d %[3]dk", index, height*16/9, height))
		streams = append(streams, fmt.Sprintf("v:%d,agroup:a", index))
	}
	for index, language := range languages {
		tones = append(tones, fmt.Sprintf("-re %s:frequency=%d", toneInput, map[string]int{"en": englishFrequency, "es": spanishFrequency}[language]))
		outputs = append(outputs, fmt.Sprint("-map ", index+1))
		streams = append(streams, fmt.Sprintf("a:%d,agroup:a,language:%s%s", index, language, map[string]string{"en": ",default:yes"}[language]))
	}
	encoder := b.newCommand("ffmpeg", arguments, strings.Join(tones, " "), x264Flags, strings.Join(outputs, " "), fmt.Sprint("-c:a aac -b:a 32k -g ", 2*matchFrameRate), pushFlags,
		"-hls_segment_type fmp4 -hls_fmp4_init_resend 1 -var_stream_map", strings.Join(streams, "~"), "-hls_segment_filename URL/%v/%d.m4s URL/%v/index.m3u8")
	var progress bytes.Buffer
	encoder.Stdout = &progress
	keys, wait := testutil.RequireValue(encoder.StdinPipe()), b.startProgram(encoder)
	return func() int {
		testutil.RequireValue(io.WriteString(keys, "q"))
		wait()
		frameCount := testutil.RequireValue(strconv.Atoi(expectMatch(b.t, "the encoder's progress", progress.String(), `(?s).*\bframe=(\d+)`)[1]))
		return (frameCount + matchFrameRate - 1) / matchFrameRate
	}
}

func (m *match) waitForObservation(description string, viewers []matchViewer, isExpected func(observation) bool) {
	for _, viewer := range viewers {
		testutil.WaitUntil(m.t, viewer.name+" reaches "+description, func() bool {
			time.Sleep(50 * time.Millisecond)
			return slices.ContainsFunc(viewer.listObservations(), isExpected)
		})
	}
}

func (m *match) waitForSecond(second int, viewers ...[]matchViewer) {
	m.waitForObservation(fmt.Sprint("second ", second), slices.Concat(viewers...), func(o observation) bool { return o.Second >= second })
}

// fillEdge adds viewers until one is refused. That one keeps asking, and so takes any slot that another viewer releases.
func (m *match) fillEdge() {
	for isRefused := false; !isRefused; {
		stream := testutil.RequireValue(client.OpenStream(m.t.Context(), m.newClientOptions(client.Options{})))
		m.t.Cleanup(stream.Close)
		_, isRefused = testutil.RequireValue(stream.ReadEvent(m.t.Context())).(client.RetryAfter)
	}
}

// TestWholeMatch is not parallel, because its 11 pages need more than coresPerTest.
func TestWholeMatch(t *testing.T) {
	d, cdn := startDeploymentWithCDN(t, matchSlotCount)
	d.Encoder.Kill()
	m := newMatch(d)
	paths := []string{"hls", "webtransport", "cdn"}
	livePages, pausedPages := m.openPages("live", paths), m.openPages("paused", paths)

	endFirstHalf := m.startHalf(0, []int{36, 72}, [2]string{"en", "es"})
	_, firstClient := m.startClient("the live client", livePattern, client.Options{})
	m.waitForSecond(2, []matchViewer{firstClient})
	// A stock player stops at EXT-X-ENDLIST.
	liveGateway := m.startGatewayViewer("the live gateway", `^[1>]*1>?\$$`, "")
	backgroundStream, backgroundClient := m.startClient("the client in the background", absentPattern, client.Options{})
	backgroundPlayer, backgroundMobile := m.startMobile("the mobile player in the background", absentPattern, 0)
	live := append(startPages(livePages, livePattern, "player.start()"), firstClient)
	absent := append(startPages(pausedPages, absentPattern, "player.start()"), backgroundClient, backgroundMobile)
	m.waitForSecond(8, live, absent, []matchViewer{liveGateway})
	backgroundStream.Suspend()
	testutil.RequireSuccess(t, backgroundPlayer.SetForeground(false))
	runInPages(pausedPages, "video.pause()")

	firstHalfSeconds := endFirstHalf()
	joiningPages, replayPages := m.openPages("joining", paths), m.openPages("replaying", []string{"hls", "cdn"})
	m.waitForObservation("the end", append(slices.Clone(live), liveGateway), func(o observation) bool { return o.Notice == "end" })

	m.startHalf(secondHalfStart, []int{54, 90, 108}, [2]string{"es", "en"})
	m.waitForSecond(secondHalfStart, []matchViewer{firstClient})
	const replaySequence = 4
	_, joiningClient := m.startClient("the joining client", joiningPattern, client.Options{})
	_, joiningMobile := m.startMobile("the joining mobile player", joiningPattern, 0)
	replayStream, replayClient := m.startClient("the replaying client", replayPattern, client.Options{StartSequence: replaySequence})
	replayPlayer, replayMobile := m.startMobile("the replaying mobile player", replayPattern, replaySequence)
	replaying := append(startPages(replayPages, replayPattern, fmt.Sprintf("player.seekBehindLive(%d)", firstHalfSeconds-2)),
		replayClient, replayMobile, m.startGatewayViewer("the replaying gateway", replayPattern, fmt.Sprint("?sequence=", replaySequence)))
	joining := append(startPages(joiningPages, joiningPattern, "player.start()"), joiningClient, joiningMobile, m.startGatewayViewer("the joining gateway", joiningPattern, ""))
	m.waitForSecond(secondHalfStart+10, []matchViewer{firstClient})
	backgroundStream.Resume()
	testutil.RequireSuccess(t, backgroundPlayer.SetForeground(true))
	runInPages(pausedPages, "video.play()")

	// A full edge sheds replays, so they end first.
	m.waitForSecond(secondHalfStart+2, replaying)
	m.checkViewers(replaying, firstHalfSeconds)
	replayStream.Close()
	replayPlayer.Stop()
	runInPages(replayPages, "player.destroy()")

	m.waitForSecond(secondHalfStart+10, live, absent, joining)
	m.fillEdge()
	newest := slices.MaxFunc(firstClient.listObservations(), func(a, b observation) int { return a.Second - b.Second })
	m.waitForSecond(newest.Second+int(matchSessionDuration.Seconds())+2, live, absent, joining)
	m.checkViewers(slices.Concat(live, absent, joining, []matchViewer{liveGateway}), firstHalfSeconds)
	for _, page := range slices.Concat(livePages, pausedPages, joiningPages) {
		page.expectTrue(fmt.Sprintf("(player.getStatus().edge === %q ? 'cdn' : player.getStatus().transport) === %q /* %s */", cdn.Address, page.path, page.name))
	}
	for _, page := range replayPages {
		page.expectTrue(fmt.Sprintf("observations.some(({ edge, transport }) => (edge === %q ? 'cdn' : transport) === %q) /* %s */", cdn.Address, page.path, page.name))
	}
}

func (m *match) checkViewers(viewers []matchViewer, firstHalfSeconds int) {
	for _, viewer := range viewers {
		summary, violations := summarizeMatch(viewer.listObservations(), firstHalfSeconds)
		if m.t.Logf("%s: %s", viewer.name, summary); !regexp.MustCompile(viewer.pattern).MatchString(summary) || len(violations) > 0 {
			m.t.Errorf("%s has the summary %q and the violations %q, expected %q and none", viewer.name, summary, violations, viewer.pattern)
		}
	}
}
