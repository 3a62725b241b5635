package ingest

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"
)

const (
	// maxInitCount and maxInitTotalLength hold a break of 30 advertisements with their own sections in every track.
	maxInitCount       = 32 * maxTrackCount
	maxInitTotalLength = 2 * maxTrackCount * maxInitLength
)

// header identifies an upload of a multivariant playlist or an initialization section.
type header struct {
	fileKey
	Sender uint32    `json:"sender,omitempty"`
	Time   time.Time `json:"time,omitzero"`
}

type initSection struct {
	header
	Body []byte `json:"body"`
	// UseTime is that of the last segment that has needed it, or else Time.
	UseTime time.Time `json:"use_time,omitzero"`
	// isOutdated means that the process that has sent it has been replaced.
	isOutdated bool
}

type multivariant struct {
	header
	Ladder ladder `json:"ladder"`
	// IsInherited means that an earlier encoder process has sent it.
	IsInherited bool `json:"inherited,omitempty"`
}

// headerStore holds a channel's headers in order of arrival. They can precede the media playlists that show their session, which then copies them.
type headerStore struct {
	Multivariants []multivariant `json:"multivariants,omitempty"`
	InitSections  []*initSection `json:"init_sections,omitempty"`
}

// mentionsTracks reports whether one multivariant playlist with id names all of tracks.
func (h *headerStore) mentionsTracks(id string, tracks ...string) bool {
	return slices.ContainsFunc(h.Multivariants, func(declared multivariant) bool {
		return declared.ID == id && !slices.ContainsFunc(tracks, func(track string) bool { return !declared.Ladder.mentionsTrack(track) })
	})
}

func (c *channel) addMultivariant(file upload) error {
	declared, omissions := parseLadder(c.name, file)
	if c.reporter.reportOmissions(c.name, omissions); declared.isEmpty() {
		return nil
	}
	var previous ladder
	stored := slices.DeleteFunc(c.headers.Multivariants, func(earlier multivariant) bool {
		isReplaced := earlier.fileKey == file.getKey() && earlier.Sender == file.sender
		if isReplaced {
			previous = earlier.Ladder
		}
		return isReplaced
	})
	added := multivariant{header: header{file.getKey(), file.sender, file.arrivalTime}, Ladder: declared}
	stored = append(stored, added)
	c.headers.Multivariants = stored[max(0, len(stored)-2*maxSessionCount):]
	if !declared.hasSameDeclarations(previous) {
		c.hasUnsavedState = true
		c.regroupSessions("", func(s *encoderSession) bool {
			isUnlisted := func(track string) bool { return !declared.mentionsTrack(track) }
			return s.id == "" && file.id == "" && !s.hasMultivariant() && (len(c.sessions) > 1 || slices.ContainsFunc(slices.Collect(maps.Keys(s.tracks)), isUnlisted))
		}, 1)
	}
	for _, s := range c.sessions {
		c.assignMultivariants(s)
	}
	if !c.hasUnsavedState {
		return nil
	}
	return c.saveState()
}

// assignMultivariants gives s the newest multivariant playlists that list its main track. One from another sender counts only if s has none.
func (c *channel) assignMultivariants(s *encoderSession) {
	track := s.getMainTrack()
	for _, declared := range c.headers.Multivariants {
		own, hasOwn := s.catalog.multivariants[declared.Path]
		isOwnSender := func(sent multivariant) bool { return s.hasSender(upload{sender: sent.Sender}) }
		if declared.ID != s.id || !declared.Ladder.mentionsTrack(track) || hasOwn && cmp.Or(preferTrue(isOwnSender(declared), isOwnSender(own)), own.Time.Compare(declared.Time)) > 0 {
			continue
		}
		if hasOwn && s.omitsRunningTracks(declared.Ladder, own.Ladder) {
			continue
		}
		declared.IsInherited = declared.IsInherited || slices.ContainsFunc(c.sessions[:slices.Index(c.sessions, s)], func(earlier *encoderSession) bool {
			return earlier.id == s.id && earlier.catalog.multivariants[declared.Path].Time.Equal(declared.Time) && declared.Time.Before(earlier.updateTime.Add(maxUploadSkew))
		})
		// One that precedes this process, or for which segments have been waiting, is from an encoder whose tracks have all begun.
		isComplete := declared.Time.Before(c.openTime) || len(s.catalog.pending) > 0 && declared.Time.Sub(s.catalog.pending[0].arrivalTime) > c.options.RenditionDeadline
		declared.Ladder.mayGrow = own.Ladder.mayGrow || !declared.Ladder.hasSameTracks(own.Ladder) && !isComplete
		s.catalog.addMultivariant(declared)
	}
}

