package bundle

import (
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/media"
)

const maxSelectionLength = 128

func TestViewerGetsOnlyRenditionsThatItDecodes(t *testing.T) {
	const avc, hevc, av1 = "avc1.640028", "hev1.1.6.L93", "av01.0.04M.08"
	for _, test := range []struct {
		ladder      []string
		codecs      string
		keepsCodecs bool
		expected    RenditionSet
	}{
		{[]string{hevc, avc, hevc, avc, hevc}, "", false, 0b01010},
		{[]string{hevc, avc, hevc, avc, hevc}, "HVC1", false, 0b10101},
		{[]string{hevc, avc, hevc, avc, hevc}, "avc1 hvc1", false, 0b11011},
		{[]string{hevc, avc, hevc, avc, hevc}, "av01", true, 0b01010},
		{[]string{avc, hevc, avc, hevc}, "hvc1.2.4.L123", false, 0b1011},
		{[]string{avc, hevc, avc, hevc}, "hvc1", true, 0b0101},
		{[]string{av1, hevc, av1}, "", false, 0b101},
		{[]string{"", ""}, "hvc1", true, 0b11},
		{[]string{avc + ",mp4a.40.5", avc + ",mp4a.40.2", avc + ",ec-3"}, "", false, 0b011},
		{[]string{avc + ",mp4a.40.5", avc + ",mp4a.40.2", avc + ",ec-3"}, "ec-3", false, 0b111},
		{[]string{avc + ",ac-3", avc + ",ac-3"}, "", false, 0b11},
		{[]string{avc, avc + ",ac-3", avc + ",ac-3", avc + ",ec-3"}, "", false, 0b0111},
		{[]string{avc, avc + ",opus"}, "", true, 0b11},
		{[]string{avc + ",ac-3", avc + ",mp4a.40.2"}, "", false, 0b10},
		{[]string{hevc + ",ec-3", avc + ",mp4a.40.2", hevc + ",ec-3"}, "hvc1", false, 0b010},
		{[]string{hevc + ",ec-3", avc + ",mp4a.40.2", hevc + ",ec-3"}, "avc1 mp4a hvc1", true, 0b010},
		{[]string{hevc + ",ec-3", avc + ",mp4a.40.2", hevc + ",ec-3"}, "hvc1 ec-3", false, 0b101},
		{[]string{hevc + ",mp4a.40.2", avc + ",ec-3"}, "", false, 0b10},
		{[]string{hevc + ",ac-3", hevc + ",ac-3"}, "", true, 0b11},
		{strings.Fields(strings.Repeat(hevc+" "+avc+" ", media.MaxRenditionCount/2)), "avc1 hvc1", false, 0xaaab},
	} {
		entry := &media.Entry{Container: media.ContainerMPEGTS}
		for _, codecs := range test.ladder {
			entry.Renditions = append(entry.Renditions, media.Rendition{Codecs: codecs})
		}
		if actual := SelectRenditions(entry, WithCodecs(FormatSelection("", ""), strings.Fields(test.codecs), maxSelectionLength), test.keepsCodecs); actual != test.expected {
			t.Errorf("%+v: got %b, expected %b", test, actual, test.expected)
		}
	}
	if err := ValidateCodecs([]string{"HVC1.1.6", "h265"}); err == nil || !strings.Contains(err.Error(), `got "h265"`) {
		t.Errorf("the error for an unknown codec is %v", err)
	}
}

func TestBundleHasTheAudioGroupOfTheViewersDecoders(t *testing.T) {
	entry := &media.Entry{Renditions: []media.Rendition{{Bitrate: 1e6, Codecs: "avc1.640028", AudioGroup: "stereo", Attributes: media.AudioGroupsAttribute + `="surround"`, Length: 1}}}
	for _, language := range []string{"en", "es"} {
		entry.Tracks = append(entry.Tracks,
			media.Track{Group: "stereo", Name: language, Language: language, Rendition: media.Rendition{Codecs: "mp4a.40.2", Bitrate: 100e3, Length: 1}},
			media.Track{Group: "surround", Name: language, Language: language, Rendition: media.Rendition{Codecs: "ec-3", Bitrate: 400e3, Length: 1}})
	}
	for codecs, expected := range map[string]struct {
		group   string
		bitrate int64
	}{"": {"stereo", 1e6}, "ac-3": {"stereo", 1e6}, "mp4a ec-3": {"stereo", 1e6}, "ec-3": {"surround", 1.3e6}} {
		header, _ := newHeader(entry, 0, SelectTracks(entry, 0, WithCodecs(FormatSelection("es", ""), strings.Fields(codecs), maxSelectionLength)))
		if len(header.Tracks) != 2 || header.Tracks[1].Group != expected.group || !header.Tracks[1].IsSelected || header.Rendition.Bitrate != expected.bitrate || header.Rendition.Attributes != "" {
			t.Errorf("codecs %q: got %+v, expected the Spanish track of %+v", codecs, header, expected)
		}
	}
}

func TestCodecsYieldToLongTrackNames(t *testing.T) {
	names := FormatSelection("Русский", "Русский")
	selection := WithRemainders(WithCodecs(names, strings.Fields("avc1 mp4a hvc1 av01 vp09 opus"), maxSelectionLength), maxSelectionLength)
	if expected := "r=1&c=avc1,mp4a,hvc1&" + names; selection != expected {
		t.Errorf("got %q of %d bytes, expected %q", selection, len(selection), expected)
	}
}
