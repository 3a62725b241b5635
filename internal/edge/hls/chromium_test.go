package hls

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

func TestReplayOfChromiumContinuesAfterItsLastListedEntryAfterAPause(t *testing.T) {
	// The longer pause outlasts the session.
	for _, pause := range []time.Duration{20 * time.Second, time.Minute} {
		for _, isDrained := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				edge := startEdgeWithPeer(t, ampleCapacity)
				ticket, target := edge.issueTicket(), findReplayTarget(edge.getPlacedPlaylist("replay=24s", 0, chromiumFields...))
				edge.expectStatus(ticket, "0/1.ts", http.StatusOK)
				edge.getText(ticket, target, chromiumFields...)
				if time.Sleep(pause); isDrained {
					edge.isDraining.Store(true)
					_, target, _ = strings.Cut(edge.expectStatus(ticket, target, http.StatusMovedPermanently, chromiumFields...).Header().Get("Location"), ticket+"/")
					edge = edge.peer
				}
				for _, expected := range []string{"", " 8.ts"} {
					expectListing(t, startTagPattern.ReplaceAllString(edge.getText(ticket, target, chromiumFields...), ""), "MEDIA-SEQUENCE:1 1.ts 2.ts 3.ts 4.ts 5.ts 6.ts 7.ts"+expected)
				}
			})
		}
	}
}

func TestReloadOfChromiumWaitsOnceItHasRequestedAllShortAudioFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := feedtest.NewSource()
		track := media.Track{Name: "English", Container: media.ContainerMPEGTS, Files: []media.File{{Length: 2, Duration: time.Second}, {Length: 3, Duration: time.Second}}}
		appendWithAudio := func() {
			source.Append(media.Entry{
				Channel: testChannel, Duration: 2 * time.Second, TargetDuration: 2 * time.Second, Container: media.ContainerMPEGTS,
				Renditions: []media.Rendition{{Bitrate: 8}}, Program: media.Program{Tracks: []media.Track{track}},
			}, []byte("video"), []byte("audio"))
		}
		appendWithAudio()
		edge := startTestEdge(t, source, ampleCapacity)
		ticket := edge.issueTicket()
		edge.getText(ticket, "0/live.m3u8", chromiumFields...)
		time.AfterFunc(time.Minute, appendWithAudio)
		for _, step := range []struct{ audioName, expectedName string }{{"1.ts", "1.ts"}, {"1-1.ts", "2.ts"}} {
			edge.expectStatus(ticket, presentation.FormatTrackID(&track)+"/"+step.audioName, http.StatusOK, chromiumFields...)
			if text := edge.getText(ticket, "0/live.m3u8", chromiumFields...); !strings.HasSuffix(text, "\n"+step.expectedName+"\n") {
				t.Errorf("after the audio file %s, expected the playlist to end with %s, got\n%s", step.audioName, step.expectedName, text)
			}
		}
	})
}

func TestDrainedEdgeServesTheSegmentsOfChromiumAfterTheDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startEdgeWithPeer(t, ampleCapacity)
		scriptTicket, chromiumTicket := edge.issueTicket(), edge.issueTicket()
		edge.expectStatus(scriptTicket, "0/1.ts", http.StatusOK)
		edge.expectStatus(chromiumTicket, "0/1.ts", http.StatusOK, chromiumFields...)
		edge.isDraining.Store(true)
		if count := edge.options.Ledger.EvictMovable(wire.RefusalUnavailable); count != 1 {
			t.Errorf("the deadline has ended %d sessions, expected 1", count)
		}
		edge.expectStatus(scriptTicket, "0/2.ts", http.StatusTooManyRequests)
		for _, pause := range []time.Duration{0, time.Minute} {
			time.Sleep(pause)
			if edge.expectStatus(chromiumTicket, "0/2.ts", http.StatusOK, chromiumFields...); edge.CountPinnedViewers() != 1 {
				t.Errorf("after a pause of %s, the edge counts %d pinned viewers, expected 1", pause, edge.CountPinnedViewers())
			}
		}
	})
}

func TestCacheOfChromiumCannotAnswerAReload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startEdgeWithPeer(t, ampleCapacity)
		if value := edge.expectStatus(edge.issueTicket(), "0/live.m3u8", http.StatusOK, chromiumFields...).Header().Get("Cache-Control"); value != "no-store" {
			t.Errorf("Cache-Control is %q, expected no-store", value)
		}
	})
}

