package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
)

// checkOutputPaths finds a path that cannot be written before a long run, not after it. It ignores empty paths.
func checkOutputPaths(paths ...string) error {
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil && info.IsDir() {
			return fmt.Errorf("the output file %s is a directory", path)
		}
		if _, err := os.Stat(filepath.Dir(path)); err != nil {
			return fmt.Errorf("the directory of the output file %s: %w", path, err)
		}
	}
	return nil
}

// writeOutputFile creates the file at path with write. It does nothing for the empty path.
func writeOutputFile(path string, write func(io.Writer) error) error {
	if path == "" {
		return nil
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}
