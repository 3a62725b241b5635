package ingest

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/Eyevinn/mp4ff/mp4"

	"github.com/bolero-sports/spillway/internal/publisher/ingest/translate"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// describeAlternates returns a line for each alternate track that ingest reads from declarations.
func describeAlternates(declarations ...translate.Declaration) (lines []string, parsed ladder) {
	parsed, _ = parseLadder("final", upload{path: "master.m3u8", body: translate.RenderMultivariant(declarations)})
	for _, track := range parsed.Alternates {
		lines = append(lines, fmt.Sprintf("%s|%s|%s|%t|%s", track.Group, track.Name, track.Language, track.IsDefault, regexp.MustCompile(`,?AUTOSELECT=YES,?`).ReplaceAllString(track.Attributes, "")))
	}
	return lines, parsed
}

func TestMPDDeclaresCaptionsAudioDescriptionAndBitrates(t *testing.T) {
	const role = `<Role schemeIdUri="urn:mpeg:dash:role:2011" value="main"/>`
	mpd := testutil.RequireValue(translate.ParseMPD("live.mpd", []byte(`<MPD type="dynamic"><Period><SegmentTemplate media="$RepresentationID$-$Number$.m4s" duration="2"/>
		<AdaptationSet contentType="video"><Accessibility schemeIdUri="urn:scte:dash:cc:cea-608:2015" value="eng;spa"/>
			<Accessibility schemeIdUri="urn:scte:dash:cc:cea-708:2015" value="2=lang:ger,war:1"/><Accessibility schemeIdUri="urn:mpeg:dash:role:2011" value="sign"/>
			<Representation id="low" bandwidth="1000"/><Representation id="high" bandwidth="2000"/></AdaptationSet>
		<AdaptationSet contentType="audio" lang="eng" codecs="mp4a.40.2">`+role+`<Representation id="a64" bandwidth="64000"/><Representation id="a128" bandwidth="128000"/></AdaptationSet>
		<AdaptationSet contentType="audio" lang="eng" codecs="mp4a.40.2">`+role+`<Accessibility schemeIdUri="urn:tva:metadata:cs:AudioPurposeCS:2007" value="1"/><Representation id="ad"/></AdaptationSet>
		<AdaptationSet contentType="audio" lang="pt-BR" codecs="mp4a.40.2">`+role+`<Representation id="pt"/></AdaptationSet></Period></MPD>`)))
	var declarations []translate.Declaration
	for _, track := range mpd.Tracks {
		declarations = append(declarations, track.Declaration)
	}
	actual, parsed := describeAlternates(declarations...)
	if expected := []string{
		`captions|eng CC1|en|false|INSTREAM-ID="CC1"`, `captions|spa CC3|es|false|INSTREAM-ID="CC3"`, `captions|ger SERVICE2|de|false|INSTREAM-ID="SERVICE2"`,
		"audio-mp4a|eng|en|true|", "audio-mp4a|eng 2|en|false|", `audio-mp4a|eng 3|en|false|CHARACTERISTICS="public.accessibility.describes-video"`, "audio-mp4a|pt-BR|pt-BR|false|",
	}; !slices.Equal(actual, expected) {
		t.Errorf("got the tracks\n%s\nexpected\n%s", strings.Join(actual, "\n"), strings.Join(expected, "\n"))
	}
	if first := parsed.Variants[0]; first.AudioGroup != "audio-mp4a" || !strings.Contains(first.Attributes, `CLOSED-CAPTIONS="captions"`) {
		t.Errorf("got the variant %+v, expected the audio group and the captions", first)
	}
	if len(mpd.Omissions) != 1 || !strings.Contains(mpd.Omissions[0], `"sign"`) {
		t.Errorf("got the omissions %q, expected the sign language", mpd.Omissions)
	}
}

// Shaka Player merges variants that differ only in AUDIO, and then finds no audio.
func TestAudioBitratesOfAnMPDShareOneGroupWithAllLanguages(t *testing.T) {
	mpd := testutil.RequireValue(translate.ParseMPD("live.mpd", []byte(`<MPD type="dynamic"><Period><SegmentTemplate media="$RepresentationID$-$Number$.m4s" duration="2"/>
		<AdaptationSet contentType="video"><Representation id="video" bandwidth="400000"/></AdaptationSet>
		<AdaptationSet contentType="audio" lang="eng" codecs="mp4a.40.2"><Representation id="a128" bandwidth="128000"/><Representation id="a64" bandwidth="64000"/></AdaptationSet>
		<AdaptationSet contentType="audio" lang="spa" codecs="mp4a.40.2"><Representation id="es" bandwidth="96000"/></AdaptationSet></Period></MPD>`)))
	var declarations []translate.Declaration
	for _, track := range mpd.Tracks {
		declarations = append(declarations, track.Declaration)
	}
	actual, _ := describeAlternates(declarations...)
	if expected := []string{"audio-mp4a|eng|en|false|", "audio-mp4a|eng 2|en|false|", "audio-mp4a|spa|es|false|"}; !slices.Equal(actual, expected) {
		t.Errorf("got the tracks %q, expected %q", actual, expected)
	}
	if text := translate.RenderMultivariant(declarations); bytes.Count(text, []byte("#EXT-X-STREAM-INF")) != 1 {
		t.Errorf("got the playlist\n%sexpected one variant", text)
	}
}

