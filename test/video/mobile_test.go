package video_test

import (
	"bufio"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/bench/video"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/testutil"

	_ "github.com/bolero-sports/spillway/client/mobile" // It makes `go test` notice changes.
)

// buildBinding does in a module outside the checkout what `gomobile bind` does for Android, but
// for this machine's JVM. The directory $1 then holds libgojni.so, the classes, and the sources for Objective-C.
const buildBinding = `
	cd "$1"
	go mod init application
	go work init . "$2"
	go get -tool golang.org/x/mobile/cmd/gobind@v0.0.0-20261202152028-1141fba19917
	go tool gobind -lang=go,java,objc -outdir=. github.com/bolero-sports/spillway/client/mobile
	mkdir library && cd src/gobind
	# The names end in _android, which would exclude these files from a build for Linux.
	for name in *_android.*; do cp "$name" "../../library/${name/_android./_jni.}"; done
	cp *_android.h seq.go seq.h go_*main.go mobile.h universe.h ../../library
	cd ../../library
	sed -i '/LDFLAGS: -llog/d' *.go
	java_home=$(dirname "$(dirname "$(readlink -f "$(command -v javac)")")")
	fixtures=$2/test/video/testdata/jvm
	CGO_CFLAGS="-O2 -D__GOBIND_ANDROID__ -I$java_home/include -I$java_home/include/linux -I$fixtures/include -Wno-incompatible-pointer-types" \
		go build -buildmode=c-shared -o ../libgojni.so .
	javac -d ../classes $(find ../java "$fixtures" -name '*.java')`

func buildJVMApplication(t *testing.T) (directory string) {
	testutil.SkipWithoutPrograms(t, "javac", "gcc")
	directory = t.TempDir()
	runProgram(t, "bash", "-euc", buildBinding, "bash", directory, testutil.RequireValue(filepath.Abs(repositoryRoot)))
	testutil.RequireSuccess(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if extension := filepath.Ext(path); extension == ".java" || extension == ".h" {
			if strings.Contains(string(testutil.RequireValue(os.ReadFile(path))), "// skipped") {
				t.Errorf("gobind has skipped a part of the API in %s", filepath.Base(path))
			}
		}
		return err
	}))
	return directory
}

func TestBindingPlaysFromJVM(t *testing.T) {
	reserveCores(t)
	requireLibrary(t)
	directory := buildJVMApplication(t)
	d := startDeployment(t, media.ContainerMPEGTS, 2, units.Gbps, 100)
	application := exec.CommandContext(t.Context(), "java", "-Djava.library.path="+directory, "-cp", directory+"/classes", "Play", video.Channel, d.getSteeringHost())
	application.Stderr = t.Output()
	commands, lines := testutil.RequireValue(application.StdinPipe()), bufio.NewScanner(testutil.RequireValue(application.StdoutPipe()))
	testutil.RequireSuccess(t, application.Start())
	lines.Scan()
	url := lines.Text()
	var edge atomic.Value
	var tokenCount, segmentCount atomic.Int32
	go func() {
		for lines.Scan() {
			switch fields := strings.Fields(lines.Text()); fields[0] {
			case "token":
				tokenCount.Add(1)
				fmt.Fprintln(commands, d.mintToken(auth.AudienceUDP, video.Channel, time.Now().Add(8*time.Second)))
			case "edge":
				edge.Store(fields[2])
			case "segment":
				segmentCount.Add(1)
			}
		}
	}()

	reader := d.openPlaylistReader(url)
	reader.readSegments(4)
	fmt.Fprintln(commands, "network")
	d.startFault(scenario.ActionPause, d.findEdge(edge.Load().(string)))
	reader.readSegments(4)

	isListening := func() bool {
		_, _, err := d.fetchURL(reader.playlistURL)
		return err == nil
	}
	fmt.Fprintln(commands, "background")
	testutil.WaitUntil(t, "the gateway is closed in the background", func() bool { return !isListening() })
	fmt.Fprintln(commands, "foreground")
	testutil.WaitUntil(t, "the gateway is open again", isListening)
	reader.readSegments(2)
	if tokenCount.Load() < 2 || segmentCount.Load() < 9 {
		t.Errorf("the application gave %d tokens and heard of %d segments, expected at least 2 and 9", tokenCount.Load(), segmentCount.Load())
	}
	testutil.RequireSuccess(t, commands.Close())
	testutil.RequireSuccess(t, application.Wait())
}
