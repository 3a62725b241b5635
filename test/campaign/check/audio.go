package check

import (
	"slices"

	"github.com/bolero-sports/spillway/test/campaign/record"
)

// checkAudio requires that each segment comes with the uploaded audio of the selected language, unless an upload had none of its files there.
func (c *checker) checkAudio(session *record.Session) {
	if session.Audio == "" {
		return
	}
	segments := listEvents(session, record.EventSegment)
	for index, event := range segments {
		var sentDigests []string
		var hasGap bool
		for _, track := range c.timeline.sentTracks[entryKey{session.Channel, event.Sequence}] {
			if track.Language == session.Audio && track.Length > 0 {
				sentDigests = append(sentDigests, track.Digest)
			}
			if track.Language == session.Audio && !track.IsEmbedded && (track.Length == 0 || track.IsDeferred) {
				hasGap = true
			}
		}
		switch {
		case hasGap && event.AudioDigest == "", !hasGap && len(sentDigests) == 0:
			// A viewer whose language the entry lacks gets the default track.
		case session.MultiplexesAudio:
			c.compareSamples(Audio, session, event, c.getUntrimmedDigest(session, segments, index), sentDigests)
		default:
			c.CaseCounts[Audio]++
			if !slices.Contains(sentDigests, event.AudioDigest) {
				c.addViolation(Audio, event.Time, "%s: audio %q of segment %d has digest %q, expected one of %v",
					describeSession(session), session.Audio, event.Sequence, event.AudioDigest, sentDigests)
			}
		}
	}
}

// getUntrimmedDigest returns the AudioDigest of segments[index]. After a join or a skip, a gateway omits the files that lie
// mostly before the entry. If the samples are exactly those of the other files, it returns the digest of all.
func (c *checker) getUntrimmedDigest(session *record.Session, segments []record.Event, index int) string {
	event := segments[index]
	isGateway := session.Host == record.HostGateway || session.Host == record.HostMobile
	if !isGateway || event.AudioDigest == "" || index > 0 && segments[index-1].Sequence+1 == event.Sequence {
		return event.AudioDigest
	}
	for _, track := range c.timeline.sentTracks[entryKey{session.Channel, event.Sequence}] {
		length := 0
		for _, file := range track.Files {
			if file.StartOffset+file.Duration/2 >= 0 {
				length += file.Length
			}
		}
		if track.Language == session.Audio && c.run.SampleDigests[record.FormatSuffixKey(track.Digest, length)] == event.AudioDigest {
			return c.run.SampleDigests[track.Digest]
		}
	}
	return event.AudioDigest
}

// compareSamples requires that sampleDigest is that of a segment in sentDigests. It has no case if no client read the saved one in that form.
func (c *checker) compareSamples(name string, session *record.Session, event record.Event, sampleDigest string, sentDigests []string) {
	// An upload that was replaced is never read back.
	if index := slices.IndexFunc(sentDigests, func(digest string) bool {
		return c.timeline.isAcknowledged(entryKey{session.Channel, event.Sequence}, digest)
	}); index >= 0 {
		sentDigests = sentDigests[index : index+1]
	}
	var expected []string
	for _, digest := range sentDigests {
		if c.run.SampleDigests[digest] == "" {
			return
		}
		expected = append(expected, c.run.SampleDigests[digest])
	}
	c.CaseCounts[name]++
	if !slices.Contains(expected, sampleDigest) {
		c.addViolation(name, event.Time, "%s: the samples of segment %d have digest %q, expected one of %v", describeSession(session), event.Sequence, sampleDigest, expected)
	}
}

// checkSubtitles requires that each segment has the subtitles of one of its uploads.
func (c *checker) checkSubtitles(session *record.Session) {
	for _, event := range listEvents(session, record.EventSegment) {
		var sentDigests []string
		for _, track := range c.timeline.sentTracks[entryKey{session.Channel, event.Sequence}] {
			if session.Subtitles == "" || track.Language != session.Subtitles {
				continue
			}
			if track.Length == 0 {
				track.Digest = ""
			}
			sentDigests = append(sentDigests, track.Digest)
		}
		if (len(sentDigests) > 0 || event.SubtitleDigest != "") && !slices.Contains(sentDigests, event.SubtitleDigest) {
			c.addViolation(Integrity, event.Time, "%s: the subtitles of segment %d have digest %q, expected one of %q",
				describeSession(session), event.Sequence, event.SubtitleDigest, sentDigests)
		}
	}
}
