package upload

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func newCandidateEntry() Entry {
	return Entry{
		Channel: "match", Duration: 2 * time.Second, TargetDuration: 2 * time.Second,
		Renditions: []media.Rendition{{Bitrate: 1, Length: 1}}, Candidate: Candidate{Session: 1, Index: 1},
	}
}

func TestValidateCandidate(t *testing.T) {
	for name, test := range map[string]struct {
		change        func(*Entry)
		expectedError string
	}{
		"media":            {func(*Entry) {}, ""},
		"filler":           {func(e *Entry) { e.Renditions[0].IsFiller, e.Candidate.Kind = true, KindGap }, ""},
		"late for a gap":   {func(e *Entry) { e.IsLate, e.Candidate.Kind = true, KindGap }, ""},
		"idle":             {func(e *Entry) { e.Renditions, e.Duration, e.Candidate.Kind = nil, 0, KindIdle }, ""},
		"idle with media":  {func(e *Entry) { e.Candidate.Kind = KindIdle }, "idle"},
		"filler as media":  {func(e *Entry) { e.Renditions[0].IsFiller = true }, "kind must be 1"},
		"media as a gap":   {func(e *Entry) { e.Candidate.Kind = KindGap }, "kind must be 0"},
		"no index":         {func(e *Entry) { e.Candidate.Index = 0 }, "index"},
		"sequence":         {func(e *Entry) { e.Sequence = 1 }, "sequence"},
		"descending ages":  {func(e *Entry) { e.Candidate.MinEndAge = 1 }, "min_end_age"},
		"long spool delay": {func(e *Entry) { e.Candidate.SpoolDelay = MaxAge + 1 }, "spool_delay"},
		"operator's media": {func(e *Entry) { e.Candidate.IsOperatorEnd = true }, "operator_end"},
		"two-line name":    {func(e *Entry) { e.Candidate.Name = "a\nb" }, "name"},
	} {
		entry := newCandidateEntry()
		test.change(&entry)
		if err := entry.Validate(); (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("%s: expected the error %q, got %v", name, test.expectedError, err)
		}
	}
}

func TestManifestReservesNothing(t *testing.T) {
	entry := newCandidateEntry()
	entry.Reservation = Reservation{Count: 2, Duration: time.Second}
	entries, err := ReadManifest(bytes.NewReader(testutil.RequireValue(EncodeManifest([]Entry{entry}))))
	if err != nil || entries[0].Reservation != (Reservation{}) {
		t.Errorf("expected an entry without a reservation, got %+v and the error %v", entries, err)
	}
}

func TestValidateEndpoint(t *testing.T) {
	candidate, otherChannel, numbered := newCandidateEntry(), newCandidateEntry(), Entry{Channel: "match", Sequence: 1}
	otherChannel.Channel = "other"
	for index, test := range []struct {
		path    string
		entries []Entry
		isValid bool
	}{
		{CandidatesPath, []Entry{candidate, candidate}, true},
		{EntriesPath, []Entry{numbered}, true},
		{CandidatesPath, []Entry{candidate, numbered}, false},
		{CandidatesPath, []Entry{candidate, otherChannel}, false},
		{EntriesPath, []Entry{candidate}, false},
	} {
		if err := ValidateEndpoint(test.path, test.entries); (err == nil) != test.isValid {
			t.Errorf("case %d: expected validity %t, got %v", index, test.isValid, err)
		}
	}
}
