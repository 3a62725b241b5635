package hlsformat

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
)

// summarizePlaylist keeps the media sequence number, keys, initialization sections, gaps and URIs.
func summarizePlaylist(playlist MediaPlaylist) string {
	lines := regexp.MustCompile(`(?m)^(#EXT-X-(MEDIA-SEQUENCE|KEY|MAP|GAP).*|[^#].*)$`).FindAllString(string(playlist.Render()), -1)
	return strings.NewReplacer("#EXT-X-", "", "METHOD=", "", "URI=", "", `"`, "").Replace(strings.Join(lines, " "))
}

func formatKeys(attributeLists ...string) (keys string) {
	for _, attributes := range attributeLists {
		keys += "#EXT-X-KEY:METHOD=" + attributes + "\n"
	}
	return keys
}

func TestKeyTagsPrecedeTheirSegments(t *testing.T) {
	first, second := formatKeys(`AES-128,URI="a"`), formatKeys(`AES-128,URI="b"`)
	oneFormat, twoFormats := formatKeys(`SAMPLE-AES,KEYFORMAT="x"`), formatKeys(`SAMPLE-AES,KEYFORMAT="x"`, `SAMPLE-AES,KEYFORMAT="y"`)
	for expected, renditions := range map[string][]media.Rendition{
		"1.bin KEY:AES-128,a 2.bin KEY:NONE GAP 3.bin KEY:AES-128,a 4.bin KEY:AES-128,b 5.bin KEY:NONE 6.bin": {
			{Length: 9}, {Length: 9, Keys: first}, {}, {Length: 9, Keys: first}, {Length: 9, Keys: second}, {Length: 9},
		},
		"MAP:init-0.mp4 KEY:AES-128,a 1.bin":               {{Length: 9, InitLength: 1, Keys: first}},
		"KEY:AES-128,a MAP:init-0.mp4 KEY:AES-128,b 1.bin": {{Length: 9, InitLength: 1, InitKeys: first, Keys: second}},
		"KEY:SAMPLE-AES,KEYFORMAT=x KEY:SAMPLE-AES,KEYFORMAT=y MAP:init-0.mp4 1.bin KEY:NONE KEY:SAMPLE-AES,KEYFORMAT=x 2.bin": {
			{Length: 9, InitLength: 1, Keys: twoFormats}, {Length: 9, InitLength: 1, Keys: oneFormat},
		},
	} {
		var playlist MediaPlaylist
		for index := range renditions {
			playlist.Entries = append(playlist.Entries, &media.Entry{Sequence: uint64(index + 1), Renditions: renditions[index : index+1]})
		}
		if actual := summarizePlaylist(playlist); actual != "MEDIA-SEQUENCE:1 "+expected {
			t.Errorf("the playlist has %s, expected %s", actual, expected)
		}
	}
}

func TestTrackPlaylistListsEachFile(t *testing.T) {
	var playlist MediaPlaylist
	for index, track := range []media.Track{
		{IsDeferred: true, SequenceOffset: 3},
		{Rendition: media.Rendition{Length: 9}, Files: []media.File{{Length: 4}, {}, {Length: 5, Keys: formatKeys("SAMPLE-AES")}}, SequenceOffset: 2},
		{Rendition: media.Rendition{Length: 9}, SequenceOffset: 4},
	} {
		track.Container = media.ContainerPackedAudio
		playlist.Entries = append(playlist.Entries, &media.Entry{Sequence: uint64(index + 10), Renditions: make([]media.Rendition, 2), Program: media.Program{Tracks: []media.Track{track}}})
		playlist.Track.TrackID = presentation.FormatTrackID(&track)
	}
	if actual, expected := summarizePlaylist(playlist), "MEDIA-SEQUENCE:13 11.aac GAP 11-1.aac KEY:SAMPLE-AES 11-2.aac KEY:NONE 12.aac"; actual != expected {
		t.Errorf("the playlist has %s, expected %s", actual, expected)
	}
	file, _ := ParseFile(playlist.Track.TrackID, "11-2.aac")
	if actual, _ := file.Locate(file.FindEntry(playlist.Entries)); actual != (Location{SegmentIndex: 2, Start: 4, End: 9, ContentType: "audio/aac"}) {
		t.Errorf("11-2.aac is at %+v, expected bytes 4 to 9 of segment 2", actual)
	}
}

