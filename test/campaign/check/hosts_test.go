package check_test

import (
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/check"
	"github.com/bolero-sports/spillway/test/campaign/record"
)

const pictureInterval = 100 * time.Millisecond

func applyAll(changes ...func(*record.Record)) func(*record.Record) {
	return func(run *record.Record) {
		for _, change := range changes {
			change(run)
		}
	}
}

func editSession(change func(*record.Session)) func(*record.Record) {
	return func(run *record.Record) { change(run.Sessions[0]) }
}

func deleteSegment(run *record.Record) {
	run.Sessions[0].Events = slices.Delete(run.Sessions[0].Events, 5, 6)
}

func corruptSegment(run *record.Record) { run.Sessions[0].Events[3].Digest = "other" }

func failOverSlowly(run *record.Record) {
	addFault(run, record.RoleEdge, "edge-1")
	moveViewer(run)
	delayUntil(run, 14100*time.Millisecond)
}

func useContentSteering(run *record.Record) {
	run.Sessions[0].Host, run.Sessions[0].Transport = record.HostSteeredHLS, record.TransportHLS
}

func TestContentSteering(t *testing.T) {
	loseRegionBy := func(kind record.FaultKind) func(*record.Record) {
		return func(run *record.Record) {
			loseRegion(run, true)
			run.Faults[0].Kind, run.Faults[1].Kind = kind, kind
		}
	}
	runRecordCases(t, []recordCase{
		{"correct run", useContentSteering, nil},
		{"slow failover", applyAll(useContentSteering, failOverSlowly), []string{check.Failover, check.Progress}},
		{"slow failover beside a dead steering node", applyAll(useContentSteering, failOverSlowly,
			func(run *record.Record) { addFault(run, record.RoleSteering, "steering-1") }), []string{check.Failover, check.Progress}},
		{"both edges are dead", applyAll(useContentSteering, loseRegionBy(record.FaultPowerLoss)), []string{check.Failover, check.Progress}},
		{"both edges are cut off", applyAll(useContentSteering, loseRegionBy(record.FaultCutBackbone)), []string{check.Failover, check.Progress}},
		{"stall under one shield's fault", applyAll(useContentSteering, func(run *record.Record) {
			addFault(run, record.RoleShield, "shield-1")
			delayUntil(run, 14100*time.Millisecond)
		}), []string{check.Progress}},
	})
}

// enterBackground misses sequence numbers 5 to 9 in the background, and returns to another edge at returnTime.
func enterBackground(returnTime time.Duration) func(*record.Record) {
	return applyAll(moveViewer, editSession(func(session *record.Session) {
		session.Host, session.Backgrounds = record.HostMobile, []record.Interval{{Start: 9 * time.Second, End: returnTime}}
		session.Events = slices.Replace(session.Events, 5, 10, record.Event{Time: returnTime, Type: record.EventEdge, Edge: "edge-2"},
			record.Event{Time: session.Events[10].Time, Type: record.EventSkip, Sequence: 5, LastSequence: 9, Detail: record.SkipMissed})
	}))
}

func requestTokens(requestTimes ...time.Duration) func(*record.Record) {
	return editSession(func(session *record.Session) {
		session.Events = slices.Insert(session.Events, 0, record.Event{Type: record.EventEdge, Edge: "edge-1"})
		for _, requestTime := range requestTimes {
			session.TokenExpiries = append(session.TokenExpiries, requestTime+record.ShortTokenLifetime)
		}
	})
}