func TestCMAFHeaderDeclaresLanguageLabelAndRole(t *testing.T) {
	for expected, hasLabels := range map[string]bool{
		"audio-opus|spa|es|false|CHANNELS=\"2\"": false, `audio-opus|Narrado|es-MX|false|CHANNELS="2"CHARACTERISTICS="public.accessibility.describes-video"`: true,
	} {
		section := testutil.RequireValue(mp4.DecodeFile(bytes.NewReader(newCMAFSources(50, 0)[2].encodeHeader()))).Init
		trak := section.Moov.Trak
		if trak.Mdia.Mdhd.SetLanguage("spa"); hasLabels {
			userData := &mp4.UdtaBox{}
			userData.AddChild(&mp4.KindBox{SchemeURI: "urn:mpeg:dash:role:2011", Value: "description"})
			userData.AddChild(&mp4.LablBox{Language: "es", Label: "Narrado"})
			trak.AddChild(userData)
			trak.Mdia.AddChild(mp4.CreateElng("es-MX"))
		}
		track := translate.CMAFTrack{Directory: "audio"}
		for _, box := range []mp4.Box{section.Ftyp, section.Moov} {
			var buffer bytes.Buffer
			testutil.RequireSuccess(t, box.Encode(&buffer))
			testutil.RequireSuccess(t, track.AddBox(box.Type(), buffer.Bytes()))
		}
		if actual, _ := describeAlternates(translate.Declaration{PlaylistURI: "video.m3u8", Kind: translate.KindVideo}, track.Declaration); !slices.Equal(actual, []string{expected}) {
			t.Errorf("got the tracks %q, expected %q", actual, expected)
		}
	}
}

func TestBrandLmsgMarksAllChunksOfItsSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, source := startFormatPublisher(t), newCMAFSources(50, 0)[0]
		body := source.encodeHeader()
		for index := 0; index < 150; index += 10 {
			if index == 100 {
				body = append(body, "\x00\x00\x00\x14stypcmfs\x00\x00\x00\x00lmsg"...)
			}
			body = append(body, source.encodeFragment(index, 10)...)
		}
		p.expectAccepted("Streams(low.cmfv)", body)
		time.Sleep(time.Minute)
		if actual, expected := p.sink.formatTimeline(), "|2x 2x 2x"; actual != expected || p.sink.countEnds() != 1 {
			t.Errorf("got the timeline %q and %d ends, expected %q and one", actual, p.sink.countEnds(), expected)
		}
	})
}

func TestMPDWithAnEmptyTimelineNeedsNoFurtherVersion(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		const segmentCount = 12
		p, encoder := startFormatPublisher(t), newRandomDASHEncoder(random)
		encoder.hasTimeline, encoder.usesTime = true, random.IntN(3) > 0
		sendEmptyMPD := func(mpdType string) {
			p.expectAccepted(encoder.directory+"live.mpd", regexp.MustCompile(`<S [^>]*>`).ReplaceAll(encoder.formatMPD(0, mpdType), nil))
		}
		for _, source := range encoder.sources {
			p.expectAccepted(encoder.directory+source.name+"/init.mp4", source.encodeHeader())
		}
		sendEmptyMPD("dynamic")
		crashSegment, listsAtEnd := chooseValue(random, 6, -1), random.IntN(2) == 0
		t.Logf("%+v, crash at %d, final timeline %t", encoder, crashSegment, listsAtEnd)
		for segment := range segmentCount {
			if time.Sleep(dashSegmentLength * sampleDuration); segment == crashSegment {
				p.crashAndRestart()
			}
			for _, source := range encoder.sources {
				p.expectAccepted(encoder.formatSegmentPath(source, segment), source.encodeFragment(segment*dashSegmentLength, dashSegmentLength))
			}
		}
		if listsAtEnd {
			p.expectAccepted(encoder.directory+"live.mpd", encoder.formatMPD(segmentCount, "static"))
		} else {
			sendEmptyMPD("static")
		}
		time.Sleep(time.Minute)
		p.expectSamples(encoder.sources, 0, segmentCount*dashSegmentLength)
		if crashSegment < 0 {
			p.expectOneCleanStream()
		}
	})
}
