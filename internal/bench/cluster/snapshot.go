package cluster

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/bolero-sports/spillway/internal/bench/scenario"
)

const (
	// modificationTimeTolerance covers coarse file timestamps.
	modificationTimeTolerance = time.Second
	// stopTimeout bounds the wait for SIGSTOP, which a thread in fsync takes only afterwards.
	stopTimeout      = 5 * time.Second
	stopPollInterval = 200 * time.Microsecond
)

// Snapshot holds copies of data directories, each as a crash at one instant would have left it.
type Snapshot struct {
	directory string
}

// TakeSnapshot copies the data directory of each local node that fault may later select.
func (c *Cluster) TakeSnapshot(fault *scenario.Fault) (*Snapshot, error) {
	directory, err := os.MkdirTemp(filepath.Join(c.options.Directory, "data"), "snapshot-")
	if err != nil {
		return nil, err
	}
	snapshot := &Snapshot{directory: directory}
	// One node at a time, so that the origin keeps its quorum.
	for _, m := range c.selectMembers(c.scenario.ListNodes(fault.Role, fault.Region)) {
		if m.Role == scenario.RoleOrigin || m.Role == scenario.RolePublisher {
			if err := snapshot.copyDataDirectory(m); err != nil {
				return nil, err
			}
		}
	}
	return snapshot, nil
}

// copyDataDirectory copies while the process runs, then pauses it only to copy what has changed since.
func (s *Snapshot) copyDataDirectory(m *member) error {
	source, destination := m.cluster.getDataDirectory(m.index), filepath.Join(s.directory, m.Name)
	staging, unchangedBefore := destination+".staging", time.Now().Add(-modificationTimeTolerance)
	defer os.RemoveAll(staging)
	if err := walkTree(source, staging, func(path string, _ fs.FileInfo) error {
		return copyFile(filepath.Join(source, path), filepath.Join(staging, path))
	}); err != nil {
		return err
	}
	if err := m.copyChanges(source, staging, destination, unchangedBefore); err != nil {
		return err
	}
	// A real old disk has no unwritten pages, and HasSyncedCopy would not count a file that has.
	return walkTree(destination, destination, func(path string, _ fs.FileInfo) error {
		file, err := os.Open(filepath.Join(destination, path))
		if err != nil {
			return err
		}
		return errors.Join(file.Sync(), file.Close())
	})
}

// copyChanges pauses the process, and fills destination from staging with the files that have not changed, and from source with the others.
func (m *member) copyChanges(source, staging, destination string, unchangedBefore time.Time) error {
	m.pauseProcess()
	defer m.resumeProcess()
	waitUntilStopped(m.cluster.GetProcessID(m.index))
	return walkTree(source, destination, func(path string, info fs.FileInfo) error {
		if info.ModTime().Before(unchangedBefore) && os.Rename(filepath.Join(staging, path), filepath.Join(destination, path)) == nil {
			return nil
		}
		return copyFile(filepath.Join(source, path), filepath.Join(destination, path))
	})
}

func (s *Snapshot) restoreDirectory(m *member) error {
	err := os.Rename(filepath.Join(s.directory, m.Name), m.cluster.getDataDirectory(m.index))
	if errors.Is(err, fs.ErrNotExist) {
		return nil // The node had no data directory.
	}
	return err
}

func waitUntilStopped(processID int) {
	for deadline := time.Now().Add(stopTimeout); time.Now().Before(deadline); time.Sleep(stopPollInterval) {
		// A process that has exited has no threads.
		threads, _ := procfs.AllThreads(processID)
		if !slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
			stat, err := thread.Stat()
			return err == nil && stat.State != "T"
		}) {
			return
		}
	}
}

// walkTree creates the directories of source under destination, and calls visitFile with the
// relative path of each file. It skips what is deleted meanwhile.
func walkTree(source, destination string, visitFile func(path string, info fs.FileInfo) error) error {
	visit := func(path string, entry fs.DirEntry) error {
		if entry.IsDir() {
			return os.MkdirAll(filepath.Join(destination, path), 0o755)
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		return visitFile(path, info)
	}
	return fs.WalkDir(os.DirFS(source), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil {
			err = visit(path, entry)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

func copyFile(sourcePath, destinationPath string) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	destination, err := os.Create(destinationPath)
	if err != nil {
		return err
	}
	_, err = io.Copy(destination, source)
	return errors.Join(err, destination.Close())
}
