package video_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/video"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// playerScripts use each library's own API, with $ for the viewer.
var playerScripts = map[string]struct{ listLanguages, selectSpanish, observeTags string }{
	"hls.js": {
		`[...new Set($.player.audioTracks.map((track) => track.lang))].sort().join()`,
		`$.player.setAudioOption({lang: "es"}); $.player.subtitleTrack = 0; $.player.subtitleDisplay = true;
		 $.player.on(Hls.Events.FRAG_BUFFERED, (_, {frag}) => { if (frag.type === "audio") $.audioURL = frag.url; })`,
		`$.player.on(Hls.Events.LEVEL_LOADED, (_, {details}) => { $.hasCue ||= "break" in details.dateRanges; })`,
	},
	"Shaka Player": {
		`$.player.getAudioTracks().map((track) => track.language).sort().join()`,
		`$.player.selectAudioTrack($.player.getAudioTracks().find((track) => track.language === "es")); $.player.selectTextTrack($.player.getTextTracks()[0]);
		 $.player.getNetworkingEngine().registerResponseFilter((_, {uri}) => { if (/audio-.*\.(ts|m4s)/.test(uri)) $.audioURL = uri; })`,
		`$.player.getNetworkingEngine().registerResponseFilter((_, {data}) => { $.hasCue ||= new TextDecoder().decode(data).includes('ID="break"'); })`,
	},
}

// encodeBroadcast writes a minute of five renditions and two languages, and returns the arguments that push it with subtitles.
func (b *broadcast) encodeBroadcast(container string) []string {
	subtitles, encoding, streamMap := "WEBVTT\n", "", ""
	for second := range 60 {
		subtitles += fmt.Sprintf("\n00:%02d.000 --> 00:%02[1]d.900\nSecond %[1]d\n", second)
	}
	b.writeFile("in.vtt", subtitles)
	for index, rendition := range renditions {
		encoding += fmt.Sprintf(" -map 0 -s:v:%[1]d %[2]dx%[3]d -b:v:%[1]d %[4]d", index, rendition.Width/2, rendition.Height/4*2, rendition.Bitrate/4)
		streamMap += fmt.Sprintf("v:%d,agroup:a%s~", index, map[bool]string{true: ",s:0,sgroup:s"}[index == 0])
	}
	b.runFFmpeg(pictureInput, toneInput, "-t 60", strings.Replace(x264Flags, "-b:v 60k", "", 1), encoding, "-g 50 -map 1 -map 1 -c:a aac -b:a 32k in.mp4")
	return []string{
		"-re -i in.mp4 -i in.vtt -map 0 -map 1 -c copy -c:s webvtt -hls_flags program_date_time", pushFlags, segmentFlags[container],
		"-var_stream_map", streamMap + "a:0,agroup:a,language:es~a:1,agroup:a,language:en,default:yes URL/%v/index.m3u8",
	}
}

func TestStockPlayersChangeLanguageAndOutliveTheEncoder(t *testing.T) {
	t.Parallel()
	for container := range containers {
		t.Run(container, func(t *testing.T) {
			reserveCores(t)
			d := startDeploymentWithOptions(t, video.Options{EdgeCount: 2, EdgeCapacity: units.Gbps, MaxViewers: 100, OmitsEncoder: true})
			b := d.newBroadcast(t, video.Channel)
			b.insertProxy(insertCues(6))
			arguments := b.encodeBroadcast(container)
			primary := b.newFFmpeg(arguments...)
			b.startProgram(primary)
			time.Sleep(3 * time.Second)
			b.startProgram(b.newFFmpeg(arguments...))
			testutil.WaitUntil(t, "three segments are saved", func() bool {
				entries, _ := d.ListSavedEntries(t.Context())
				return len(entries) >= 3
			})
			spanishURL := expectMatch(t, "the multivariant playlist", string(d.fetchWithCacheControl(d.JoinURL, "no-store")), `LANGUAGE="es".*/(audio-\w+)/`)[1]

			viewers := d.openStockViewers()
			waitUntilAllPlay(viewers, 2)
			for _, v := range viewers {
				scripts := playerScripts[strings.Split(v.name, ",")[0]]
				if languages := v.getText(scripts.listLanguages); languages != "en,es" {
					t.Errorf("%s offers the languages %q, expected en and es", v.name, languages)
				}
				v.RunScript(v.expandScript(scripts.observeTags + ";" + scripts.selectSpanish + "; 0"))
			}
			for _, v := range viewers {
				v.WaitUntil(v.expandScript(fmt.Sprintf("$.audioURL?.includes(%q) && $.hasCue", spanishURL)))
				v.WaitUntil(v.expandScript(`[...$.video.textTracks].some((track) => [...track.activeCues ?? []].some((cue) => cue.text?.startsWith("Second")))`))
			}
			waitUntilAllPlay(viewers, 4)
			expectNoFreeze(t, viewers, "change of language")

			testutil.RequireSuccess(t, primary.Process.Kill())
			savedCount := len(d.listSavedEntries())
			testutil.WaitUntil(t, "the players have passed the takeover", func() bool { return len(d.listSavedEntries()) >= savedCount+6 })
			waitUntilAllPlay(viewers, 1)
			for _, v := range viewers {
				if freeze, errors := v.takeLongestFreeze(), v.getText("$.errors.join()"); freeze > 2*time.Second || errors != "" {
					t.Errorf("%s, takeover: a freeze of %s and the errors %q, expected at most one segment and none", v.name, freeze, errors)
				} else {
					t.Logf("%s, takeover: longest freeze %s", v.name, freeze)
				}
			}
		})
	}
}

func TestStockPlayersPlayANamedSingleLanguage(t *testing.T) {
	reserveCores(t)
	d := startDeploymentWithOptions(t, video.Options{EdgeCount: 2, EdgeCapacity: units.Gbps, MaxViewers: 100, OmitsEncoder: true})
	b := d.newBroadcast(t, video.Channel)
	b.startProgram(b.newFFmpeg("-readrate 1.5", pictureInput, toneInput, x264Flags, "-g 50 -c:a aac", pushFlags, segmentFlags["ts"],
		"-var_stream_map v:0,agroup:a~a:0,agroup:a,language:es URL/%v/index.m3u8"))
	testutil.WaitUntil(t, "the channel starts", func() bool {
		multivariant, _, err := d.fetchURL(d.JoinURL)
		return err == nil && strings.Contains(string(multivariant), `LANGUAGE="es"`)
	})
	viewers := d.openStockViewers()
	waitUntilAllPlay(viewers, 3)
	for _, v := range viewers {
		if length, errors := v.getNumber("$.video.webkitAudioDecodedByteCount"), v.getText("$.errors.join()"); length == 0 || errors != "" {
			t.Errorf("%s has decoded %v bytes of audio with the errors %q, expected sound and none", v.name, length, errors)
		}
	}
}
