package revocation

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/overflow"
	"github.com/bolero-sports/spillway/internal/system/disk"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func listSubjects(count int) (subjects []string) {
	for index := range count {
		subjects = append(subjects, fmt.Sprintf("%08x-0000-4000-8000-000000000000", index))
	}
	return subjects
}

func encodeRecords(version uint32, expiryTime time.Time, subjects ...string) (data []byte) {
	for _, subject := range subjects {
		data = Record{subject, version, uint32(expiryTime.Unix()), uint32(expiryTime.Unix())}.Append(data)
	}
	return data
}

func TestHighestVersionWinsInAnyOrderOfMerges(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const nowSeconds = 1_800_000_000
		now := time.Unix(nowSeconds, 0)
		records := rapid.SliceOf(rapid.Custom(func(t *rapid.T) Record {
			expiryTime := rapid.SampledFrom([]uint32{0, nowSeconds, nowSeconds + 1, nowSeconds + 9}).Draw(t, "expiry")
			return Record{rapid.StringMatching("[ab]{1,2}").Draw(t, "subject"), rapid.Uint32Range(1, 4).Draw(t, "version"), expiryTime, max(expiryTime, nowSeconds)}
		})).Draw(t, "records")
		var first, second List
		winners := map[string]Record{}
		for index, permuted := range rapid.Permutation(records).Draw(t, "order") {
			record := records[index]
			if err := errors.Join(first.Merge(record.Append(nil), now), second.Merge(permuted.Append(nil), now)); err != nil {
				t.Fatal(err)
			}
			if winner := winners[record.Subject]; record.Version > winner.Version || record.Version == winner.Version && record.ExpiryTime > winner.ExpiryTime {
				winners[record.Subject] = record
			}
		}
		for subject, winner := range winners {
			if expected := winner.ExpiryTime > nowSeconds; first.IsRevoked(subject, now) != expected || second.IsRevoked(subject, now) != expected {
				t.Fatalf("expected IsRevoked(%q) = %t", subject, expected)
			}
		}
		if first.GetState().Digest != second.GetState().Digest {
			t.Fatal("the digests differ")
		}
	})
}

func TestUndoIsRetainedUntilTheRevocationWouldHaveExpired(t *testing.T) {
	var list List
	now := time.Now()
	revoked := encodeRecords(1, now.Add(24*time.Hour), "thief")
	testutil.RequireSuccess(t, list.Merge(Record{"thief", 2, 0, uint32(now.Unix())}.Append(slices.Clone(revoked)), now))
	now = now.Add(23 * time.Hour)
	testutil.RequireSuccess(t, list.Merge(revoked, now))
	if list.IsRevoked("thief", now) {
		t.Error("a stale replica has revived the revocation")
	}
	testutil.RequireSuccess(t, list.Merge(revoked, now.Add(4*time.Hour)))
	if state := list.GetState(); state.RecordCount != 0 || state.End.Offset != 0 {
		t.Errorf("expected an empty list after the retention, got %+v", state)
	}
}

func TestLookupsStayCorrectDuringGrowthAndCompaction(t *testing.T) {
	var list List
	now, subjects := time.Now(), listSubjects(20_000)
	testutil.RequireSuccess(t, list.Merge(encodeRecords(1, now.Add(time.Hour), "thief"), now))
	var merges sync.WaitGroup
	merges.Go(func() {
		for version := range uint32(6) {
			for chunk := range slices.Chunk(subjects, 1000) {
				if err := list.Merge(encodeRecords(version, now.Add(time.Hour), chunk...), now); err != nil {
					t.Error(err)
				}
			}
		}
	})
	for range 200_000 {
		if !list.IsRevoked("thief", now) || list.IsRevoked("Thief", now) {
			t.Fatal("a lookup has a wrong result")
		}
	}
	merges.Wait()
	if count := testing.AllocsPerRun(100, func() { list.IsRevoked(subjects[0], now) }); count > 0 {
		t.Errorf("a lookup makes %v allocations", count)
	}
	if length := list.GetState().End.Offset; length > 2*len(encodeRecords(0, now, subjects...)) || len(list.ListRevoked(now)) != len(subjects)+1 {
		t.Errorf("the log has %d bytes for %d subjects", length, len(list.ListRevoked(now)))
	}
}

func TestMalformedOrExcessRecordsKeepTheList(t *testing.T) {
	var list List
	now := time.Now()
	first, others := encodeRecords(1, now.Add(time.Hour), "first"), encodeRecords(1, now.Add(time.Hour), "second", "third")
	testutil.RequireSuccess(t, list.Merge(first, now))
	if err := list.Merge(others[:len(others)-1], now); !errors.Is(err, errMalformed) {
		t.Errorf("expected errMalformed, got %v", err)
	}
	if err := list.mergeUpTo(len(first), others, now); !errors.Is(err, ErrFull) {
		t.Errorf("expected ErrFull, got %v", err)
	}
	if records := list.ListRevoked(now); len(records) != 1 {
		t.Errorf("expected only the first record, got %v", records)
	}
	testutil.RequireSuccess(t, list.mergeUpTo(len(first), encodeRecords(2, now, "first"), now))
}