func TestRewindOfChromiumContinuesAfterItsLastListedEntryAfterAPause(t *testing.T) {
	// The longer pause outlasts the session.
	for _, entryCount := range []int{10, 40} {
		synctest.Test(t, func(t *testing.T) {
			source := newTestSource(3, media.ContainerMPEGTS)
			edge := startTestEdge(t, source, ampleCapacity)
			ticket := edge.issueTicket()
			edge.getText(ticket, "0/dvr-5.m3u8", chromiumFields...)
			edge.expectStatus(ticket, "0/3.ts", http.StatusOK, chromiumFields...)
			for range entryCount {
				time.Sleep(feedtest.SegmentDuration)
				appendEntry(source, media.ContainerMPEGTS, 0)
			}
			synctest.Wait()
			for lastSequence := uint64(3); lastSequence < uint64(3+entryCount); {
				text := edge.getText(ticket, "0/dvr-5.m3u8", chromiumFields...)
				sequence := findLastSequence(text)
				if sequence <= lastSequence || sequence > lastSequence+maxAddedFileCount || !strings.Contains(text, fmt.Sprintf("\n%d.ts", lastSequence+1)) {
					t.Fatalf("after entry %d, expected 1 to 3 new ones, got\n%s", lastSequence, text)
				}
				lastSequence = sequence
				edge.expectStatus(ticket, fmt.Sprintf("0/%d.ts", sequence), http.StatusOK, chromiumFields...)
			}
		})
	}
}

func findLastSequence(playlist string) uint64 {
	name := strings.TrimSpace(playlist)
	sequence, _ := strconv.ParseUint(strings.TrimSuffix(name[strings.LastIndex(name, "\n")+1:], ".ts"), 10, 64)
	return sequence
}

// startEdgeWithSeparateAudio returns an edge with one entry, and the names of its live playlists of video and audio.
func startEdgeWithSeparateAudio(t *testing.T) (edge *testEdge, names []string, appendWithAudio func()) {
	source, track := feedtest.NewSource(), media.Track{Name: "English", Container: media.ContainerMPEGTS}
	appendWithAudio = func() {
		source.Append(media.Entry{
			Channel: testChannel, Duration: 2 * time.Second, TargetDuration: 2 * time.Second, Container: media.ContainerMPEGTS,
			Renditions: []media.Rendition{{Bitrate: 8}}, Program: media.Program{Tracks: []media.Track{track}},
		}, []byte("video"), []byte("audio"))
	}
	appendWithAudio()
	return startTestEdge(t, source, ampleCapacity), []string{"0/live.m3u8", presentation.FormatTrackID(&track) + "/live.m3u8"}, appendWithAudio
}

func TestChromiumWithSeparateAudioSkipsNothingOfABacklog(t *testing.T) {
	for interval, expectedSequence := range map[time.Duration]uint64{0: 4, 800 * time.Millisecond: 4, 2 * time.Second: 9, 10 * time.Second: 9} {
		synctest.Test(t, func(t *testing.T) {
			edge, names, appendWithAudio := startEdgeWithSeparateAudio(t)
			ticket := edge.issueTicket()
			for _, name := range names {
				edge.getText(ticket, name, chromiumFields...)
			}
			edge.expectStatus(ticket, "0/1.ts", http.StatusOK, chromiumFields...)
			for range 8 { // With a long interval, the viewer has paused for longer than it keeps its slot.
				time.Sleep(interval)
				appendWithAudio()
			}
			synctest.Wait()
			for _, name := range names {
				if text := edge.getText(ticket, name, chromiumFields...); findLastSequence(text) != expectedSequence {
					t.Errorf("with saves %v apart, expected %s to end with entry %d, got\n%s", interval, name, expectedSequence, text)
				}
			}
		})
	}
}

func TestChromiumWithSeparateAudioSkipsNothingAfterADelayOrAMove(t *testing.T) {
	for _, query := range []string{"", "?" + maxPlayheadParameter + "=1s"} {
		synctest.Test(t, func(t *testing.T) {
			edge, names, appendWithAudio := startEdgeWithSeparateAudio(t)
			ticket := edge.issueTicket()
			for index := 0; index < len(names) && query == ""; index++ {
				edge.getText(ticket, names[index], chromiumFields...)
			}
			for range 5 {
				time.Sleep(2 * time.Second)
				if appendWithAudio(); query == "" {
					edge.expectStatus(ticket, "0/1.ts", http.StatusOK, chromiumFields...)
				}
			}
			synctest.Wait()
			for _, name := range names {
				if text := edge.getText(ticket, name+query, chromiumFields...); findLastSequence(text) != 4 {
					t.Errorf("expected %s to end with entry 4, got\n%s", name+query, text)
				}
			}
		})
	}
}

func TestChromiumWithSeparateAudioStaysAtTheLivePointAfterACancelledDrain(t *testing.T) {
	for _, fileName := range []string{"live.m3u8", "dvr-5.m3u8"} {
		synctest.Test(t, func(t *testing.T) {
			edge, names, appendWithAudio := startEdgeWithSeparateAudio(t)
			for index := range names {
				names[index] = strings.Replace(names[index], "live.m3u8", fileName, 1)
			}
			edge.peer = startEdgeWithID(t, feedtest.NewSource(), ampleCapacity, backupID)
			ticket := edge.issueTicket()
			for _, name := range names {
				edge.getText(ticket, name, chromiumFields...)
			}
			const reloadCount = 16
			for range reloadCount {
				// This request keeps the session's slot, as the player's open connection does.
				edge.isDraining.Store(false)
				edge.expectStatus(ticket, "0/1.ts", http.StatusOK, chromiumFields...)
				edge.isDraining.Store(true)
				time.Sleep(2 * time.Second)
				appendWithAudio()
				synctest.Wait()
				for _, name := range names {
					edge.expectStatus(ticket, name, http.StatusMovedPermanently, chromiumFields...)
				}
			}
			edge.isDraining.Store(false)
			time.Sleep(2 * time.Second)
			appendWithAudio()
			synctest.Wait()
			for _, name := range names {
				if text := edge.getText(ticket, name, chromiumFields...); findLastSequence(text) != reloadCount+2 {
					t.Errorf("expected %s to end with entry %d, got\n%s", name, reloadCount+2, text)
				}
			}
		})
	}
}

