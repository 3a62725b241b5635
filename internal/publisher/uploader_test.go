package publisher

import (
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// recordingOrigin saves every upload of one channel.
type recordingOrigin struct {
	// segments has one element per entry, which is empty for a gap.
	segments []string
}

func (o *recordingOrigin) RoundTrip(request *http.Request) (*http.Response, error) {
	result := upload.Result{Outcome: upload.Saved}
	if request.Method == http.MethodPost {
		entries := testutil.RequireValue(upload.ReadManifest(request.Body))
		for _, entry := range slices.DeleteFunc(slices.Clone(entries), func(entry upload.Entry) bool { return entry.Candidate.Kind == upload.KindIdle }) {
			o.segments = append(o.segments, string(testutil.RequireValue(io.ReadAll(io.LimitReader(request.Body, int64(entry.Renditions[0].Length))))))
		}
		result = newAppendedResult(entries)
	}
	recorder := httptest.NewRecorder()
	err := json.NewEncoder(recorder).Encode(result)
	return recorder.Result(), err
}

func newAppendedResult(entries []upload.Entry) upload.Result {
	return upload.Result{Outcome: upload.Saved, SavedCount: len(entries), Decisions: slices.Repeat([]upload.Decision{{State: upload.StateAppended, Sequence: 1}}, len(entries))}
}

func TestUploadsContinueWhenSpoolDiskFails(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		// breakSpool gets the path of the first record.
		breakSpool func(t *testing.T, p *Publisher, path string)
		expected   []string
	}{
		"known state cannot be written": {
			func(t *testing.T, p *Publisher, _ string) {
				testutil.RequireSuccess(t, os.Remove(p.spool.GetPath("tmp")))
			},
			[]string{"a", "b"},
		},
		"record is unreadable for a minute": {
			func(t *testing.T, _ *Publisher, path string) {
				testutil.RequireSuccess(t, os.Rename(path, path+".moved"))
				testutil.RequireSuccess(t, os.Symlink(path, path))
				time.AfterFunc(time.Minute, func() { _ = os.Rename(path+".moved", path) })
			},
			[]string{"a", "b"},
		},
		"record cannot be removed": {
			func(_ *testing.T, p *Publisher, path string) {
				p.options.OnEvent = func(event Event) {
					if event.Type == EventAcknowledged && event.Sequence == 1 {
						directory := filepath.Dir(path)
						_, _ = os.RemoveAll(directory), os.Symlink(directory, directory)
					}
				}
			},
			[]string{"a", "b"},
		},
		"record has an I/O error": {
			func(t *testing.T, _ *Publisher, path string) {
				// A read of the unmapped address 0 fails with EIO.
				testutil.RequireSuccess(t, os.Remove(path))
				testutil.RequireSuccess(t, os.Symlink("/proc/self/mem", path))
			},
			[]string{"", "b"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				origin := &recordingOrigin{}
				p := testutil.RequireValue(Open(Options{
					SpoolDirectory: t.TempDir(), OriginAddresses: []string{"origin"}, HTTPClient: &http.Client{Transport: origin}, Logger: slog.New(slog.DiscardHandler),
				}))
				defer p.Close()
				for _, segment := range []string{"a", "b"} {
					testutil.RequireValue(p.Submit(t.Context(), newSubmission(segment)))
				}
				testCase.breakSpool(t, p, p.spool.getRecordPath("match", 1))
				if err := p.RunSource(t.Context(), p.Flush); err != nil || !slices.Equal(origin.segments, testCase.expected) {
					t.Errorf("expected the segments %q, got %q and %v", testCase.expected, origin.segments, err)
				}
			})
		})
	}
}

func newSubmission(segment string) *Submission {
	return &Submission{
		Channel: "match", Duration: time.Second, TargetDuration: time.Second,
		Renditions: []media.Rendition{{Bitrate: 1}}, Segments: [][]byte{[]byte(segment)},
	}
}
