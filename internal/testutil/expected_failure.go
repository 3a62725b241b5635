package testutil

import "testing"

// ExpectFailure marks the test of an open bug. reproduce returns an error that describes the wrong behavior, or nil if
// the behavior is right. The test fails after nil, so that the fix also removes the mark and the README's known issue.
func ExpectFailure(t testing.TB, bugName string, reproduce func() error) {
	t.Helper()
	if err := reproduce(); err != nil {
		t.Logf("expected failure %s: %v", bugName, err)
	} else {
		t.Errorf("the bug %s did not show; if it is fixed, remove ExpectFailure and the known issue in README.md", bugName)
	}
}
