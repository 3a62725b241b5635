package ingest

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

const encryptedLadder = `#EXTM3U
#EXT-X-SESSION-KEY:METHOD=SAMPLE-AES,URI="data:text/plain;base64,AAAA",KEYFORMAT="com.example"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="a",URI="audio/index.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=400000,CODECS="avc1.42c00a,mp4a.40.2",RESOLUTION=128x72,AUDIO="a"
low/index.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=900000,CODECS="avc1.42c00a,mp4a.40.2",AUDIO="a"
high/index.m3u8
`

// opaqueTrack sends files that are encrypted with AES-128, in a sliding playlist whose key changes with every third.
type opaqueTrack struct {
	name                      string
	duration                  time.Duration
	firstSequence, firstIndex int
	hasInitSection            bool
}

func (o opaqueTrack) getFile(index int) []byte {
	digest := sha256.Sum256(fmt.Append(nil, o.name, index))
	return bytes.Repeat(digest[:], 47)
}

func (o opaqueTrack) formatKey(index int) string {
	return fmt.Sprintf(`#EXT-X-KEY:METHOD=AES-128,URI="https://keys.test/%s/%d"`, o.name, index/3)
}

func (o opaqueTrack) formatSavedKey(index int) string {
	return fmt.Sprintf("%s,IV=0x%032X\n", o.formatKey(index), o.firstSequence+index)
}

const initKey = `#EXT-X-KEY:METHOD=AES-128,URI="https://keys.test/init",IV=0x07` + "\n"

// pushFiles sends each file from firstIndex on when its media ends, which for the stream was at elapsed when the call began.
func (o opaqueTrack) pushFiles(target *encoder, elapsed, end time.Duration) {
	epoch, header := time.Now().Add(-elapsed), ""
	if o.hasInitSection {
		header = initKey + "#EXT-X-MAP:URI=\"init.mp4\"\n"
		target.putFile(o.name+"/init.mp4", o.getFile(-1))
	}
	for index := o.firstIndex; time.Duration(index+1)*o.duration <= end; index++ {
		time.Sleep(time.Until(epoch.Add(time.Duration(index+1) * o.duration)))
		playlist := fmt.Appendf(nil, "#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:%d\n%s", o.firstSequence+max(0, index-4), header)
		for listed := max(0, index-4); listed <= index; listed++ {
			if listed%3 == 0 || listed == index-4 {
				playlist = fmt.Appendln(playlist, o.formatKey(listed))
			}
			playlist = fmt.Appendf(playlist, "#EXTINF:%.3f,\n%d.ts\n", o.duration.Seconds(), listed)
		}
		target.putFile(fmt.Sprintf("%s/%d.ts", o.name, index), o.getFile(index))
		target.putFile(o.name+"/index.m3u8", playlist)
	}
}

