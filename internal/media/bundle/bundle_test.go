package bundle

import (
	"bytes"
	"crypto/rand"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/remux"
	"github.com/bolero-sports/spillway/internal/testutil"
)

var video = strings.Repeat("video", 1000)

// newEntry returns an entry whose tracks' segments are their names.
func newEntry() (*media.Entry, func(int) ([]byte, error)) {
	entry := &media.Entry{Renditions: []media.Rendition{{AudioGroup: "stereo", Length: len(video)}}, Program: media.Program{Tags: "#EXT-X-CUE-IN\n", Tracks: []media.Track{
		{Kind: media.TrackAudio, Group: "surround", Name: "Surround", Language: "es", IsDefault: true},
		{Kind: media.TrackAudio, Group: "stereo", Name: "Castellano", Language: "es-ES"},
		{Kind: media.TrackAudio, Group: "stereo", Name: "Latino", Language: "es-419"},
		{Kind: media.TrackAudio, Group: "stereo", Name: "English", Language: "en", IsDefault: true},
		{Kind: media.TrackSubtitles, Group: "text", Name: "Français & co", Language: "fr", IsDefault: true},
	}}}
	segments := []string{video}
	for index := range entry.Tracks {
		track := &entry.Tracks[index]
		track.Length, track.Digest, segments = len(track.Name), media.ComputeDigest([]byte(track.Name)), append(segments, track.Name)
	}
	return entry, func(index int) ([]byte, error) { return []byte(segments[index]), nil }
}

func TestViewerReceivesOnlyTheSelectedTracks(t *testing.T) {
	entry, getSegment := newEntry()
	digests := map[media.Digest]Key{}
	for selection, expected := range map[[2]string][]string{
		{"", ""}: {"English"}, {"de", "de"}: {"English"}, {"ES", ""}: {"Castellano"}, {"es-419", "FR-ca"}: {"Latino", "Français & co"},
		{" latino ", "français & co"}: {"Latino", "Français & co"},
	} {
		text := FormatSelection(selection[0], selection[1])
		data, digest, buildErr := Build(entry, 0, text, getSegment)
		header, segment, err := Split(data)
		var received []string
		for _, track := range header.Tracks {
			if track.Data != nil {
				received = append(received, string(track.Data))
			}
		}
		if buildErr != nil || err != nil || !slices.Equal(received, expected) || string(segment) != video || header.Tags != entry.Tags || len(header.Tracks) != 4 {
			t.Errorf("selection %q gives the tracks %q, the header %+v and the errors %v and %v, expected %q", selection, received, header, buildErr, err, expected)
		}
		// The digest derives the encryption key, which two different bundles must not share.
		if key, isKnown := digests[digest]; isKnown && key != NewKey(entry, 0, text) {
			t.Errorf("selection %q has the digest of another bundle", selection)
		}
		digests[digest] = NewKey(entry, 0, text)
	}
	if len(digests) != 3 {
		t.Errorf("got %d digests, expected one for each of 3 sets of tracks", len(digests))
	}
}

func TestEntryWithoutTracksOrTagsIsThePlainSegment(t *testing.T) {
	entry, getSegment := newEntry()
	entry.Program = media.Program{}
	if data, _, err := Build(entry, 0, "audio=es", getSegment); err != nil || string(data) != video || NewKey(entry, 0, "audio=es") != (Key{}) {
		t.Errorf("got %d bytes and the error %v, expected the %d of the segment", len(data), err, len(video))
	}
}

func TestMeasuredLengthIncludesTheHeaderAndThePadding(t *testing.T) {
	entry, getSegment := newEntry()
	data, _, err := Build(entry, 0, FormatSelection("", ""), getSegment)
	if length := MeasureDefault(entry, 0); err != nil || length != len(data) {
		t.Errorf("got the length %d and the error %v, expected %d", length, err, len(data))
	}
}

func TestPartsYieldTheVideoAsItArrives(t *testing.T) {
	entry, getSegment := newEntry()
	data, _, err := Build(entry, 0, "", getSegment)
	testutil.RequireSuccess(t, err)
	for _, partLength := range []int{20, len(data) / 4, len(data)} {
		unpacker := Unpacker{KeepsAudioSeparate: true}
		var received []byte
		var tags string
		for offset := 0; offset < len(data); offset += partLength {
			end := min(offset+partLength, len(data))
			part, header, err := unpacker.UnpackPart(Media{Data: data[offset:end], Offset: offset, Length: len(data)})
			if err != nil || len(part.Data) > 0 && (part.Offset != len(received) || part.Length != len(video)) {
				t.Fatalf("part at %d is at %d of %d with the error %v, expected %d of %d", offset, part.Offset, part.Length, err, len(received), len(video))
			}
			if part.Offset == 0 {
				tags = header.Tags
			}
			if received = append(received, part.Data...); len(received) != max(0, end-len(data)+len(video)) {
				t.Fatalf("%d bytes of the bundle yield %d of video", end, len(received))
			}
		}
		segment, _, err := unpacker.UnpackSegment(Media{Data: data, Length: len(data)})
		if err != nil || string(received) != video || !bytes.Equal(segment.Data, received) || tags != entry.Tags {
			t.Errorf("parts of %d bytes give %d bytes, the tags %q and the error %v", partLength, len(received), tags, err)
		}
	}
}

