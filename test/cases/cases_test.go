// Package cases runs the scripts in testdata, each of which reproduces one bug on real processes. A script exits with 1
// if its bug shows, with 0 if not, and with 2 if its set-up fails; --control omits the trigger.
//
// The script of an open bug has a file NAME.symptom beside it. Its first line is a regular expression for the last line
// of the script's output. A second line, "intermittent", means that the bug depends on a race. Every other script must pass.
package cases

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

const (
	repositoryRoot = "../.."
	scriptTimeout  = 6 * time.Minute
	// maxAttemptCount allows for a fault whose timing misses its window. A bug that has shown gets no second attempt.
	maxAttemptCount = 3

	exitBugAbsent, exitBugShown = 0, 1
)

var isEnabled = flag.Bool("scripts", false, "run the scripts, which need root and the programs that .ci/run installs")

// listScripts maps the name of each bug to the absolute path of its script.
func listScripts(t *testing.T) map[string]string {
	pathsByName := map[string]string{}
	for _, path := range testutil.RequireValue(filepath.Glob("testdata/*/*")) {
		if mode := testutil.RequireValue(os.Stat(path)).Mode(); mode.IsRegular() && mode&0o100 != 0 {
			name := strings.TrimSuffix(filepath.Base(path), ".py")
			if pathsByName[name] != "" {
				t.Fatalf("two scripts have the name %s", name)
			}
			pathsByName[name] = testutil.RequireValue(filepath.Abs(path))
		}
	}
	return pathsByName
}

func runScript(t *testing.T, path string, environment []string, arguments ...string) (exitCode int, output string) {
	// A pipe would stay open in a process that the script has left behind.
	logFile := testutil.RequireValue(os.Create(filepath.Join(t.TempDir(), "output")))
	defer logFile.Close()
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, path, arguments...)
	command.Dir, command.Env, command.Stdout, command.Stderr = repositoryRoot, environment, logFile, logFile
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(syscall.SIGTERM) }, 10*time.Second
	testutil.RequireSuccess(t, command.Start())
	_ = command.Wait()                                      // The exit code says more.
	_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) // The group is usually empty.
	return command.ProcessState.ExitCode(), strings.TrimSpace(string(testutil.RequireValue(os.ReadFile(logFile.Name()))))
}

// readSymptom returns an empty symptom for the script of a fixed bug.
func readSymptom(t *testing.T, scriptPath string) (symptom string, isIntermittent bool) {
	text, err := os.ReadFile(strings.TrimSuffix(scriptPath, ".py") + ".symptom")
	if !errors.Is(err, fs.ErrNotExist) {
		testutil.RequireSuccess(t, err)
	}
	symptom, rest, _ := strings.Cut(string(text), "\n")
	return strings.TrimSpace(symptom), strings.TrimSpace(rest) == "intermittent"
}

// buildEnvironment builds the release executable, and returns the environment of a script.
func buildEnvironment(t *testing.T) []string {
	if !*isEnabled {
		t.Skip("the scripts run only with -scripts")
	}
	executablePath := filepath.Join(t.TempDir(), "spillway")
	if output, err := exec.Command("go", "build", "-C", repositoryRoot, "-tags", "release", "-o", executablePath, "./cmd/spillway").CombinedOutput(); err != nil {
		t.Fatalf("build: %v\n%s", err, output)
	}
	return append(os.Environ(), "SPILLWAY_BINARY="+executablePath, "PYTHONDONTWRITEBYTECODE=1",
		"PLAYER_MODULES="+testutil.RequireValue(filepath.Abs(repositoryRoot+"/node_modules")))
}

// reproduceBug returns the last line of the script's output as an error if the bug shows. It ends the test if the set-up keeps failing.
func reproduceBug(t *testing.T, path string, environment []string, arguments ...string) error {
	for range maxAttemptCount {
		exitCode, output := runScript(t, path, environment, arguments...)
		if exitCode == exitBugAbsent {
			return nil
		}
		if t.Logf("the script exited with %d:\n%s", exitCode, output); exitCode == exitBugShown {
			return errors.New(output[strings.LastIndexByte(output, '\n')+1:])
		}
	}
	t.Fatalf("the set-up failed %d times", maxAttemptCount)
	return nil
}

