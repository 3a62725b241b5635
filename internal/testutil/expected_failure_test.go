package testutil

import (
	"errors"
	"testing"
)

type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }

func TestExpectedFailureRequiresItsSymptom(t *testing.T) {
	for err, isExpectedToFail := range map[error]bool{nil: true, errors.New("the port is in use"): true, errors.New("frozen for 7 s"): false} {
		recorder := &failureRecorder{TB: t}
		if ExpectFailure(recorder, "freeze", `frozen for \d+ s`, func() error { return err }); recorder.hasFailed != isExpectedToFail {
			t.Errorf("with error %v, hasFailed is %t, expected %t", err, recorder.hasFailed, isExpectedToFail)
		}
	}
}