func TestMobile(t *testing.T) {
	askForSeek := func(distance time.Duration) func(*record.Record) {
		return editSession(func(session *record.Session) {
			session.Host, session.Events = record.HostMobile, slices.Insert(session.Events, 5, record.Event{Time: 9 * time.Second, Type: record.EventJump, Distance: distance})
		})
	}
	returnInTime := enterBackground(19 * time.Second)
	skipBeforeBackground := applyAll(returnInTime, editSession(func(session *record.Session) {
		session.Events[6].Detail = "late"
		session.Events = slices.Insert(session.Events, 5, record.Event{Time: 8500 * time.Millisecond, Type: record.EventSkipNotice, Sequence: 5, LastSequence: 9, Detail: "late"})
	}))
	overloadBeforeBackground := func(run *record.Record) { run.Overloads = []record.Interval{{End: 9 * time.Second}} }
	runRecordCases(t, []recordCase{
		{"skip before the background", skipBeforeBackground, []string{check.Continuity}},
		{"skip in an overload before the background", applyAll(skipBeforeBackground, overloadBeforeBackground), nil},
		{"playlist skips more than the notice", applyAll(skipBeforeBackground, overloadBeforeBackground,
			editSession(func(session *record.Session) { session.Events[5].LastSequence-- })), []string{check.Continuity}},
		{"skip reported in the background", applyAll(skipBeforeBackground,
			editSession(func(session *record.Session) { session.Events[5].Time = 15 * time.Second })), []string{check.Continuity}},
		{"segments leave the playlist in the background", applyAll(returnInTime, editSession(func(session *record.Session) { session.Events[6].Detail = record.SkipWindow })), nil},
		{"segment leaves the playlist in the foreground", func(run *record.Record) { skipSegment(run, record.SkipWindow) }, []string{check.Continuity}},
		{"end of an earlier stream", applyAll(saveGap, killPublisher, func(run *record.Record) { skipSegment(run, record.SkipEnd) }), nil},
		{"saved segment marked as an end", func(run *record.Record) { skipSegment(run, record.SkipEnd) }, []string{check.Absence}},
		{"silence in the background", returnInTime, nil},
		{"silence after the background", enterBackground(14 * time.Second), []string{check.Progress, check.SilentStall}},
		{"unmarked background", applyAll(returnInTime, editSession(func(session *record.Session) { session.Events[6].LastSequence-- })), []string{check.Order}},
		{"replay continues later", applyAll(returnInTime, editSession(func(session *record.Session) { session.ReplayOffset = time.Minute })), []string{check.Absence}},
		{"seek within the output", askForSeek(time.Second), nil},
		{"seek over skipped segments", askForSeek(10 * time.Second), []string{check.Seek}},
		{"timely tokens", requestTokens(0, 15*time.Second, 30*time.Second), nil},
		{"late token", requestTokens(0, 21*time.Second), []string{check.Token}},
		{"no second token", requestTokens(0), []string{check.Token}},
	})
}

// selectAudio adds two tracks whose digests are their languages, and delivers the second.
func selectAudio(run *record.Record) {
	run.Sessions[0].Audio = "es"
	for index := range run.Uploads {
		for _, language := range []string{"en", "es"} {
			run.Uploads[index].Tracks = append(run.Uploads[index].Tracks, record.Track{Language: language, Rendition: record.Rendition{Length: 1, Digest: language}})
		}
		run.Sessions[0].Events[index].AudioDigest = "es"
	}
}

func multiplexAudio(run *record.Record) {
	selectAudio(run)
	run.Sessions[0].MultiplexesAudio, run.SampleDigests = true, map[string]string{"en": "samples en", "es": "samples es"}
	for index := range run.Sessions[0].Events {
		event := &run.Sessions[0].Events[index]
		run.SampleDigests[event.Digest] = "samples " + event.Digest
		event.Digest, event.AudioDigest = "samples "+event.Digest, "samples es"
	}
}

func TestAudio(t *testing.T) {
	deliverAudio := func(digest string) func(*record.Record) {
		return editSession(func(session *record.Session) { session.Events[3].AudioDigest = digest })
	}
	runRecordCases(t, []recordCase{
		{"separate audio", selectAudio, nil},
		{"other language", applyAll(selectAudio, deliverAudio("en")), []string{check.Audio}},
		{"missing audio", applyAll(selectAudio, deliverAudio("")), []string{check.Audio}},
		{"gap in the audio", applyAll(selectAudio, deliverAudio(""), func(run *record.Record) { run.Uploads[3].Tracks[1].Length = 0 }), nil},
		{"multiplexed audio", multiplexAudio, nil},
		{"other language multiplexed", applyAll(multiplexAudio, deliverAudio("samples en")), []string{check.Audio}},
		{"other video multiplexed", applyAll(multiplexAudio, corruptSegment), []string{check.Integrity}},
	})
}

// playSlowly plays the first slowCount segments at 95%, each of which adds 105 ms to a delay of 3.5 s.
func playSlowly(slowCount int) func(*record.Record) {
	return editSession(func(session *record.Session) {
		session.AdjustsSpeed = true
		for index := range session.Events {
			session.Events[index].PlayAt += 2500*time.Millisecond + time.Duration(min(index, slowCount))*segmentDuration*5/95
			if index < slowCount {
				session.Events[index].Speed = 0.95
			}
		}
	})
}

