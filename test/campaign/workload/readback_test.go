package workload

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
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
	defer func(timeout time.Duration) { orphanTimeout = timeout }(orphanTimeout)
	orphanTimeout = 0
	w := &Workload{}
	// startReplica returns the address of a server that answers with status for the files in missingNames.
	startReplica := func(status int, missingNames ...string) string {
		server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			for _, name := range []string{"low", "high", "media", "audio", "late", "late audio"} {
				if !slices.Contains(missingNames, name) && path.Base(request.URL.Path) == computeDigest([]byte(name)) {
					_, _ = writer.Write([]byte(name))
					return
				}
			}
			writer.WriteHeader(status)
		}))
		t.Cleanup(server.Close)
		w.adminClient = server.Client()
		return server.Listener.Addr().String()
	}
	checkReadback := func(name string, isAccepted bool, lateCandidate string, lateTime time.Duration, address string, peerAddresses ...string) {
		late := record.Upload{
			Time: lateTime, Candidate: lateCandidate, Renditions: []record.Rendition{{}, newFile("late", false), newFile("media", false)},
			Tracks: []record.Track{{Rendition: newFile("late audio", false)}},
		}
		err := w.readSegments(t.Context(), address, peerAddresses, saved, findReplacements(saved, []record.Upload{late, saved}))
		if (err == nil) != isAccepted || err != nil && !errors.Is(err, errWrongAnswer) {
			t.Errorf("%s: got the error %v", name, err)
		}
	}
	for _, test := range []struct {
		missingName, lateCandidate string
		lateTime                   time.Duration
		isAccepted                 bool
	}{
		{"high", "1/7", saved.Time, true}, {"audio", "1/7", saved.Time, true},
		{"high", "1/7", saved.Time + 1, false}, {"high", "1/8", saved.Time, false}, {"low", "1/7", saved.Time, false}, {"media", "1/7", saved.Time, false},
	} {
		checkReadback(fmt.Sprintf("%+v", test), test.isAccepted, test.lateCandidate, test.lateTime, startReplica(http.StatusGone, test.missingName))
	}
	merged, unavailable := startReplica(http.StatusGone, "high"), startReplica(http.StatusServiceUnavailable, "high")
	checkReadback("peers agree or are unavailable", true, "1/7", saved.Time, merged, startReplica(http.StatusGone, "high"), unavailable)
	checkReadback("a peer serves the filler", false, "1/7", saved.Time, merged, unavailable, startReplica(http.StatusGone))
	checkReadback("the late rendition is not saved", false, "1/7", saved.Time, startReplica(http.StatusGone, "high", "late"))
	checkReadback("the late track is not saved", false, "1/7", saved.Time, startReplica(http.StatusGone, "audio", "late audio"))
}
