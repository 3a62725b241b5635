package ingest

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestIndistinguishableEncodersNeverExchangeInitSections(t *testing.T) {
	t.Parallel()
	for _, segmentCounts := range [][2]int{{5, 10}, {10, 5}} {
		for _, resendsInit := range []bool{false, true} {
			runScheduled(t, fmt.Sprint(segmentCounts, resendsInit), func(t *testing.T, source *encoder) {
				var processes [][]timedUpload
				for index, prefix := range []string{"p", "q"} {
					template := testTrack{width: 160 << index, delay: time.Duration(index) * 45 * time.Millisecond}
					uploads := scheduleFFmpeg(t, prefix, segmentCounts[index], template)
					for count := 2; resendsInit && count <= segmentCounts[index]; count++ {
						offset, section := template.delay+time.Duration(count)*roundDuration+35*time.Millisecond, encodeInitSection(t, template.width)
						uploads = append(uploads, timedUpload{offset, "low/init.mp4", section}, timedUpload{offset, "high/init.mp4", section})
					}
					processes = append(processes, uploads)
				}
				source.pushFromSenders(func(int) uint32 { return 1 }, processes...)
				time.Sleep(pendingTimeout)
				source.checkWidths(map[byte]int{'p': 160, 'q': 320})
				names, survivor := source.listNames("low"), "pq"[slices.Index(segmentCounts[:], 10)]
				for index := 5; index < 10; index++ {
					if slices.Contains(names, fmt.Sprintf("%c%d", survivor, index)) != resendsInit {
						t.Errorf("track low has %v, expected %c%d only after a resent initialization section", names, survivor, index)
					}
				}
				if status := source.getStatus(); status.ConflictCount == 0 || status.UnplacedCount < 2*(14-len(names)) {
					t.Errorf("the status is %+v beside the segments %v, expected a conflict and all others unplaced", status, names)
				}
			})
		}
	}
}