func TestSpeed(t *testing.T) {
	runRecordCases(t, []recordCase{
		{"slow playback up to the lag limit", playSlowly(9), nil},
		{"slow playback beyond the lag limit", playSlowly(10), []string{check.LiveLag}},
		{"speed that the viewer did not allow", applyAll(playSlowly(1), editSession(func(session *record.Session) { session.AdjustsSpeed = false })), []string{check.Speed}},
		{"other speed", applyAll(playSlowly(1), editSession(func(session *record.Session) { session.Events[0].Speed = 0.9 })), []string{check.Speed}},
		{"play time that ignores the speed", applyAll(playSlowly(0), editSession(func(session *record.Session) { session.Events[0].Speed = 0.95 })), []string{check.Speed}},
	})
}

// showPicture makes the viewer a page whose picture is getDelay behind the recorder's time.
func showPicture(getDelay func(now time.Duration) time.Duration) func(*record.Record) {
	return editSession(func(session *record.Session) {
		session.Host, session.Transport = record.HostBrowser, record.TransportWebTransport
		for index := range session.Events {
			session.Events[index].Transport = record.TransportWebTransport
		}
		for now := getDelay(0); now < session.End; now += pictureInterval {
			position := now - getDelay(now)
			session.Parts = append(session.Parts, record.Event{
				Time: now, Type: record.EventPart, Sequence: uint64(position / segmentDuration), Offset: position % segmentDuration, Distance: pictureInterval,
				EndFraction: float64(position%segmentDuration+pictureInterval) / float64(segmentDuration),
			})
		}
	})
}

func TestBrowser(t *testing.T) {
	changeDelay := func(before, after time.Duration) func(*record.Record) {
		return showPicture(func(now time.Duration) time.Duration {
			if now < 20*time.Second {
				return before
			}
			return after
		})
	}
	addNotice := func(eventType record.EventType) func(*record.Record) {
		return editSession(func(session *record.Session) {
			session.Events = slices.Insert(session.Events, 10, record.Event{Time: 20 * time.Second, Type: eventType})
		})
	}
	seekBack := func(distance time.Duration) func(*record.Record) {
		return editSession(func(session *record.Session) {
			seek := record.Event{Time: 20*time.Second - 1, Type: record.EventPageSeek, Sequence: 9, Offset: time.Second, Distance: distance}
			session.Events = slices.Insert(session.Events, 10, seek)
		})
	}
	seekIntoEntry := func(delay time.Duration, editEntry func(*record.Record)) func(*record.Record) {
		return applyAll(changeDelay(time.Second, delay+time.Second), seekBack(10500*time.Millisecond), killPublisher, editEntry)
	}
	addRenditionGap := func(run *record.Record) {
		run.Uploads[4].Renditions = append(run.Uploads[4].Renditions, record.Rendition{Bitrate: 2 * bitrate})
	}
	addTrackGap := func(run *record.Record) { run.Uploads[4].Tracks = []record.Track{{Language: "en"}} }
	seekIntoGap := func(delay time.Duration) func(*record.Record) { return seekIntoEntry(delay, addTrackGap) }
	seekIntoUnsentGap := func(delay time.Duration) func(*record.Record) {
		return applyAll(seekIntoGap(delay), addNotice(record.EventJump), func(run *record.Record) {
			run.Uploads, run.Readbacks = slices.Delete(run.Uploads, 4, 5), slices.Delete(run.Readbacks, 4, 5)
			run.Sessions[0].Events[4].Type, run.Sessions[0].Events[4].LastSequence = record.EventSkip, 4
		})
	}
	// The picture waits at the end of segment 4 while the page reports 5 to 8 as skipped.
	waitThroughSkips := func(areGaps bool) func(*record.Record) {
		return applyAll(changeDelay(time.Second, time.Second), killPublisher, func(run *record.Record) {
			session := run.Sessions[0]
			for sequence := uint64(5); sequence <= 8; sequence++ {
				session.Events[sequence].Type, session.Events[sequence].LastSequence = record.EventSkip, sequence
				session.Parts = slices.DeleteFunc(session.Parts, func(sample record.Event) bool { return sample.Sequence == sequence })
				if areGaps {
					run.Uploads[sequence].Renditions = []record.Rendition{{Bitrate: bitrate}}
				}
			}
		})
	}
	loseTracks := editSession(func(session *record.Session) {
		for index := range session.Parts[:60] {
			session.Parts[index].Detail = record.TracksMissing
		}
	})
	play := changeDelay(time.Second, time.Second)
	freezePicture := editSession(func(session *record.Session) { session.End, session.Parts = 24*time.Second, session.Parts[:170] })
	runRecordCases(t, []recordCase{
		{"correct run", play, nil},
		{"other bytes", applyAll(play, corruptSegment), []string{check.Integrity}},
		{"unmarked skip", applyAll(play, deleteSegment), []string{check.Order}},
		{"slow failover", applyAll(play, failOverSlowly), []string{check.Failover, check.Progress}},
		{"picture 6.7 s behind", changeDelay(4700*time.Millisecond, 4700*time.Millisecond), []string{check.LiveLag}},
		{"frozen picture", applyAll(play, freezePicture), []string{check.LiveLag, check.SilentStall}},
		{"frozen picture with a condition", applyAll(play, freezePicture, addNotice(record.EventLate)), []string{check.LiveLag}},
		{"jump without a notice", changeDelay(3*time.Second, time.Second), []string{check.Picture}},
		{"jump with a notice", applyAll(changeDelay(3*time.Second, time.Second), addNotice(record.EventJump)), nil},
		{"seek", applyAll(changeDelay(time.Second, 11*time.Second), seekBack(10*time.Second)), nil},
		{"seek to another position", applyAll(changeDelay(time.Second, 11*time.Second), seekBack(8*time.Second)), []string{check.Seek}},
		{"seek into a gap", applyAll(seekIntoGap(9*time.Second), addNotice(record.EventJump)), nil},
		{"seek past a gap in one rendition", applyAll(seekIntoEntry(9*time.Second, addRenditionGap), addNotice(record.EventJump)), []string{check.Seek}},
		{"seek into a gap without a notice", seekIntoGap(9 * time.Second), []string{check.Seek}},
		{"seek beyond a gap", applyAll(seekIntoGap(7*time.Second), addNotice(record.EventJump)), []string{check.Seek}},
		{"seek into a gap that no publisher has sent", seekIntoUnsentGap(9 * time.Second), nil},
		{"seek beyond a gap that no publisher has sent", seekIntoUnsentGap(7 * time.Second), []string{check.Seek}},
		{"frozen picture during gaps", waitThroughSkips(true), nil},
		{"frozen picture during skipped media", waitThroughSkips(false), []string{check.Continuity, check.LiveLag}},
		{"picture without its tracks", applyAll(play, loseTracks), []string{check.Tracks}},
		{"repeated picture", changeDelay(time.Second, 3*time.Second), []string{check.Picture}},
	})
}

