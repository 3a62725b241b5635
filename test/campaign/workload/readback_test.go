package workload

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"path"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/test/campaign/record"
)

func TestReadbackAcceptsFillerOnlyForAnUploadWithoutMedia(t *testing.T) {
	const fillerTag, gapTag = "#EXT-X-SPILLWAY-FILLER", "#EXT-X-GAP"
	media, filler, gap := record.Rendition{Length: 1}, record.Rendition{Length: 1, IsFiller: true}, record.Rendition{}
	for _, test := range []struct {
		uploaded record.Rendition
		tag      string
		expected bool
	}{
		{media, "", true}, {media, fillerTag, false}, {media, gapTag, false},
		{filler, "", true}, {filler, fillerTag, true}, {filler, gapTag, false},
		{gap, "", true}, {gap, gapTag, true},
	} {
		entries := testutil.RequireValue(parseEntries([]byte("#EXT-X-MEDIA-SEQUENCE:6\n6.ts\n" + test.tag + "\n7.ts\n8.ts\n")))
		if actual := hasEntry(entries, record.Upload{Sequence: 7, Renditions: []record.Rendition{test.uploaded}}); actual != test.expected {
			t.Errorf("upload %+v, listed with the tag %q: hasEntry is %t", test.uploaded, test.tag, actual)
		}
	}
}

func TestReadbackMayMissOnlyFillerThatWasReplacedBeforeItsSave(t *testing.T) {
	newFile := func(name string, isFiller bool) record.Rendition {
		return record.Rendition{Length: 100, Digest: computeDigest([]byte(name)), IsFiller: isFiller}
	}
	saved := record.Upload{
		Time: time.Minute, Candidate: "1/7", IsAcknowledged: true, Renditions: []record.Rendition{newFile("low", true), newFile("high", true), newFile("media", false)},
		Tracks: []record.Track{{Rendition: newFile("audio", true)}},
	}
	for _, test := range []struct {
		missingName, lateCandidate string
		lateTime                   time.Duration
		isAccepted                 bool
	}{
		{"high", "1/7", saved.Time, true}, {"audio", "1/7", saved.Time, true},
		{"high", "1/7", saved.Time + 1, false}, {"high", "1/8", saved.Time, false}, {"low", "1/7", saved.Time, false}, {"media", "1/7", saved.Time, false},
	} {
		server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			for _, name := range []string{"low", "high", "media", "audio"} {
				if name != test.missingName && path.Base(request.URL.Path) == computeDigest([]byte(name)) {
					_, _ = writer.Write([]byte(name))
					return
				}
			}
			writer.WriteHeader(http.StatusGone)
		}))
		late := record.Upload{
			Time: test.lateTime, Candidate: test.lateCandidate, Renditions: []record.Rendition{{}, newFile("late", false), newFile("media", false)},
			Tracks: []record.Track{{Rendition: newFile("late audio", false)}},
		}
		w := &Workload{adminClient: server.Client()}
		err := w.readSegments(t.Context(), server.Listener.Addr().String(), saved, listRequiredSegments(saved, []record.Upload{late, saved}))
		if server.Close(); (err == nil) != test.isAccepted || err != nil && !errors.Is(err, errWrongAnswer) {
			t.Errorf("%+v: got the error %v", test, err)
		}
	}
}
