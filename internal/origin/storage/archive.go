package storage

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/bolero-sports/spillway/internal/system/disk"
)

// archivesName holds one data directory per foreign log that the replica has found. Only an operator deletes them.
const archivesName = "foreign"

// Archive preserves the log and the segment files as a data directory of their own, and returns its path.
// It uses hard links, and so needs no space for the segments. A repeated call completes an interrupted one.
func (s *Storage) Archive(name string) (path string, err error) {
	path = s.GetPath(archivesName, name)
	segmentsPath := filepath.Join(path, segmentsName)
	if err := disk.CreateDirectory(segmentsPath); err != nil {
		return "", err
	}
	digests, err := s.Segments.listDigests()
	if err != nil {
		return "", err
	}
	for _, digest := range digests {
		if err := os.Link(s.Segments.getPath(digest), filepath.Join(segmentsPath, digest.String())); err != nil && !errors.Is(err, os.ErrExist) && !disk.IsDamaged(err) {
			return "", err
		}
	}
	log, err := os.ReadFile(s.GetPath(logName))
	if err != nil {
		return "", err
	}
	return path, errors.Join(disk.SyncDirectory(segmentsPath), s.WriteFile(filepath.Join(path, logName), log))
}

// CountArchives returns the number of directories that Archive has made and nobody has deleted.
func (s *Storage) CountArchives() int {
	// The directory does not exist before the first archive.
	archives, _ := os.ReadDir(s.GetPath(archivesName))
	return len(archives)
}
