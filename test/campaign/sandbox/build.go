package sandbox

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// clockOffsetVariable names the file from which a process reads the offset of its wall clock, in seconds.
const clockOffsetVariable = "CLOCK_OFFSET_FILE"

// clockOffsetSource is appended to package time.
const clockOffsetSource = `
var WallOffsetSeconds atomic.Int64

func init() {
	path, isSet := syscall.Getenv("` + clockOffsetVariable + `")
	if !isSet {
		return
	}
	loadOffset := func() {
		text, _ := readFile(path)
		if seconds, err := atoi(text); err == nil && len(text) > 0 {
			WallOffsetSeconds.Store(int64(seconds))
		}
	}
	loadOffset()
	go func() {
		for {
			Sleep(200 * Millisecond)
			loadOffset()
		}
	}()
}
`

// Build compiles the spillway command of the module in moduleDirectory into the file executable.
//
// Linux has one wall clock, and a Go program does not read it through libc. With withOverlay,
// a build overlay therefore adds an offset to time.Now and to the kernel's receive timestamps.
// That recompiles most of the standard library once. The overlay also scales a shield's directBytes to the
// campaign's small segments and regions, in which no edge would otherwise forward a segment to another.
func Build(moduleDirectory, executable string, withOverlay bool) error {
	arguments := []string{"build", "-C", moduleDirectory, "-o", executable}
	if withOverlay {
		overlayPath, err := writeOverlay(moduleDirectory, filepath.Dir(executable))
		if err != nil {
			return err
		}
		arguments = append(arguments, "-overlay", overlayPath)
	}
	return runProgram("go", append(arguments, "./cmd/spillway")...)
}

func writeOverlay(moduleDirectory, outputDirectory string) (string, error) {
	goRoot, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		return "", err
	}
	timeDirectory := filepath.Join(strings.TrimSpace(string(goRoot)), "src/time")
	patches := []struct{ path, anchor, addition string }{
		{timeDirectory + "/time.go", "func Now() Time {\n\tsec, nsec, mono := runtimeNow()", "\n\tsec += WallOffsetSeconds.Load()"},
		{moduleDirectory + "/internal/transport/udp/receiver.go", "(&data[0])).Unix())", ".Add(time.Duration(time.WallOffsetSeconds.Load()) * time.Second)"},
		{moduleDirectory + "/internal/distribution/relay/referral.go", "directBytes = ", "64 << 10 // "},
	}
	sources := map[string]string{timeDirectory + "/offset.go": `package time; import ("sync/atomic"; "syscall")` + clockOffsetSource}
	for _, patch := range patches {
		source, err := os.ReadFile(patch.path)
		if err != nil {
			return "", err
		}
		if count := strings.Count(string(source), patch.anchor); count != 1 {
			return "", fmt.Errorf("%s has %d occurrences of %q, expected 1", patch.path, count, patch.anchor)
		}
		sources[patch.path] = strings.Replace(string(source), patch.anchor, patch.anchor+patch.addition, 1)
	}
	replacements := map[string]string{}
	for path, source := range sources {
		replacements[path] = filepath.Join(outputDirectory, filepath.Base(path)+".overlay")
		if err := os.WriteFile(replacements[path], []byte(source), 0o600); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	overlayPath := filepath.Join(outputDirectory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, overlay, 0o600)
}
