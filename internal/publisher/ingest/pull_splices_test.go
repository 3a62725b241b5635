package ingest

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// insertAdvertisements marks the three segments from each of firstIndexes as an advertisement, whose timestamps begin at 0. The server's encoder must be 1.
func insertAdvertisements(firstIndexes ...int) fileEditor {
	const segmentCount = 3
	return func(request *http.Request, _ time.Duration, body []byte) []byte {
		parts := strings.Split(request.URL.Path, "/")
		if body == nil || parts[2] == "master.m3u8" {
			return body
		}
		track, name := parts[2], parts[3]
		for _, first := range firstIndexes {
			if name == "index.m3u8" {
				for _, index := range []int{first, first + segmentCount} {
					entry := fmt.Appendf(nil, "#EXTINF:2,\n%d.m4s\n", index)
					body = bytes.Replace(body, entry, append([]byte("#EXT-X-DISCONTINUITY\n"), entry...), 1)
				}
			} else if index := int(parseDigits(numberPattern.FindString(name))); name != "init.mp4" && index >= first && index < first+segmentCount {
				source := cmafSource{track, map[string]int{"low": 160, "high": 320}[track], 1, -time.Duration(modelEncoderStride+first) * modelSegmentDuration}
				body = source.encodeFragment(50*(modelEncoderStride+index), 50)
			}
		}
		return body
	}
}

// The segments 7 and 8, with the end of the first advertisement, leave the playlist during the outage. The second advertisement is in the backlog.
func TestPullKeepsAllTracksIfAudioPassesASpliceOfItsBacklogFirst(t *testing.T) {
	t.Parallel()
	for _, isDated := range []bool{false, true} {
		for _, secondIndex := range []int{10, 13, 17} {
			for _, videoDelay := range []time.Duration{0, 300 * time.Millisecond, 600 * time.Millisecond} {
				t.Run(fmt.Sprint("dated ", isDated, " splice ", secondIndex, " delay ", videoDelay), func(t *testing.T) {
					t.Parallel()
					const start, end = 15 * time.Second, 38100 * time.Millisecond
					faults := []serverFault{{faultFails, "audio", start, end}, {faultFails, "low", start, end + videoDelay}, {faultFails, "high", start, end + videoDelay}}
					model := serverModel{
						servers: []modelServer{{encoder: 1, faults: faults}}, isDated: isDated, pullStart: 4300 * time.Millisecond, maxDelay: 40 * time.Millisecond,
						maxLostCounts: map[string]int{"low": 2, "high": 2, "audio": 2},
					}
					model.editFile = func(request *http.Request, elapsed time.Duration, body []byte) []byte {
						if path := request.URL.Path; elapsed > end && strings.HasSuffix(path, ".m4s") && !strings.Contains(path, "audio") {
							time.Sleep(videoDelay)
						}
						return insertAdvertisements(5, secondIndex)(request, elapsed, body)
					}
					synctest.Test(t, model.checkPull)
				})
			}
		}
	}
}