func TestSubstituteIsDecodable(t *testing.T) {
	plain := media.Rendition{Length: 1, Layout: 1}
	encrypt := func(layout uint32, attributes string) media.Rendition {
		return media.Rendition{Length: 1, Layout: layout, Keys: formatKeys(attributes)}
	}
	for name, test := range map[string]struct {
		renditions         []media.Rendition
		maxIndex, expected int
	}{
		"uniform ladder":       {[]media.Rendition{plain, plain, plain}, 1, 1},
		"no limit":             {[]media.Rendition{plain, plain}, 1, 1},
		"other codec at limit": {[]media.Rendition{plain, {Length: 1, Layout: 2}, plain}, 1, 0},
		"other audio below":    {[]media.Rendition{{Length: 1, Layout: 2}, plain, plain}, 0, 1},
		"gap at limit":         {[]media.Rendition{plain, {Layout: 1}, plain}, 1, 0},
		"other video range":    {[]media.Rendition{plain, {Length: 1, Layout: 1, Attributes: "VIDEO-RANGE=PQ"}}, 0, 1},
		"other key":            {[]media.Rendition{encrypt(1, `SAMPLE-AES,URI="sd"`), encrypt(1, `SAMPLE-AES,URI="hd"`)}, 0, 1},
		"other IV":             {[]media.Rendition{encrypt(1, "SAMPLE-AES,IV=0x01"), encrypt(1, "SAMPLE-AES,IV=0x02")}, 0, 0},
		"encrypted layout":     {[]media.Rendition{encrypt(0, "AES-128"), encrypt(0, "AES-128")}, 0, 1},
	} {
		if actual := ChooseSubstitute(&media.Entry{Renditions: test.renditions}, len(test.renditions)-1, test.maxIndex); actual != test.expected {
			t.Errorf("%s: rendition %d, expected %d", name, actual, test.expected)
		}
	}
}

func TestPlayerAbilities(t *testing.T) {
	for _, test := range []struct {
		agent, destination string
		// expected holds whether the player fails over, and takes substitutes in MPEG-TS and in fMP4.
		expected [3]bool
	}{
		{"Mozilla/5.0 Chrome/156.0", "empty", [3]bool{true, true, true}},
		{"Mozilla/5.0 Chrome/156.0", "video", [3]bool{false, true, true}},
		{"Lavf/59.27.100", "", [3]bool{false, true, false}},
		{"libmpv", "", [3]bool{false, true, false}},
		{"VLC/3.0.24 LibVLC/3.0.24", "", [3]bool{false, true, false}},
		{"AppleCoreMedia/1.0.0", "", [3]bool{true, false, false}},
		{"Dalvik/2.1.0", "", [3]bool{true, true, false}},
	} {
		header := http.Header{"User-Agent": {test.agent}}
		if test.destination != "" {
			header["Sec-Fetch-Dest"], header["Sec-Fetch-Mode"] = []string{test.destination}, []string{"cors"}
		}
		player := ClassifyPlayer(header)
		if actual := [3]bool{!player.IsPinned(), player.CanSubstitute(media.ContainerMPEGTS), player.CanSubstitute(media.ContainerFMP4)}; actual != test.expected {
			t.Errorf("header %v gives %v, expected %v", header, actual, test.expected)
		}
	}
}

