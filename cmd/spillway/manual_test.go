package main

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// commandLinePattern finds the arguments of a command at the start of a code span or of a line of code.
var commandLinePattern = regexp.MustCompile("(?m)(?:^ *|`|\\$\\(|sudo |cmd/)spillway ([a-z][^`|#)\n]*)")

func TestManualNamesOnlyExistingCommandsFlagsAndScenarios(t *testing.T) {
	const repository = "../.."
	root := newRootCommand()
	root.InitDefaultCompletionCmd()
	commandCount := 0
	pages := slices.Concat(testutil.RequireValue(filepath.Glob(repository+"/docs/*.md")),
		testutil.RequireValue(filepath.Glob(repository+"/docs/*/*.md")))
	for _, page := range append(pages, repository+"/README.md") {
		text := strings.ReplaceAll(string(testutil.RequireValue(os.ReadFile(page))), "\\\n", " ")
		for _, match := range commandLinePattern.FindAllStringSubmatch(text, -1) {
			commandCount++
			command, arguments, err := root.Find(strings.Fields(match[1]))
			if err != nil {
				t.Errorf("%s: %v", page, err)
				continue
			}
			command.InitDefaultHelpFlag()
			for _, argument := range arguments {
				argument, _, _ = strings.Cut(strings.Trim(argument, "[]"), "=")
				if name, isFlag := strings.CutPrefix(argument, "--"); isFlag && command.Flag(name) == nil {
					t.Errorf("%s: %s has no flag %s", page, command.CommandPath(), argument)
				}
				if isScenario := strings.HasPrefix(argument, "scenarios/") && !strings.Contains(argument, "NAME"); isScenario {
					if _, err := os.Stat(filepath.Join(repository, argument)); err != nil {
						t.Errorf("%s: %v", page, err)
					}
				}
			}
		}
	}
	if commandCount == 0 {
		t.Error("found no command to check")
	}
}

func TestIngestGuideListensOnlyOnLoopback(t *testing.T) {
	guide := testutil.RequireValue(os.ReadFile("../../docs/guides/ingest.md"))
	listeners := regexp.MustCompile(`-i '?(?:rtmp|srt)://([^:]*):`).FindAllSubmatch(guide, -1)
	if len(listeners) == 0 {
		t.Fatal("the guide has no RTMP or SRT listener")
	}
	for _, listener := range listeners {
		if host := string(listener[1]); host != "127.0.0.1" {
			t.Errorf("a listener without a credential has the host %q, expected 127.0.0.1", host)
		}
	}
}
