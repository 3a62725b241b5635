package ingest

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/testutil"
)

const endedPlaylist = "#EXTM3U\n#EXTINF:2,\n0.ts\n#EXT-X-ENDLIST\n"

type zeroReader struct{}

func (zeroReader) Read(buffer []byte) (int, error) { return len(buffer), nil }

func TestOversizeUploadsStayWithinTheMemoryBound(t *testing.T) {
	options, sink := newTestOptions(t)
	url, stop := startServer(t, options)
	prefix := url + "/token/" + testToken + "/ingest/"
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	var uploads sync.WaitGroup
	for index := range 16 {
		uploads.Go(func() {
			if code, _ := sendRequest(t, http.MethodPut, fmt.Sprintf("%sflood-%d/%d.ts", prefix, index%4, index), "", io.LimitReader(zeroReader{}, 2*MaxUploadLength)); code == http.StatusOK {
				t.Error("an oversize upload was accepted")
			}
		})
	}
	for path, body := range map[string][]byte{"0.ts": encodeVideo(t, 0, 2, 2), "index.m3u8": []byte(endedPlaylist)} {
		if code, text := sendRequest(t, http.MethodPut, prefix+"final/"+path, "", bytes.NewReader(body)); code != http.StatusOK {
			t.Errorf("another channel's upload got %d %q", code, text)
		}
	}
	uploads.Wait()
	stop()
	// HeapSys is the heap's largest size so far.
	runtime.ReadMemStats(&after)
	growth := int64(after.HeapSys) - int64(before.HeapSys)
	t.Logf("the heap has grown by %d MiB", growth>>20)
	if timeline := sink.formatTimeline(); growth > 2*maxUploadMemory || timeline != "|2x" {
		t.Errorf("the heap has grown by %d bytes and the timeline is %q, expected at most %d and one entry", growth, timeline, 2*maxUploadMemory)
	}
}

func TestMemoryAccountsLeaveRoomForASmallOne(t *testing.T) {
	budget := &memoryBudget{freeLength: maxUploadMemory}
	accounts := make([]memoryAccount, maxChannelCount)
	for index := range accounts {
		accounts[index].budget = budget
	}
	for isGrowing := true; isGrowing; {
		isGrowing = false
		for index := range accounts[1:] {
			isGrowing = accounts[1+index].addLength(chunkLength) || isGrowing
		}
	}
	if length := 1 << 20; budget.freeLength < 0 || !accounts[0].addLength(length) {
		t.Errorf("%d bytes are free after all other channels have taken their limit, expected room for %d", budget.freeLength, length)
	}
}

func TestChannelLimitCountsActiveChannels(t *testing.T) {
	options, sink := newTestOptions(t)
	url, stop := startServer(t, options)
	putFile := func(channel int, path, body string) int {
		code, _ := sendRequest(t, http.MethodPut, fmt.Sprintf("%s/ingest/channel-%d/%s", url, channel, path), "Bearer "+testToken, strings.NewReader(body))
		return code
	}
	const channelCount = 2*maxChannelCount + 1
	for channel := range channelCount {
		if first, second := putFile(channel, "0.ts", string(encodeVideo(t, 0, 2, 2))), putFile(channel, "index.m3u8", endedPlaylist); first != 200 || second != 200 {
			t.Fatalf("channel %d got %d and %d after the others had ended", channel, first, second)
		}
	}
	if count := len(fetchStatus(t, url).Channels); count != maxChannelCount {
		t.Errorf("the status has %d channels, expected %d", count, maxChannelCount)
	}
	stop()
	if entryCount, endCount := len(sink.listSubmissions()), sink.countEnds(); entryCount != channelCount || endCount != channelCount-maxChannelCount {
		t.Errorf("got %d entries and %d ends, expected %d entries and an end for each channel that has yielded", entryCount, endCount, channelCount)
	}
}

func TestEndDelayContinuesAfterARestartOfThePublisher(t *testing.T) {
	testutil.SkipIfShort(t)
	options, sink := newTestOptions(t)
	url, stop := startServer(t, options)
	for path, body := range map[string]string{"0.ts": string(encodeVideo(t, 0, 2, 2)), "index.m3u8": endedPlaylist} {
		sendRequest(t, http.MethodPut, url+"/ingest/final/"+path, "Bearer "+testToken, strings.NewReader(body))
	}
	if stop(); sink.countEnds() != 0 {
		t.Fatal("the shutdown has ended the stream")
	}
	options.EndDelay, options.SegmentDuration = 0, time.Second/2
	startServer(t, options)
	testutil.WaitUntil(t, "the next process ends the stream", func() bool { return sink.countEnds() == 1 })
}

