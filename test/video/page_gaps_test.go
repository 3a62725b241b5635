package video_test

import (
	"fmt"
	"testing"

	"github.com/bolero-sports/spillway/internal/bench/video"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/testutil/browsertest"
)

// insertGaps marks the segments in the global gaps, which holds their sequence numbers by the prefix of a playlist's directory.
// It records the sequence numbers that have played, and each forward seek of the element that no notice explains.
const insertGaps = `
	const fetchResource = fetch;
	window.fetch = async (url, init) => {
		const [response, directory] = [await fetchResource(url, init), /(\w+)(-\w+)?\/replay.m3u8/.exec(url)?.[1]];
		const markGap = (entry, sequence) => (gaps[directory].includes(Number(sequence)) ? "#EXT-X-GAP\n" : "") + entry;
		return gaps[directory] ? new Response((await response.text()).replace(/#EXTINF.*\n(\d+)/g, markGap), response) : response;
	};
	window.sequences = new Set();
	window.silentSteps = [];
	let previous;
	addEventListener("emptied", () => { previous = undefined; sequences.clear(); }, true);
	setInterval(() => {
		if (!window.player || video.played.length === 0 || video.seeking) return;
		const next = { position: video.currentTime, time: performance.now(), noticeCount: notices.length };
		const step = next.position - previous?.position - video.playbackRate * (next.time - previous?.time) / 1000;
		if (step > 0.5 && !notices.slice(previous.noticeCount).some(({kind}) => kind === "jump")) silentSteps.push(previous.position);
		if (Math.abs(next.position % 2 - 1) < 0.7) sequences.add(Math.ceil(next.position / 2));
		previous = next;
	}, 50);`

// startFinishedMatch saves segmentCount segments with two renditions and two languages.
func startFinishedMatch(t *testing.T, segmentCount int) *deployment {
	d := startDeploymentWithOptions(t, video.Options{EdgeCount: 1, EdgeCapacity: units.Gbps, MaxViewers: 100, OmitsEncoder: true})
	d.newBroadcast(t, video.Channel).runFFmpeg("-readrate 10", pictureInput, toneInput, x264Flags, "-g 50 -c:a aac -b:a 32k -map 0 -map 0 -map 1 -map 1 -b:v:1 120k",
		fmt.Sprint("-t ", 2*segmentCount), pushFlags, segmentFlags["fmp4"],
		"-var_stream_map v:0,agroup:a~v:1,agroup:a~a:0,agroup:a,language:es~a:1,agroup:a,language:en URL/%v/index.m3u8")
	d.waitForFirstSegments(segmentCount)
	return d
}

func TestPageReplaysAcrossGaps(t *testing.T) {
	reserveCores(t)
	d := startFinishedMatch(t, 20)
	page := d.openApplication(d.PageURL+"&replay=1h", "window.gaps = {0: [3, 4, 5, 6, 14], 1: [3, 4, 5, 7], audio: [9]};"+insertGaps)
	// Segment N lasts from 2N-2 to 2N s.
	for _, step := range []struct {
		startSeconds, endSeconds float64
		expected                 string
	}{
		{26.5, 29, "14,15"}, {14.5, 21, "8,10,11"}, {2.5, 13, "2,6,7"}, {5, 11, "6"},
	} {
		page.WaitUntil("player.getStatus().state === 'playing'")
		page.RunScript(fmt.Sprintf("window.oldSource = video.src; player.seekBehindLive(player.getStatus().behindLiveSeconds + video.currentTime - %v)", step.startSeconds))
		page.WaitUntil(fmt.Sprintf("video.src !== oldSource && video.currentTime > %v", step.endSeconds))
		if actual := browsertest.Evaluate[string](page.Page, "[...sequences].join()"); actual != step.expected {
			t.Errorf("a seek to %v s has played the segments %s, expected %s", step.startSeconds, actual, step.expected)
		}
	}
	page.expectTrue("silentSteps.length === 0 && " + formatEventCount("failover") + " === 0")
	page.expectTrue("[...new Set(notices.flatMap(({first}) => first ?? []))].join() === '3,4,5'")
}