func TestFilesEncryptedAsAWholeKeepTheirKeysAndIVs(t *testing.T) {
	t.Parallel()
	const millisecond = time.Millisecond
	for name, testCase := range map[string]struct {
		videoDuration, elapsed time.Duration
		hasInitSection         bool
	}{
		"equal durations": {videoDuration: 2000 * millisecond}, "longer video": {videoDuration: 2200 * millisecond},
		"shorter video": {videoDuration: 1920 * millisecond}, "two audio files each": {videoDuration: 4000 * millisecond},
		"encrypted initialization section": {videoDuration: 2000 * millisecond, hasInitSection: true},
		"publisher starts after an hour":   {videoDuration: 2002 * millisecond, elapsed: time.Hour + 500*millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			sampleIfShort(t)
			synctest.Test(t, func(t *testing.T) {
				source, tracks := newEncoder(t), []opaqueTrack{{name: "low", duration: testCase.videoDuration}, {name: "high", duration: testCase.videoDuration}, {name: "audio", duration: 2 * time.Second}}
				source.putFile("master.m3u8", []byte(encryptedLadder))
				var pushes sync.WaitGroup
				for index := range tracks {
					track := &tracks[index]
					track.firstSequence, track.firstIndex, track.hasInitSection = 700, int(testCase.elapsed/track.duration), testCase.hasInitSection
					pushes.Go(func() { track.pushFiles(source, testCase.elapsed, testCase.elapsed+10*time.Minute) })
				}
				pushes.Wait()
				time.Sleep(time.Second)
				entries := source.sink.listSubmissions()
				if len(entries) < int(10*time.Minute/testCase.videoDuration) || !strings.Contains(entries[0].Declarations, "SESSION-KEY") ||
					entries[0].Renditions[0].Height != 72 || entries[0].Tracks[0].Codecs != "mp4a.40.2" {
					t.Fatalf("got %d entries, the first with %+v and %+v", len(entries), entries[0].Renditions, entries[0].Program)
				}
				audioIndex := tracks[2].firstIndex
				for position, entry := range entries {
					index := tracks[0].firstIndex + position
					for renditionIndex, rendition := range entry.Renditions {
						checkOpaqueFile(t, tracks[renditionIndex], index, &rendition, entry.Segments[renditionIndex], entry.Segments[renditionIndex][rendition.InitLength:], rendition.Keys)
					}
					entry.Tracks[0].Length = len(entry.Segments[2])
					for offset, file := range entry.Tracks[0].ListFiles(entry.Duration) {
						if position > 0 || file.Length > 0 {
							checkOpaqueFile(t, tracks[2], audioIndex, &entry.Tracks[0].Rendition, entry.Segments[2], entry.Segments[2][offset:][:file.Length], file.Keys)
							audioIndex++
						}
					}
					if lag := time.Duration(index+1)*testCase.videoDuration - time.Duration(audioIndex)*tracks[2].duration; entry.Discontinuity != (position == 0) || lag.Abs() >= tracks[2].duration {
						t.Fatalf("audio of entry %d trails by %v and its discontinuity is %t, expected under one file and only the first", position, lag, entry.Discontinuity)
					}
				}
			})
		})
	}
}

func checkOpaqueFile(t *testing.T, track opaqueTrack, index int, described *media.Rendition, segment, file []byte, keys string) {
	t.Helper()
	if !bytes.Equal(file, track.getFile(index)) || keys != track.formatSavedKey(index) {
		t.Fatalf("file %d of %s has %d bytes and the keys %q, expected the encoder's bytes and %q", index, track.name, len(file), keys, track.formatSavedKey(index))
	}
	if track.hasInitSection && (!bytes.Equal(segment[:described.InitLength], track.getFile(-1)) || described.InitKeys != initKey) {
		t.Fatalf("file %d of %s has an initialization section of %d bytes with the keys %q", index, track.name, described.InitLength, described.InitKeys)
	}
}

func TestClearSegmentsBetweenEncryptedOnesAreNoDiscontinuity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, track, playlist := newEncoder(t), opaqueTrack{name: "video"}, []byte("#EXTM3U\n")
		const pattern = "cceeccee"
		for index, kind := range pattern {
			body, tag := encodeVideo(t, 5000+2*index, 2, 2), "#EXT-X-KEY:METHOD=NONE"
			if kind == 'e' {
				body, tag = track.getFile(index), track.formatKey(index)
			}
			playlist = fmt.Appendf(playlist, "%s\n#EXTINF:2.000,\n%d.ts\n", tag, index)
			source.putFile(fmt.Sprint(index, ".ts"), body)
			source.putFile("index.m3u8", playlist)
			time.Sleep(2 * time.Second)
		}
		if timeline := source.sink.formatTimeline(); timeline != "|2x"+strings.Repeat(" 2x", len(pattern)-1) {
			t.Fatalf("timeline is %q, expected %d entries in one sequence", timeline, len(pattern))
		}
		for index, entry := range source.sink.listSubmissions() {
			if expected := map[byte]string{'e': track.formatSavedKey(index)}[pattern[index]]; entry.Renditions[0].Keys != expected {
				t.Errorf("entry %d has the keys %q, expected %q", index, entry.Renditions[0].Keys, expected)
			}
		}
	})
}

// ffmpeg with -hls_enc uploads its key beside the segments.
func TestUploadedContentKeyIsDiscarded(t *testing.T) {
	target := newEncoder(t).channel
	err := target.addUpload(upload{path: "index.m3u8.key", body: []byte("G123456789abcdef"), arrivalTime: time.Now()})
	if err == nil || !strings.Contains(err.Error(), "content key") || len(target.unlisted) > 0 {
		t.Errorf("got the error %v and %d pending files, expected a refusal and none", err, len(target.unlisted))
	}
}
