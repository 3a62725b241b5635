package workload

import (
	"slices"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/test/campaign/record"
)

func TestOutputDiffersFromItsCallbackOnlyAfterASkip(t *testing.T) {
	newSegment := func(sequence uint64, digest, edge string) record.Event {
		return record.Event{Type: record.EventSegment, Sequence: sequence, Digest: digest, Detail: digest, Edge: edge}
	}
	player := &loopbackPlayer{
		workload: &Workload{recorder: record.NewRecorder(&record.Record{})}, session: &record.Session{MultiplexesAudio: true},
		callbacks: []record.Event{newSegment(1, "1", "a"), newSegment(3, "3", "b"), newSegment(4, "4", "c"), newSegment(5, "5", "d")},
		output: []record.Event{
			newSegment(1, "1", ""), {Type: record.EventSkip, Sequence: 2, LastSequence: 2}, newSegment(3, "trimmed", ""), newSegment(4, "corrupt", ""), newSegment(5, "5", ""),
		},
	}
	player.finishSession()
	var edges []string
	for _, event := range player.session.Events {
		edges = append(edges, event.Edge)
	}
	if expected := []string{"a", "", "b", "", "d"}; !slices.Equal(edges, expected) {
		t.Errorf("the events have the edges %q, expected %q", edges, expected)
	}
}

func TestSamplesAreRecordedForEachSuffixOfAudio(t *testing.T) {
	var initSection seekablebuffer.Buffer
	codec := &codecs.MPEG4Audio{Config: mpeg4audio.AudioSpecificConfig{Type: mpeg4audio.ObjectTypeAACLC, SampleRate: 16000, ChannelConfig: 1}}
	testutil.RequireSuccess(t, (&fmp4.Init{Tracks: []*fmp4.InitTrack{{ID: 1, TimeScale: 16000, Codec: codec}}}).Marshal(&initSection))
	buildFile := func(payload string) []byte {
		var file seekablebuffer.Buffer
		testutil.RequireSuccess(t, (&fmp4.Part{Tracks: []*fmp4.PartTrack{{ID: 1, Samples: []*fmp4.Sample{{Duration: 1024, Payload: []byte(payload)}}}}}).Marshal(&file))
		return file.Bytes()
	}
	run, suffix := &record.Record{}, slices.Concat(buildFile("b"), buildFile("c"))
	digest := (&Workload{recorder: record.NewRecorder(run)}).recordSamples(slices.Concat(initSection.Bytes(), buildFile("a"), suffix))
	for key, samples := range map[string]string{digest: "abc", record.FormatSuffixKey(digest, len(suffix)): "bc"} {
		if actual := run.SampleDigests[key]; actual != computeDigest([]byte(samples)) {
			t.Errorf("key %s has the digest %q, expected that of %q", key, actual, samples)
		}
	}
}