// omitsRunningTracks reports whether declared is own without tracks that s still receives.
// A packager declares only those that have begun, so own has then overtaken declared.
func (s *encoderSession) omitsRunningTracks(declared, own ladder) (isOmitted bool) {
	for track, position := range s.tracks {
		if declared.hasTrack(track) && !own.hasTrack(track) {
			return false
		}
		isRunning := !position.IsEnded && s.updateTime.Sub(position.Time) <= s.getTimeout()
		isOmitted = isOmitted || isRunning && own.hasTrack(track) && !declared.mentionsTrack(track)
	}
	return isOmitted && own.mayGrow && declared.countTracks() < own.countTracks()
}

func (c *channel) addInitSection(file upload) error {
	if len(file.body) > maxInitLength {
		return fmt.Errorf("initialization section length must be at most %d bytes, got %d", maxInitLength, len(file.body))
	}
	added, count := &initSection{header: header{file.getKey(), file.sender, file.arrivalTime}, Body: file.body, UseTime: file.arrivalTime}, len(c.headers.InitSections)
	stored := append(slices.DeleteFunc(c.headers.InitSections, added.isRepeatOf), added)
	isRepeat := len(stored) == count
	for len(stored) > maxInitCount || measureInitSections(slices.Values(stored)) > maxInitTotalLength {
		stored = slices.Delete(stored, 0, 1)
	}
	if c.headers.InitSections = stored; isRepeat {
		return nil
	}
	return c.saveState()
}

// isRepeatOf accepts a nil other.
func (i *initSection) isRepeatOf(other *initSection) bool {
	return other != nil && i.fileKey == other.fileKey && bytes.Equal(i.Body, other.Body)
}

func measureInitSections(sections iter.Seq[*initSection]) (length int) {
	for section := range sections {
		length += len(section.Body)
	}
	return length
}

// findInitSection returns the stored section at path that is most probably from the process of s, or nil.
func (c *channel) findInitSection(s *encoderSession, path string, sender uint32) (best *initSection) {
	for _, section := range c.headers.InitSections {
		if section.fileKey == (fileKey{s.id, path}) && !s.isContested(section) && (best == nil ||
			cmp.Or(preferTrue(!c.isResent(section, s), !c.isResent(best, s)), preferTrue(section.Sender == sender || section.Time.Sub(best.Time) > reorderWindow, best.Sender == sender)) <= 0) {
			best = section
		}
	}
	return best
}

// isResent reports whether a session other than s uses section, and was running at its upload.
func (c *channel) isResent(section *initSection, s *encoderSession) bool {
	return slices.ContainsFunc(c.sessions, func(other *encoderSession) bool {
		return other != s && section.isRepeatOf(other.catalog.initSections[section.Path]) && section.Time.Before(other.updateTime.Add(maxUploadSkew))
	})
}

// assignInitSections gives s the sections that its pending segments need. It keeps one until
// a marked discontinuity, because another encoder can overwrite the file, and packagers revise its statistics.
func (c *channel) assignInitSections(s *encoderSession) {
	c.dropContestedSegments(s)
	for _, file := range s.catalog.pending {
		listed := s.catalog.listings[file.path]
		own := s.catalog.initSections[listed.initPath]
		if listed.initPath == "" || own != nil && !listed.isDiscontinuity && !s.isProvisional && !own.isOutdated {
			continue
		}
		found := c.findInitSection(s, listed.initPath, file.sender)
		if found != nil && (own == nil || !found.isRepeatOf(own) && found.Time.After(own.Time) && !c.isResent(found, s) && (listed.isDiscontinuity || listed.clock.expectedSequence == 0)) {
			s.catalog.addInitSection(*found)
		}
	}
}

// listUnusedInitSections returns the stored sections that no session has copied or replaced. The next
// process must not get the others, which it would give to an encoder that has started meanwhile.
func (c *channel) listUnusedInitSections() []*initSection {
	return slices.DeleteFunc(slices.Clone(c.headers.InitSections), func(section *initSection) bool {
		return time.Since(section.Time) > maxOutage || slices.ContainsFunc(c.sessions, func(s *encoderSession) bool {
			own := s.catalog.initSections[section.Path]
			return section.isRepeatOf(own) || own != nil && s.id == section.ID && own.Time.After(section.Time)
		})
	})
}