func TestLibavformatIsRecognizedWithAnyUserAgent(t *testing.T) {
	for _, test := range []struct {
		header   http.Header
		expected Player
	}{
		{http.Header{"User-Agent": {"Recorder/1"}}, PlayerLibavformat},
		{http.Header{"User-Agent": {"Mozilla/5.0 Chrome/156.0"}, "Origin": {"https://example.com"}}, PlayerLibavformat},
		{http.Header{"User-Agent": {"GStreamer souphttpsrc"}}, PlayerGStreamer},
		{http.Header{"User-Agent": {"AppleCoreMedia/1.0.0"}}, PlayerApple},
	} {
		test.header.Set("Icy-MetaData", "1")
		if actual := ClassifyPlayer(test.header); actual != test.expected || actual.GetProfile(false).SkipsBacklog() {
			t.Errorf("header %v gives player %d, expected %d, which skips no backlog", test.header, actual, test.expected)
		}
	}
}

func TestLiveStartIsInsideLagLimit(t *testing.T) {
	newest := &media.Entry{TargetDuration: 2 * time.Second}
	for age := time.Duration(0); age <= newest.TargetDuration; age += 50 * time.Millisecond {
		var offset float64
		_, err := fmt.Sscanf(FormatPositionTag(newest, ChooseLivePosition(newest, age, 0)), "#EXT-X-START:TIME-OFFSET=%f,PRECISE=YES\n", &offset)
		if peakLag := age.Seconds() - offset; err != nil || peakLag > 6 || peakLag < 4.75 {
			t.Errorf("age %s: the lag at the next save is %.2f s with error %v, expected 4.75 to 6 s", age, peakLag, err)
		}
	}
}

func TestSlowStartOnALongPathStaysInsideLagLimit(t *testing.T) {
	const roundTrip, startDuration = 80 * time.Millisecond, 1400 * time.Millisecond
	newest := &media.Entry{Start: time.Minute, Duration: 2 * time.Second, TargetDuration: 2 * time.Second}
	for age := time.Duration(0); age <= newest.TargetDuration; age += 50 * time.Millisecond {
		listedDuration := newest.GetEnd() - ChooseLivePosition(newest, age, roundTrip)
		if peakLag := age + listedDuration + startDuration; peakLag > 6500*time.Millisecond || listedDuration < 3*time.Second {
			t.Errorf("age %s: a lag of %s with %s to play, expected at most 6.5s and at least 3s", age, peakLag, listedDuration)
		}
	}
}

func TestTargetDurationCoversTheFilesOfATrack(t *testing.T) {
	entries := listEntriesWithAudio()
	entries[1].Tracks[0].Files = []media.File{{Length: 3, Duration: 3008 * time.Millisecond}}
	playlist := MediaPlaylist{Presentation: presentation.New(entries), Track: presentation.Track{TrackID: presentation.FormatTrackID(&entries[0].Tracks[0])}}
	if text := string(playlist.Render()); !strings.Contains(text, "TARGETDURATION:3\n") {
		t.Errorf("expected a target duration of 3 in\n%s", text)
	}
}

func TestEndedAudioOfAScriptPlayerIsAsLongAsItsVideo(t *testing.T) {
	for startOffset, expected := range map[time.Duration]string{-21 * time.Millisecond: "1.979", 0: "2.000", 21 * time.Millisecond: "2.021"} {
		entries := listEntriesWithAudio()
		entries[0].Tracks[0].Files, entries[2].IsEnd = []media.File{{Length: 3, StartOffset: startOffset, Duration: 2*time.Second - startOffset}}, true
		file, _ := ParseFile(presentation.FormatTrackID(&entries[0].Tracks[0]), "replay-0-0-script.m3u8")
		playlist := NewReplayPlaylist(entries, 0, 0, &file)
		if text := string(playlist.Render()); !strings.HasSuffix(text, expected+",\n8.m4s\n#EXT-X-ENDLIST\n") {
			t.Errorf("start offset %v: expected a last duration of %s in\n%s", startOffset, expected, text)
		}
	}
}

func TestDiscontinuityTagsAreBounded(t *testing.T) {
	entries := listEntriesWithAudio()
	entries[2].Discontinuity = 1 << 20
	if length := len((&MediaPlaylist{Presentation: presentation.New(entries)}).Render()); length > 4096 {
		t.Errorf("a playlist of 3 entries has %d bytes", length)
	}
}
