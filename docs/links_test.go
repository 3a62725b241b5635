// Package docs contains the test of the documentation's links.
package docs

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/testutil"
)

var (
	codeBlockPattern   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpanPattern    = regexp.MustCompile("`[^`\n]*`")
	linkPattern        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ +(.+)$`)
	pagePathPattern    = regexp.MustCompile(`\b(docs|journal)/[\w/-]+\.md\b`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
)

func readProse(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return codeBlockPattern.ReplaceAllString(string(text), "")
}

// listAnchors returns the fragment that GitHub derives from each heading.
func listAnchors(prose string) (anchors []string) {
	for _, heading := range headingPattern.FindAllStringSubmatch(prose, -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return anchors
}

func TestRelativeLinksResolve(t *testing.T) {
	topLevelPages, _ := filepath.Glob("../*.md")
	nestedPages, _ := filepath.Glob("../*/*.md")
	manualPages, _ := filepath.Glob("*/*.md")
	linkCount := 0
	for _, page := range slices.Concat(topLevelPages, nestedPages, manualPages) {
		for _, link := range linkPattern.FindAllStringSubmatch(codeSpanPattern.ReplaceAllString(readProse(t, page), ""), -1) {
			if strings.Contains(link[1], "://") {
				continue
			}
			linkCount++
			relativePath, anchor, _ := strings.Cut(link[1], "#")
			target := page
			if relativePath != "" {
				target = filepath.Join(filepath.Dir(page), relativePath)
			}
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s links to %s: %v", page, link[1], err)
			} else if anchor != "" && !slices.Contains(listAnchors(readProse(t, target)), anchor) {
				t.Errorf("%s links to %s, which is not a heading", page, link[1])
			}
		}
	}
	if linkCount == 0 {
		t.Error("found no link to check")
	}
}

// Comments and help texts name pages by their path from the root of the repository.
func TestPagesNamedInSourceFilesExist(t *testing.T) {
	referenceCount := 0
	for _, directory := range []string{"client", "cmd", "internal", "packaging", "scenarios", "test"} {
		testutil.RequireSuccess(t, filepath.WalkDir(filepath.Join("..", directory), func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !slices.Contains([]string{".go", ".yaml"}, filepath.Ext(entry.Name())) {
				return err
			}
			text, err := os.ReadFile(path)
			for _, page := range pagePathPattern.FindAllString(string(text), -1) {
				referenceCount++
				if _, err := os.Stat(filepath.Join("..", page)); err != nil {
					t.Errorf("%s names %s: %v", path, page, err)
				}
			}
			return err
		}))
	}
	if referenceCount == 0 {
		t.Error("found no reference to check")
	}
}
