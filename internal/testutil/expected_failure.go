package testutil

import (
	"regexp"
	"testing"
)

// ExpectFailure runs the reproduction of an open bug, which the known issues list as bugName.
// It fails the test unless reproduce returns an error that matches the regular expression symptom.
func ExpectFailure(t testing.TB, bugName, symptom string, reproduce func() error) {
	t.Helper()
	switch err := reproduce(); {
	case err == nil:
		t.Errorf("the bug %s did not show; if it is fixed, make its test an ordinary one, and remove it from docs/known-issues.md", bugName)
	case !regexp.MustCompile(symptom).MatchString(err.Error()):
		t.Errorf("the test of the bug %s failed without its symptom %q: %v", bugName, symptom, err)
	default:
		t.Logf("expected failure %s: %v", bugName, err)
	}
}
