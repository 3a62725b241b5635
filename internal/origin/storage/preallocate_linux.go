package storage

import (
	"os"

	"golang.org/x/sys/unix"
)

// preallocateFile allocates the blocks of the first length bytes of a file, without changing its size.
func preallocateFile(path string, length int64) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, length)
}