// timedScripts judge time bounds on a limited link or a saturated core, which the other scripts' load would distort.
// A deterministic Go test covers the fix of each.
var timedScripts = []string{
	"dash_audio_url_disappears_after_late_audio", "drain_deadline_stops_ffmpeg_despite_free_slots", "hls_viewers_leave_healthy_edges",
	"chromium_fails_when_edge_loses_feed", "page_freezes_after_dropout_inside_gop",
	"invented_dvr_names_on_cdn_overload_edge", "partition_between_two_regions_moves_all_hls_viewers",
	"replay_demand_stalls_replays_and_lowers_live", "replay_load_on_origin_freezes_live", "replay_viewers_stay_on_edge_with_slow_feed",
	"replica_repair_starves_replay_of_its_region", "segments_of_4_s_arrive_over_5_s_apart", "single_shield_keeps_viewers_on_starved_edge",
	"segment_of_2500_ms_gets_false_gap",
}

func requireFixedBugs(t *testing.T, isTimed bool) {
	environment := buildEnvironment(t)
	for name, path := range listScripts(t) {
		if symptom, _ := readSymptom(t, path); symptom == "" && slices.Contains(timedScripts, name) == isTimed {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				testutil.RequireSuccess(t, reproduceBug(t, path, environment))
			})
		}
	}
}

func TestFixedBugs(t *testing.T) { requireFixedBugs(t, false) }

func TestFixedTimeBounds(t *testing.T) { requireFixedBugs(t, true) }

func expectSymptom(t *testing.T, name, path string, environment []string, arguments ...string) {
	symptom, isIntermittent := readSymptom(t, path)
	testutil.ExpectFailure(t, name, symptom, func() (err error) {
		for attempt := 0; attempt < maxAttemptCount && err == nil; attempt++ {
			if err = reproduceBug(t, path, environment, arguments...); err == nil && isIntermittent {
				t.Skip("the intermittent bug did not show")
			}
		}
		return err
	})
}

// scheduleKnownIssue runs the scripts of testdata/limits one at a time, before the others, because each needs up to 8 idle cores.
func scheduleKnownIssue(t *testing.T, path string) {
	if filepath.Base(filepath.Dir(path)) != "limits" {
		t.Parallel()
	}
}

func TestKnownIssues(t *testing.T) {
	environment := buildEnvironment(t)
	for name, path := range listScripts(t) {
		if symptom, _ := readSymptom(t, path); symptom != "" {
			t.Run(name, func(t *testing.T) {
				scheduleKnownIssue(t, path)
				expectSymptom(t, name, path, environment)
			})
		}
	}
}

func TestControlsOfKnownIssues(t *testing.T) {
	environment := buildEnvironment(t)
	for name, path := range listScripts(t) {
		symptom, _ := readSymptom(t, path)
		if symptom != "" && bytes.Contains(bytes.ToLower(testutil.RequireValue(os.ReadFile(path))), []byte("control")) {
			t.Run(name, func(t *testing.T) {
				scheduleKnownIssue(t, path)
				testutil.RequireSuccess(t, reproduceBug(t, path, environment, "--control"))
			})
		}
	}
}

// These bugs need a change of the player's host.
func TestControlsWithServiceAddresses(t *testing.T) {
	environment, paths := buildEnvironment(t), listScripts(t)
	for _, name := range []string{
		"video_js_changes_language_when_edge_dies", "hls_js_loses_subtitles_at_edge_move",
		"video_js_freezes_without_its_listed_edges", "shaka_freezes_if_edges_share_a_host",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testutil.RequireSuccess(t, reproduceBug(t, paths[name], environment, "--service-addresses"))
		})
	}
}

// These bugs are the players' own: they show without Spillway in the path.
func TestControlsOnPlainServer(t *testing.T) {
	environment, paths := buildEnvironment(t), listScripts(t)
	for _, name := range []string{
		"video_js_changes_language_when_edge_dies", "hls_js_loses_subtitles_at_edge_move", "shaka_replay_freezes_at_gaps_of_restore",
		"video_js_resumes_early_before_discontinuity", "mpv_freezes_at_fmp4_takeover", "vlc_freezes_beyond_gap_with_separate_audio",
		"ffmpeg_misses_end_of_live_dash", "chromium_shifts_sound_of_cmaf_ingest",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expectSymptom(t, name, paths[name], environment, "--plain-server")
		})
	}
}

func TestControlsWithGuideCode(t *testing.T) {
	environment, paths := buildEnvironment(t), listScripts(t)
	for _, name := range []string{"video_js_changes_language_when_edge_dies", "hls_js_loses_subtitles_at_edge_move"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testutil.RequireSuccess(t, reproduceBug(t, paths[name], environment, "--guide"))
			testutil.RequireSuccess(t, reproduceBug(t, paths[name], environment, "--guide", "--plain-server"))
		})
	}
}
