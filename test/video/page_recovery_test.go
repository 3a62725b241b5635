package video_test

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/video"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/testutil/browsertest"
)

// recordMargin keeps the buffer's length for the last 5 s, and the longest time without a picture or an explanation.
const recordMargin = `
	window.margins = [];
	window.longestSilenceMs = 0;
	let explainedTime = 0, previousPosition = 0;
	setInterval(() => {
		if (!window.player) return;
		const { buffered, currentTime } = video;
		margins = [...margins, buffered.length && buffered.end(buffered.length - 1) - currentTime].slice(-50);
		if (currentTime > previousPosition || !["joining", "buffering", "playing"].includes(player.getStatus().state)) explainedTime = performance.now();
		[previousPosition, longestSilenceMs] = [currentTime, Math.max(longestSilenceMs, performance.now() - explainedTime)];
	}, 100);`

// openPagePerTransport returns two pages that have been told to play, by transport.
func (d *deployment) openPagePerTransport(parameters, setupScript string) map[string]*playerPage {
	url := d.PageURL + parameters + "&udp_token=" + d.mintToken(auth.AudienceUDP, video.Channel, time.Now().Add(time.Hour))
	return map[string]*playerPage{
		"hls": d.openApplication(url+"&transport=hls", setupScript), "webtransport": d.openApplication(url+"&transport=webtransport", setupScript),
	}
}

func TestPageRegainsItsMarginAndFollowsANewStream(t *testing.T) {
	// A new viewer has 3.2 s of buffer just before a segment is saved, less the time of its transfer.
	const minMarginSeconds, marginLimit = 2.7, 45 * time.Second
	reserveCores(t)
	d := startDeployment(t, media.ContainerMPEGTS, 1, units.Gbps, 100)
	pages := d.openPagePerTransport("&max_bitrate=300kbps", recordMargin)
	for transport, page := range pages {
		page.waitForTransport(transport)
	}
	d.Encoder.Kill()
	pages["hls"].waitForMessage("The broadcast is interrupted")
	savedCount := len(d.listSavedEntries())
	testutil.RequireSuccess(t, d.StartEncoder())
	d.waitForSavedEntry(uint64(savedCount) + 1)
	returnTime := time.Now()
	for transport, page := range pages {
		page.WaitUntil(fmt.Sprintf("Math.min(...margins) > %v", minMarginSeconds))
		t.Logf("%s: the margin has returned after at most %s", transport, time.Since(returnTime))
		if time.Since(returnTime) > marginLimit {
			t.Errorf("%s: the margin returned after %s, expected at most %s", transport, time.Since(returnTime), marginLimit)
		}
	}

	testutil.RequireSuccess(t, d.Encoder.Signal(os.Interrupt))
	for _, page := range pages {
		page.waitForMessage("The broadcast has ended")
	}
	latePages := d.openPagePerTransport("&max_bitrate=300kbps", recordMargin)
	for _, page := range latePages {
		page.waitForMessage("The broadcast has ended")
		page.expectTrue("video.readyState === 0 && liveButton.ariaPressed === 'false'")
	}
	latePages["hls"].Click("#replayButton")
	latePages["hls"].WaitUntil("player.getStatus().state === 'playing' && player.getStatus().sequence <= 2")
	testutil.RequireSuccess(t, d.StartEncoder())
	latePages["webtransport"].waitForTransport("webtransport")
	for transport, page := range pages {
		page.waitForTransport(transport)
		page.expectTrue("longestSilenceMs < 5000")
	}
}

func TestPageFollowsAChangeOfTheAudioTracks(t *testing.T) {
	reserveCores(t)
	d := startDeploymentWithOptions(t, video.Options{EdgeCount: 1, EdgeCapacity: units.Gbps, MaxViewers: 100, OmitsEncoder: true})
	b := d.newBroadcast(t, video.Channel)
	common := "-re " + pictureInput + " " + toneInput + " " + x264Flags + " -g 50 -c:a aac -map 0 -map 1 " + pushFlags + " " + segmentFlags["fmp4"]
	multiplexing := b.newFFmpeg(common, "-var_stream_map v:0,a:0 URL/%v/index.m3u8")
	b.startProgram(multiplexing)
	d.waitForFirstSegments(2)
	pages := d.openPagePerTransport("", recordMargin)
	for transport, page := range pages {
		page.waitForTransport(transport)
	}
	testutil.RequireSuccess(t, multiplexing.Process.Kill())
	// The first new entry then has no audio, and the pages join again before any server knows the new tracks.
	b.insertProxy(func(request *http.Request, body []byte) []byte {
		if strings.HasSuffix(request.URL.Path, "master.m3u8") {
			time.Sleep(time.Second)
		}
		return body
	})
	b.startProgram(b.newFFmpeg(common, "-map 1 -var_stream_map v:0,agroup:a~a:0,agroup:a,language:es~a:1,agroup:a,language:en URL/%v/index.m3u8"))
	for _, page := range pages {
		page.WaitUntil("player.listAudioTracks().length === 2 && video.webkitAudioDecodedByteCount > 0")
		page.waitUntilPlaying(0, 2)
		page.expectTrue("longestSilenceMs < 5000")
	}
}

func TestPackageDispatchesCuesAndMetadata(t *testing.T) {
	const recordCues = `
		window.cues = [];
		window.scores = [];
		addEventListener("DOMContentLoaded", () => {
			player.addEventListener("cue", ({detail}) => cues.push(detail.tag + (Math.abs(video.currentTime - detail.time) < 1 ? "" : " at the wrong time")));
			player.addEventListener("metadata", ({detail}) => scores.push(Number(new TextDecoder().decode(detail.data).split("score ")[1])));
		});`
	reserveCores(t)
	d := startDeploymentWithOptions(t, video.Options{EdgeCount: 1, EdgeCapacity: units.Gbps, MaxViewers: 100, OmitsEncoder: true})
	b := d.newBroadcast(t, video.Channel)
	b.writeFile("id3.ts", encodeID3(t, 10))
	b.insertProxy(insertCues(7))
	b.startProgram(b.newFFmpeg("-re", pictureInput, "-itsoffset 10 -f mpegts -i id3.ts -map 0 -map 1 -max_interleave_delta 1 -t 22", x264Flags, "-g 50 -c:d copy",
		"-f hls -method PUT -hls_flags program_date_time -hls_segment_filename URL/video/%d.ts URL/video/index.m3u8"))
	d.waitForFirstSegments(2)
	for transport, page := range d.openPagePerTransport("", recordCues) {
		page.WaitUntil("video.ended")
		expected := fmt.Sprintf("%s %s,%s,%s 0,1,2,3,4,5,6,7,8,9", transport, dateRange, cueOut, cueIn)
		if actual := browsertest.Evaluate[string](page.Page, "[player.getStatus().transport, cues, scores].join(' ')"); actual != expected {
			t.Errorf("the events are %q, expected %q", actual, expected)
		}
	}
}
