// Package testutil holds the assertions, waits and simulation helpers that the tests of several packages share.
package testutil

import (
	"math"
	"os"
	"os/exec"
	"testing"
	"time"
)

const (
	waitTimeout  = 60 * time.Second
	pollInterval = 5 * time.Millisecond
)

// RequireSuccess ends the test unless err is nil.
func RequireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// RequireValue returns value, and panics unless err is nil. It takes the results of a call directly.
func RequireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// ExpectNear fails the test unless actual differs from expected by at most the fraction tolerance.
func ExpectNear(t testing.TB, name string, actual, expected, tolerance float64) {
	t.Helper()
	if math.Abs(actual-expected) > tolerance*expected {
		t.Errorf("%s = %g, expected %g within %g%%", name, actual, expected, 100*tolerance)
	}
}

// WaitUntil polls condition, and fails the test with description if it stays false for 60 s.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	deadline := time.Now().Add(waitTimeout)
	for !condition() {
		if time.Now().After(deadline) {
			t.Fatalf("timed out after %v waiting until %s", waitTimeout, description)
		}
		time.Sleep(pollInterval)
	}
}

// SkipOutsideCI skips a test whose prerequisite is missing. With CI=true it fails the test instead.
func SkipOutsideCI(t testing.TB, reason string) {
	t.Helper()
	if os.Getenv("CI") == "true" {
		t.Fatalf("a prerequisite is missing and CI=true: %s", reason)
	}
	t.Skip(reason)
}

// SkipWithoutPrograms calls SkipOutsideCI unless all of names are on PATH.
func SkipWithoutPrograms(t testing.TB, names ...string) {
	t.Helper()
	for _, name := range names {
		if _, err := exec.LookPath(name); err != nil {
			SkipOutsideCI(t, name+" is not on PATH")
		}
	}
}

// SkipIfShort skips a test that takes more than a few seconds, so that `go test -short ./...` stays a quick check.
func SkipIfShort(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("the test is slow and -short is set")
	}
}