func TestEachPartCompletesItsQuarterOfAudioAndVideo(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		segments := [][]byte{make([]byte, rapid.IntRange(50_000, 2_000_000).Draw(t, "video")), make([]byte, rapid.IntRange(1, 100_000).Draw(t, "audio"))}
		for _, segment := range segments {
			_, _ = rand.Read(segment)
		}
		entry := &media.Entry{Renditions: []media.Rendition{{Length: len(segments[0])}}}
		entry.Tracks = []media.Track{{Language: "es", Rendition: media.Rendition{Length: len(segments[1])}}}
		data, _, _ := Build(entry, 0, FormatSelection("es", ""), func(index int) ([]byte, error) { return segments[index], nil })
		for count := 1; count <= partCount; count++ {
			header, video, err := Split(data[:len(data)*count/partCount])
			for index, prefix := range [][]byte{video, header.Tracks[0].Data} {
				if err != nil || !bytes.HasPrefix(segments[index], prefix) || len(prefix) < len(segments[index])*count/partCount*995/1000 || count == partCount && len(prefix) != len(segments[index]) {
					t.Fatalf("%d parts hold %d of the %d bytes of segment %d, with the error %v", count, len(prefix), len(segments[index]), index, err)
				}
			}
		}
	})
}

func TestOnlyASelectionWithoutVersionGetsPackedAudioInTheVideosContainer(t *testing.T) {
	segments := [][]byte{[]byte(video), bytes.Repeat([]byte("\xff\xf1\x4c\x40\x01\x3f\xfc\x01\x02"), 90)}
	entry := &media.Entry{Container: media.ContainerFMP4, Renditions: []media.Rendition{{Length: len(video)}}}
	entry.Tracks = []media.Track{{Container: media.ContainerPackedAudio, Rendition: media.Rendition{Length: len(segments[1])}}}
	for selection, expected := range map[string]media.Container{
		"": media.ContainerFMP4, FormatSelection("", ""): media.ContainerPackedAudio, WithWholeTracks(FormatSelection("", "")): media.ContainerPackedAudio,
	} {
		data, _, _ := Build(entry, 0, selection, func(index int) ([]byte, error) { return segments[index], nil })
		header, segment, err := Split(data)
		testutil.RequireSuccess(t, err)
		audio := header.Tracks[0]
		clip := testutil.RequireValue(remux.ParseSegment(expected, audio.Data, audio.InitLength, 0))
		if audio.Container != expected || clip.GetDuration() != 1920*time.Millisecond || string(segment) != video {
			t.Errorf("selection %q gives %v of audio in container %d, expected 1.92s in %d", selection, clip.GetDuration(), audio.Container, expected)
		}
	}
}

func FuzzUnpacker(f *testing.F) {
	entry, getSegment := newEntry()
	data, _, _ := Build(entry, 0, "", getSegment)
	f.Add(data, 100)
	f.Fuzz(func(t *testing.T, data []byte, cut int) {
		var unpacker Unpacker
		cut = min(max(cut, 0), len(data))
		_, _, _ = unpacker.UnpackPart(Media{Data: data[:cut], Length: len(data)})
		_, _, _ = unpacker.UnpackPart(Media{Data: data[cut:], Offset: cut, Length: len(data)})
		if segment, _, err := unpacker.UnpackSegment(Media{Data: data, Length: len(data)}); err == nil && segment.Length != len(segment.Data) {
			t.Errorf("segment has %d bytes and the length %d", len(segment.Data), segment.Length)
		}
	})
}

func TestLateTrackChangesTheKey(t *testing.T) {
	entry := media.Entry{Renditions: []media.Rendition{{Length: 1}}, Program: media.Program{Tracks: []media.Track{{Name: "en"}}}}
	revised := entry
	revised.Revision, revised.Tracks = 1, []media.Track{{Name: "en", Rendition: media.Rendition{Length: 1, Late: true}}}
	if NewKey(&entry, 0, "") == NewKey(&revised, 0, "") {
		t.Error("the bundle with the late audio has the key of the bundle without it")
	}
}
