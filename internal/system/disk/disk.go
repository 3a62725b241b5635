// Package disk holds the file operations that the origin and the publisher's spool need to survive a power loss.
package disk

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"
)

// Only the owner may read stored segments.
const (
	FileMode      = 0o600
	directoryMode = 0o700
)

const (
	lockName      = "lock"
	temporaryName = "tmp"
	probeName     = ".spillway-probe"
)

// pendingNamePattern matches the name that renameio gives a PendingFile: a dot, the final name and a random 63-bit number.
var pendingNamePattern = regexp.MustCompile(`^\..+[0-9]{12}$`)

// Directory is a data directory that one process at a time owns.
type Directory struct {
	path string
	lock *os.File
	// replacements is the result of findReplacements.
	replacements map[string]string
}

// OpenDirectory creates path if necessary, locks it, and removes the temporary files of an earlier process.
func OpenDirectory(path string) (*Directory, error) {
	path = filepath.Clean(path)
	if err := CreateDirectory(path); err != nil {
		return nil, err
	}
	directory := &Directory{path: path, replacements: findReplacements(path, checkMetadata)}
	lock, err := os.OpenFile(directory.GetPath(lockName), os.O_CREATE|os.O_RDWR, FileMode)
	if err != nil {
		return nil, err
	}
	directory.lock = lock
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		lock.Close()
		return nil, fmt.Errorf("directory %s is in use by another process: %w", path, err)
	}
	if err := directory.removePendingFiles(); err != nil {
		lock.Close()
		return nil, err
	}
	return directory, nil
}

// removePendingFiles leaves all other files, because the directory may have had a "tmp" of its own.
func (d *Directory) removePendingFiles() error {
	if err := os.MkdirAll(d.GetPath(temporaryName), directoryMode); err != nil {
		return err
	}
	files, err := os.ReadDir(d.GetPath(temporaryName))
	for _, file := range files {
		if file.Type().IsRegular() && pendingNamePattern.MatchString(file.Name()) {
			if removalErr := os.Remove(d.GetPath(temporaryName, file.Name())); !IsDamaged(removalErr) {
				err = errors.Join(err, removalErr)
			}
		}
	}
	return err
}

// Close releases the lock. Closing the file alone would not, while a child between fork and exec shares it.
func (d *Directory) Close() error {
	return errors.Join(unix.Flock(int(d.lock.Fd()), unix.LOCK_UN), d.lock.Close())
}

// GetPath returns the path of a file in the directory.
func (d *Directory) GetPath(elements ...string) string {
	if len(elements) > 0 && d.replacements[elements[0]] != "" {
		return d.GetPath(append([]string{d.replacements[elements[0]]}, elements[1:]...)...)
	}
	return filepath.Join(d.path, filepath.Join(elements...))
}

// GetFreeSpace returns the bytes that an unprivileged process can still write to the file system.
func (d *Directory) GetFreeSpace() (int64, error) {
	var statistics unix.Statfs_t
	if err := unix.Fstatfs(int(d.lock.Fd()), &statistics); err != nil {
		return 0, fmt.Errorf("get free space of %s: %w", d.path, err)
	}
	return int64(statistics.Bavail * uint64(statistics.Bsize)), nil
}

// CheckWritable returns an error unless the locked directory is still at its path, and a file can be created in its subdirectory.
func (d *Directory) CheckWritable(subdirectory string) error {
	locked, lockedErr := d.lock.Stat()
	current, currentErr := os.Stat(d.GetPath(lockName))
	if errors.Join(lockedErr, currentErr) != nil || !os.SameFile(locked, current) {
		return fmt.Errorf("directory %s was moved, deleted or replaced: %w", d.path, os.ErrNotExist)
	}
	temporaryPath, path := d.GetPath(temporaryName, probeName), d.GetPath(subdirectory, probeName)
	if err := os.WriteFile(temporaryPath, []byte{0}, FileMode); err != nil {
		return err
	}
	if err := os.Rename(temporaryPath, path); err != nil {
		return err
	}
	return os.Remove(path)
}

// PendingFile is invisible until Commit. The caller always calls Cleanup.
type PendingFile struct {
	*renameio.PendingFile
	path string
}

// CreateFile starts a file that will replace path, which is inside the directory.
func (d *Directory) CreateFile(path string) (*PendingFile, error) {
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(d.GetPath(temporaryName)), renameio.WithPermissions(FileMode))
	if err != nil {
		return nil, err
	}
	return &PendingFile{file, path}, nil
}

// Commit syncs the file, renames it, and syncs its directory.
func (f *PendingFile) Commit() error {
	if err := f.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(f.path))
}

// WriteFile atomically and durably replaces path with the concatenation of parts.
func (d *Directory) WriteFile(path string, parts ...[]byte) error {
	file, err := d.CreateFile(path)
	if err != nil {
		return err
	}
	defer file.Cleanup() //nolint:errcheck // OpenDirectory removes a file that remains.
	for _, part := range parts {
		if _, err := file.Write(part); err != nil {
			return err
		}
	}
	return file.Commit()
}

// CreateDirectory durably creates path and its missing parents.
func CreateDirectory(path string) error { return createDirectory(path, SyncDirectory) }

func createDirectory(path string, syncDirectory func(string) error) error {
	parent := filepath.Dir(path)
	if _, err := os.Stat(path); errors.Is(err, os.ErrNotExist) && parent != path {
		if err := createDirectory(parent, syncDirectory); err != nil {
			return err
		}
		// Another goroutine may create a common parent at the same time.
		if err := os.Mkdir(path, directoryMode); err != nil && !errors.Is(err, os.ErrExist) {
			return err
		}
	} else if err != nil {
		return err
	}
	// An earlier attempt may have stopped between its mkdir of path, or a rename into path, and the sync.
	// It cannot have changed a directory that this process may not write.
	for _, directory := range []string{path, parent} {
		if unix.Access(directory, unix.R_OK|unix.W_OK) == nil {
			if err := syncDirectory(directory); err != nil {
				return err
			}
		}
	}
	return nil
}

// SyncDirectory makes the names in the directory at path durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