// The encoder's next segments need the state's ladder and its initialization sections, and running players the audio in the renditions.
func TestStateOfEarlierVersionsIsRead(t *testing.T) {
	for _, commit := range []string{"088b3df", "4d16799"} {
		t.Run(commit, func(t *testing.T) { checkStoredState(t, "../testdata/"+commit+"/spool/ingest") })
	}
}

func checkStoredState(t *testing.T, stateDirectory string) {
	const fixture = "../testdata/088b3df"
	options, sink := newTestOptions(t)
	testutil.RequireSuccess(t, os.CopyFS(options.StateDirectory, os.DirFS(stateDirectory)))
	url, stop := startServer(t, options)
	putFiles(t, url+"/token/"+testToken+"/ingest/final", fixture+"/encoder", "*/*")
	stop()
	if timeline := sink.formatTimeline(); timeline != "|2x" {
		t.Fatalf("timeline is %q, expected one entry", timeline)
	}
	if rendition := sink.listSubmissions()[0].Renditions[0]; rendition.Bitrate != 19800 || !strings.HasSuffix(rendition.Codecs, ",mp4a.40.2") {
		t.Errorf("rendition is %+v, expected the declared bitrate and multiplexed audio", rendition)
	}
}

func TestWhatIsNotCarriedIsNamedOnce(t *testing.T) {
	options, sink := newTestOptions(t)
	var log bytes.Buffer
	options.Logger = slog.New(slog.NewTextHandler(&log, nil))
	url, stop := startServer(t, options)
	multivariant := "#EXTM3U\n#EXT-X-SESSION-DATA:DATA-ID=\"title\",VALUE=\"Final\"\n#EXT-X-I-FRAME-STREAM-INF:BANDWIDTH=1,URI=\"trick.m3u8\"\n" +
		"#EXT-X-MEDIA:TYPE=CLOSED-CAPTIONS,GROUP-ID=\"cc\",NAME=\"English\",INSTREAM-ID=\"CC1\"\n#EXT-X-MEDIA:TYPE=VIDEO,GROUP-ID=\"v\",NAME=\"Goal camera\",URI=\"goal.m3u8\"\n"
	var variants strings.Builder
	for index := range media.MaxRenditionCount + 1 {
		fmt.Fprintf(&variants, "#EXT-X-STREAM-INF:BANDWIDTH=%d00000,VIDEO-RANGE=PQ,CLOSED-CAPTIONS=\"cc\"\n%[1]d.m3u8\n", index+1)
	}
	files := [][2]string{
		{"master.m3u8", multivariant + variants.String()}, {"trick.m3u8", "#EXTM3U\n#EXT-X-I-FRAMES-ONLY\n#EXT-X-BYTERANGE:1@0\n0.ts\n"}, {"poster.JPG", "image"},
		{"1.m3u8", "#EXTM3U\n#EXTINF:2,\n0.ts\n"}, {"0.ts", string(encodeVideo(t, 0, 2, 2))},
	}
	for _, file := range slices.Concat(files[:3], files) {
		if code, text := sendRequest(t, http.MethodPut, url+"/ingest/final/"+file[0], "Bearer "+testToken, strings.NewReader(file[1])); code != http.StatusOK {
			t.Errorf("%s got %d %q", file[0], code, text)
		}
	}
	omissions := fetchStatus(t, url).Channels["final"].Omissions
	stop()
	submission := sink.listSubmissions()[0]
	for index, expected := range []string{"EXT-X-I-FRAME-STREAM-INF", "Goal camera", "the variant 4.m3u8", "trick.m3u8", ".JPG"} {
		if len(omissions) != 5 || !strings.Contains(omissions[index], expected) || strings.Count(log.String(), expected) != 1 || !slices.Equal(omissions, submission.Omissions) {
			t.Errorf("expected %q once in the status %q, the entry %q and the log:\n%s", expected, omissions, submission.Omissions, &log)
		}
	}
	if !strings.Contains(submission.Declarations, `VALUE="Final"`) || submission.Tracks[0].Attributes != `INSTREAM-ID="CC1"` ||
		submission.Renditions[0].Attributes != `VIDEO-RANGE=PQ,CLOSED-CAPTIONS="cc"` {
		t.Errorf("the entry has lost a declaration: %+v", submission)
	}
}