func TestFileKeepsSyncedRecordsAfterATornWrite(t *testing.T) {
	directory := testutil.RequireValue(disk.OpenDirectory(t.TempDir()))
	defer directory.Close()
	expected := 0
	for round, count := range []int{1, 10_000, 10_001, 10_002, 10_003} {
		var list List
		file := testutil.RequireValue(OpenFile(directory, &list, slog.New(slog.DiscardHandler)))
		if actual := len(list.ListRevoked(time.Now())); actual != expected {
			t.Fatalf("round %d: expected %d saved subjects, got %d", round, expected, actual)
		}
		testutil.RequireSuccess(t, list.Merge(encodeRecords(uint32(round), time.Now().Add(time.Hour), listSubjects(count)...), time.Now()))
		testutil.RequireSuccess(t, file.syncRecords())
		if expected = count; round%2 == 1 {
			torn := append(testutil.RequireValue(os.ReadFile(directory.GetPath(fileName))), disk.AppendFrame(nil, make([]byte, 99))[:50]...)
			testutil.RequireSuccess(t, os.WriteFile(directory.GetPath(fileName), torn, 0o600))
		}
	}
}

func TestPastedTokensGiveTheirSubjectOrAnError(t *testing.T) {
	mintToken := func(subject string) string {
		return testutil.RequireValue(auth.MintToken(make([]byte, auth.MinKeyLength), auth.Claims{Subject: subject, Channels: []string{"*"}}))
	}
	token := mintToken("thief")
	for _, format := range []string{"Bearer %s", `"%s"`, "%s,", "https://example.com/hls/%s/final/index.m3u8", "https://example.com/#token=%s&udp_token=%s"} {
		if subject, err := ParseSubject(strings.ReplaceAll(format, "%s", token)); subject != "thief" {
			t.Errorf("%s: expected the token's subject, got %q and the error %v", format, subject, err)
		}
	}
	for _, text := range []string{token[:len(token)-3], token + " " + mintToken("other"), "https://example.com/hls/" + strings.Repeat("A", 100) + "/0/live.m3u8"} {
		if subject, err := ParseSubject(text); err == nil {
			t.Errorf("%s: expected an error, got the subject %q", text, subject)
		}
	}
	// An account's name can have the form of a token, here one for the subject "v".
	for _, expected := range []string{"e30.eyJzdWIiOiJ2In0." + strings.Repeat("A", 43), "https://example.com/accounts/" + strings.Repeat("a", 100)} {
		if subject, err := ParseSubject(FormatSubject(expected)); subject != auth.ShortenSubject(expected) {
			t.Errorf("expected the subject %q, got %q and the error %v", expected, subject, err)
		}
	}
}

func TestSubjectFilesParseAsPeopleSaveThem(t *testing.T) {
	token := testutil.RequireValue(auth.MintToken(make([]byte, auth.MinKeyLength), auth.Claims{Subject: "B c", Channels: []string{"*"}}))
	for _, text := range []string{"a\nB c", "\ufeffa\r\n\r\n B c \r\n", "\xff\xfea\x00\r\x00\n\x00B\x00 \x00c\x00", "\"a\"\n" + FormatSubject("B c"), "a\n" + token} {
		if subjects, err := ReadSubjects(strings.NewReader(text)); err != nil || !slices.Equal(subjects, []string{"a", "B c"}) {
			t.Errorf("%q gives %q and the error %v", text, subjects, err)
		}
	}
	for _, line := range []string{"b\xff", "b\x00", "b\tc", "b\rc", `""`, strings.Repeat("b", 70_000)} {
		if _, err := ReadSubjects(strings.NewReader("a\n" + line)); err == nil || !strings.HasPrefix(err.Error(), "line 2") {
			t.Errorf("%.20q: expected an error for line 2, got %v", line, err)
		}
	}
}

func TestTextThatWouldRevokeNobodyIsRefused(t *testing.T) {
	cdnURL := (&overflow.CDN{Address: "cdn.test"}).SignBaseURL("final", time.Now()) + "0/live.m3u8"
	for _, line := range []string{cdnURL, "thief # from a forum", "# thieves", "thief,", "thief;"} {
		if subject, err := ParseSubject(line); err == nil {
			t.Errorf("%q is read as %q, expected an error", line, subject)
		}
	}
	for _, subject := range []string{"thief # 2", "#1", "thief,", "thief#2"} {
		if subjects, err := ReadSubjects(strings.NewReader(FormatSubject(subject))); !slices.Equal(subjects, []string{subject}) {
			t.Errorf("the formatted subject %q is read as %q, with the error %v", subject, subjects, err)
		}
	}
}
