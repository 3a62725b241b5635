package ingest

import (
	"errors"
	"slices"
	"time"
)

// No field of an fMP4 segment names its initialization section. So if two indistinguishable encoders send different
// sections, the session uses neither, until one of them has stopped and the other has sent its section again.

var errContestedInit = errors.New("two encoders with equal paths send different initialization sections, so the segment cannot be decoded: give each its own directory @ID")

// recordConflict takes a playlist with arrivalTime that may be from the process of s or from another.
func (c *channel) recordConflict(s *encoderSession, arrivalTime time.Time) {
	hasRival := slices.ContainsFunc(c.headers.InitSections, func(section *initSection) bool {
		own := s.catalog.initSections[section.Path]
		return own != nil && section.fileKey == own.fileKey && section.Sender == own.Sender && !section.isRepeatOf(own) && section.Time.After(s.originTime)
	})
	if hasRival || !s.initConflictTime.IsZero() && len(s.catalog.initSections) == 0 {
		s.initConflictTime, c.hasUnsavedState = arrivalTime, true
		clear(s.catalog.initSections)
		// The state file must not give them to the next process.
		c.headers.InitSections = slices.DeleteFunc(c.headers.InitSections, func(section *initSection) bool {
			return section.ID == s.id && s.hasSender(upload{sender: section.Sender}) && s.catalog.listsInitSection(section.Path)
		})
	}
}

func (c *catalog) listsInitSection(path string) bool {
	for _, listed := range c.listings {
		if listed.initPath == path {
			return true
		}
	}
	return false
}

// isContested reports whether both encoders can have been running at the upload of section.
func (s *encoderSession) isContested(section *initSection) bool {
	return !s.initConflictTime.IsZero() && section.Time.Sub(s.initConflictTime) <= s.getTimeout()
}

// dropContestedSegments keeps the pending segments that either encoder can have sent as unplaced files.
func (c *channel) dropContestedSegments(s *encoderSession) {
	s.catalog.pending = slices.DeleteFunc(s.catalog.pending, func(file upload) bool {
		listed := s.catalog.listings[file.path]
		isContested := !file.arrivalTime.After(s.initConflictTime) && listed.initPath != ""
		if isContested {
			// The digest makes the other encoder's copy a conflict too.
			listed.digest = file.digest
			s.catalog.listings[file.path] = listed
			c.reporter.reportError(c.name, &unplacedError{file, errContestedInit})
		}
		return isContested
	})
}
