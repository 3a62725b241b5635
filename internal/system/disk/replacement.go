package disk

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// replacementSuffix follows a name whose metadata is corrupt. The file system can neither replace nor remove that one until it is repaired.
const replacementSuffix = ".spillway-replacement"

// findReplacements maps each corrupt name in the directory path to its successor, which also stays in use after a repair.
func findReplacements(path string, checkPath func(string) error) map[string]string {
	replacements := make(map[string]string)
	files, _ := os.ReadDir(path) // The first use of the directory reports an error.
	for _, file := range files {
		if name, isReplacement := strings.CutSuffix(file.Name(), replacementSuffix); isReplacement {
			replacements[name] = file.Name()
		}
		// An I/O error may pass, and a replacement would then hide intact files.
		if err := checkPath(filepath.Join(path, file.Name())); IsDamaged(err) && !errors.Is(err, os.ErrNotExist) && !errors.Is(err, syscall.EIO) {
			replacements[file.Name()] = file.Name() + replacementSuffix
		}
	}
	return replacements
}

func checkMetadata(path string) error {
	info, err := os.Lstat(path)
	if err == nil && info.IsDir() {
		_, err = os.ReadDir(path)
	}
	return err
}