// The player takes the last three files of each playlist, and plays them from the same time.
func TestChromiumStartsBothTracksAtTheSameEntry(t *testing.T) {
	for _, fileName := range []string{"live.m3u8", "dvr-5.m3u8"} {
		for _, hasPaused := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				edge, names, appendWithAudio := startEdgeWithSeparateAudio(t)
				ticket := edge.issueTicket()
				getLastSequence := func(trackIndex int) uint64 {
					synctest.Wait()
					return findLastSequence(edge.getText(ticket, strings.Replace(names[trackIndex], "live.m3u8", fileName, 1), chromiumFields...))
				}
				if hasPaused {
					getLastSequence(0)
					getLastSequence(1)
					edge.expectStatus(ticket, "0/1.ts", http.StatusOK, chromiumFields...)
				}
				for range 8 {
					time.Sleep(2 * time.Second)
					appendWithAudio()
				}
				videoSequence := getLastSequence(0)
				time.Sleep(2 * time.Second)
				appendWithAudio()
				if audioSequence := getLastSequence(1); audioSequence != videoSequence {
					t.Errorf("%s, after a pause: %t: the audio ends with entry %d, expected %d as the video", fileName, hasPaused, audioSequence, videoSequence)
				}
				if nextSequence := getLastSequence(1); nextSequence <= videoSequence {
					t.Errorf("%s, after a pause: %t: the next reload of the audio ends with entry %d, expected a new one", fileName, hasPaused, nextSequence)
				}
			})
		}
	}
}

func TestChromiumThatReloadsItsAudioFirstReturnsBothTracksToTheSameEntry(t *testing.T) {
	for _, videoLead := range []int{1, 0} {
		synctest.Test(t, func(t *testing.T) {
			edge, names, appendWithAudio := startEdgeWithSeparateAudio(t)
			ticket := edge.issueTicket()
			getLastSequence := func(trackIndex int) uint64 {
				synctest.Wait()
				return findLastSequence(edge.getText(ticket, names[trackIndex], chromiumFields...))
			}
			appendEntries := func(count int) {
				for range count {
					time.Sleep(2 * time.Second)
					appendWithAudio()
				}
			}
			getLastSequence(0)
			getLastSequence(1)
			edge.expectStatus(ticket, "0/1.ts", http.StatusOK, chromiumFields...)
			if appendEntries(videoLead); videoLead > 0 {
				getLastSequence(0)
			}
			appendEntries(8)
			audioSequence := getLastSequence(1)
			appendEntries(1)
			if videoSequence := getLastSequence(0); videoSequence != audioSequence || audioSequence != uint64(9+videoLead) {
				t.Errorf("video lead %d: the audio ends with entry %d and the video with %d, expected %d", videoLead, audioSequence, videoSequence, 9+videoLead)
			}
			if nextSequence := getLastSequence(0); nextSequence <= audioSequence {
				t.Errorf("video lead %d: the next reload of the video ends with entry %d, expected a new one", videoLead, nextSequence)
			}
		})
	}
}

func TestRewoundChromiumKeepsItsPositionAfterACancelledDrain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const name = "0/dvr-5.m3u8"
		source := newTestSource(2, media.ContainerMPEGTS)
		edge := startTestEdge(t, source, ampleCapacity)
		edge.peer = startEdgeWithID(t, source, ampleCapacity, backupID)
		ticket := edge.issueTicket()
		edge.getText(ticket, name, chromiumFields...)
		edge.expectStatus(ticket, "0/1.ts", http.StatusOK, chromiumFields...)
		for range 12 { // The viewer pauses.
			time.Sleep(feedtest.SegmentDuration)
			appendEntry(source, media.ContainerMPEGTS, 0)
		}
		synctest.Wait()
		listedSequence := findLastSequence(edge.getText(ticket, name, chromiumFields...))
		edge.isDraining.Store(true)
		edge.expectStatus(ticket, name, http.StatusMovedPermanently, chromiumFields...)
		edge.isDraining.Store(false)
		maxSequence := listedSequence + 2*maxAddedFileCount
		if sequence := findLastSequence(edge.getText(ticket, name, chromiumFields...)); sequence > maxSequence {
			t.Errorf("the playlist ends with entry %d, expected at most %d", sequence, maxSequence)
		}
	})
}