func TestCasesAreCountedForEachHost(t *testing.T) {
	run := newCorrectRecord()
	run.Sessions[0].Host = record.HostGateway
	result := check.CheckRecord(run)
	if count := result.HostCaseCounts["gateway"][check.Integrity]; count != segmentCount {
		t.Errorf("the gateway has %d cases of integrity, expected %d", count, segmentCount)
	}
	missing := result.ListMissingHostCases(false)
	for name, expected := range map[string]bool{"order of gateway": false, "failover of gateway": true, "order of udp": true, "picture of browser_auto": false} {
		if slices.Contains(missing, name) != expected {
			t.Errorf("the missing cases are %q, expected the presence of %q to be %t", missing, name, expected)
		}
	}
}

func TestGatewayOmitsOnlyTheAudioThatPrecedesItsFirstSegment(t *testing.T) {
	const frame = 64 * time.Millisecond
	deliverSuffix := func(host record.Host, index, length int) func(*record.Record) {
		return applyAll(multiplexAudio, func(run *record.Record) {
			run.Uploads[index].Tracks[1].Files = []record.TrackFile{
				{Length: 100, StartOffset: -80 * time.Millisecond, Duration: frame},
				{Length: 200, StartOffset: -16 * time.Millisecond, Duration: frame},
				{Length: 4000, StartOffset: 48 * time.Millisecond, Duration: 30 * frame},
			}
			key := record.FormatSuffixKey("es", length)
			run.Sessions[0].Host, run.Sessions[0].Events[index].AudioDigest, run.SampleDigests[key] = host, "suffix", "suffix"
		})
	}
	runRecordCases(t, []recordCase{
		{"without the preceding file", deliverSuffix(record.HostGateway, 0, 4200), nil},
		{"without a file of its own", deliverSuffix(record.HostGateway, 0, 4000), []string{check.Audio}},
		{"after a played segment", deliverSuffix(record.HostGateway, 3, 4200), []string{check.Audio}},
		{"without a gateway", deliverSuffix("", 0, 4200), []string{check.Audio}},
	})
}
