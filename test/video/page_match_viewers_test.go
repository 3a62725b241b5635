package video_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/client/gateway"
	"github.com/bolero-sports/spillway/client/mobile"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/testutil/browsertest"
)

// match starts the viewers of TestWholeMatch. Each renews a short token.
type match struct {
	*broadcast
	browser                  *browsertest.Page
	applicationURL, tokenURL string
	readers                  sync.WaitGroup
	// decoded holds the frames of each segment, by its bytes. Only the test's goroutine uses it.
	decoded map[string][]observation
}

func newMatch(d *deployment) *match {
	m := &match{broadcast: d.newBroadcast(d.t, "match"), decoded: map[string][]observation{}}
	d.t.Cleanup(m.readers.Wait)
	m.applicationURL, _, _ = strings.Cut(d.servePackedApplication()(""), "#")
	backend := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Access-Control-Allow-Origin", "*")
		audience := map[string]auth.Audience{"hls": auth.AudienceHLS, "udp": auth.AudienceUDP}[request.FormValue("protocol")]
		fmt.Fprint(writer, m.mintSessionToken(audience, request.FormValue("subject")))
	}))
	d.t.Cleanup(backend.Close)
	options := browsertest.TrustKey(testutil.RequireValue(browsertest.FetchKeyDigest(d.getSteeringHost())))
	m.tokenURL, m.browser = backend.URL, browsertest.OpenPage(d.t, "about:blank", append(options, chromedp.Flag("autoplay-policy", "no-user-gesture-required"))...)
	return m
}

func (m *match) mintSessionToken(audience auth.Audience, subject string) string {
	return testutil.RequireValue(auth.MintToken(testutil.RequireValue(m.GetSecrets().ReadTokenKeys())[0], auth.Claims{
		Audience: audience, Subject: subject, Channels: []string{m.channel},
		ExpiresAt: time.Now().Add(matchSessionDuration / 2), SessionExpiresAt: time.Now().Add(matchSessionDuration),
	}))
}

func (m *match) newClientOptions(options client.Options) client.Options {
	subject := rand.Text()
	options.Channel, options.Audio, options.Transport = m.channel, "es", client.TransportUDP
	options.Regions, options.Token = []client.Region{{Steering: []string{m.getSteeringHost()}}}, m.mintSessionToken(auth.AudienceUDP, subject)
	options.RefreshToken = func(context.Context) (string, error) { return m.mintSessionToken(auth.AudienceUDP, subject), nil }
	return options
}

// decodeSegment returns each frame of segment, with the mean frequency of its sound.
func (m *match) decodeSegment(segment string) []observation {
	if frames, isDecoded := m.decoded[segment]; isDecoded {
		return frames
	}
	const width, frameLength, sampleRate = 24, 24 * 2 * 3 / 2, 8000
	decoder := m.newFFmpeg("-y -i - -map 0:v -s 24x2 -fps_mode passthrough -f rawvideo - -map 0:a -ar", fmt.Sprint(sampleRate), "-f s8 sound.raw")
	decoder.Stdin = strings.NewReader(segment)
	pictures, sound := testutil.RequireValue(decoder.Output()), []byte(m.readFile("sound.raw"))
	for index := range sound {
		sound[index] >>= 7
	}
	frequency := float64(bytes.Count(sound, []byte{0, 1})) * sampleRate / float64(max(len(sound), 1))
	if len(sound) < sampleRate/2 { // The encoder's padding would distort the mean.
		frequency = 0
	}
	parseDigit := func(luma byte) int { return int(math.Round((float64(luma) - firstDigitLuma) / digitLumaStep)) }
	for frame := range slices.Chunk(pictures, frameLength) {
		m.decoded[segment] = append(m.decoded[segment], observation{Second: 256*parseDigit(frame[0]) + 16*parseDigit(frame[width/2]) + parseDigit(frame[width-1]), Frequency: frequency})
	}
	return m.decoded[segment]
}

// outputLog holds the segments and notices of a viewer outside the browser. It is safe for concurrent use.
type outputLog struct {
	mutex   sync.Mutex
	outputs []viewerOutput
}

type viewerOutput struct{ segment, notice string }

func (l *outputLog) addOutput(output viewerOutput) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.outputs = append(l.outputs, output)
}

func (m *match) newLoggedViewer(name, pattern string) (*outputLog, matchViewer) {
	log := new(outputLog)
	return log, matchViewer{name, pattern, func() (observations []observation) {
		log.mutex.Lock()
		outputs := log.outputs
		log.mutex.Unlock()
		for _, output := range outputs {
			if output.notice != "" {
				observations = append(observations, observation{Notice: output.notice})
			} else {
				observations = append(observations, m.decodeSegment(output.segment)...)
			}
		}
		return observations
	}}
}

func (m *match) startClient(name, pattern string, options client.Options) (*client.Stream, matchViewer) {
	stream := testutil.RequireValue(client.OpenStream(m.t.Context(), m.newClientOptions(options)))
	m.t.Cleanup(stream.Close)
	log, viewer := m.newLoggedViewer(name, pattern)
	m.readers.Go(func() {
		for hasStarted := false; ; {
			event, err := stream.ReadEvent(m.t.Context())
			switch event := event.(type) {
			case nil:
				log.addOutput(viewerOutput{notice: err.Error()})
				return
			case client.Segment:
				hasStarted = true
				log.addOutput(viewerOutput{segment: string(event.Data)})
			case client.Skip:
				log.addOutput(viewerOutput{notice: "skip"})
			case client.End:
				log.addOutput(viewerOutput{notice: "end"})
			case client.RetryAfter:
				if hasStarted && event.Cause == nil { // The first client waits for the channel, and one from the background for a token.
					log.addOutput(viewerOutput{notice: "refusal"})
				}
			}
		}
	})
	return stream, viewer
}

// readGateway plays the part of a stock player until the playlist ends. It repeats requests that a suspended gateway refuses.
func (m *match) readGateway(log *outputLog, url, userAgent string) {
	fetchFile := func(url string) (body string) {
		for status := 0; status != http.StatusOK && m.t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
			request := testutil.RequireValue(http.NewRequestWithContext(m.t.Context(), http.MethodGet, url, nil))
			request.Header.Set("User-Agent", userAgent)
			status, body = testutil.SendRequest(m.client, request)
		}
		return body
	}
	playlistNames, isRead := listURIs([]byte(fetchFile(url))), map[string]bool{}
	for initSection := ""; m.t.Context().Err() == nil; {
		playlistURL := resolveURI(url, playlistNames[0])
		for line := range strings.SplitSeq(fetchFile(playlistURL), "\n") {
			switch initName := mapPattern.FindStringSubmatch(line); {
			case isRead[line] || line == "" || m.t.Context().Err() != nil:
			case initName != nil:
				initSection = fetchFile(resolveURI(playlistURL, initName[1]))
				continue
			case line == "#EXT-X-ENDLIST":
				log.addOutput(viewerOutput{notice: "end"})
				return
			case strings.HasSuffix(line, `REASON="end"`):
				log.addOutput(viewerOutput{notice: "end"})
			case strings.HasPrefix(line, "#EXT-X-SPILLWAY-SKIP"):
				log.addOutput(viewerOutput{notice: "skip"})
			case line[0] != '#':
				log.addOutput(viewerOutput{segment: initSection + fetchFile(resolveURI(playlistURL, line))})
			}
			isRead[line] = true
		}
	}
}

// startGatewayViewer reads a gateway as libavformat does, for which it converts the segments.
func (m *match) startGatewayViewer(name, pattern, query string) matchViewer {
	log, viewer := m.newLoggedViewer(name, pattern)
	started := testutil.RequireValue(gateway.Start(gateway.Options{
		Stream: m.newClientOptions(client.Options{}), HandleError: func(err error) { log.addOutput(viewerOutput{notice: err.Error()}) },
	}))
	m.t.Cleanup(started.Close)
	m.readers.Go(func() { m.readGateway(log, started.GetURL()+query, "Lavf") })
	return viewer
}

// mobileApplication implements mobile.TokenProvider and mobile.Listener.
type mobileApplication struct {
	match   *match
	log     *outputLog
	subject string
}

func (a mobileApplication) FetchToken() (string, error) {
	return a.match.mintSessionToken(auth.AudienceUDP, a.subject), nil
}

func (a mobileApplication) OnEvent(event *mobile.Event) {
	if event.Kind == mobile.KindRetryAfter && event.Detail == "" || event.Kind == mobile.KindDenied || event.Kind == mobile.KindError {
		a.log.addOutput(viewerOutput{notice: event.Kind + " " + event.Detail})
	}
}

// startMobile plays live if startSequence is 0.
func (m *match) startMobile(name, pattern string, startSequence int64) (*mobile.Player, matchViewer) {
	log, viewer := m.newLoggedViewer(name, pattern)
	config, application := mobile.NewConfig(m.channel), mobileApplication{m, log, rand.Text()}
	config.AddRegion("", m.getSteeringHost())
	player := testutil.RequireValue(mobile.Start(config, application, application))
	m.t.Cleanup(player.Stop)
	url := player.GetURL(0, "es", "")
	if startSequence > 0 {
		url = player.GetSegmentURL(startSequence, "es", "")
	}
	m.readers.Go(func() { m.readGateway(log, url, "ExoPlayer") })
	return player, viewer
}

// observeMatch collects a page's observations. It takes firstDigitLuma and digitLumaStep.
const observeMatch = `
	window.observations = [];
	const canvas = new OffscreenCanvas(24, 1).getContext("2d", { willReadFrequently: true });
	const audio = new AudioContext(), analyser = new AnalyserNode(audio, { smoothingTimeConstant: 0 }), levels = new Float32Array(analyser.frequencyBinCount);
	audio.createMediaElementSource(video).connect(analyser).connect(audio.destination);
	video.muted = false;
	let sampleTime = performance.now();
	setInterval(() => {
		const elapsedSeconds = (performance.now() - sampleTime) / 1000;
		sampleTime = performance.now();
		if (video.readyState < video.HAVE_CURRENT_DATA || video.paused) return;
		canvas.clearRect(0, 0, 24, 1);
		canvas.drawImage(video, 0, 0, 24, 1);
		const [high, middle, low] = [3, 12, 20].map((x) => Math.round((16 + canvas.getImageData(x, 0, 1, 1).data[1] * 219 / 255 - %d) / %d));
		analyser.getFloatFrequencyData(levels);
		const peak = Math.max(...levels), frequency = peak > -45 ? levels.indexOf(peak) * audio.sampleRate / analyser.fftSize : 0;
		const { edge, transport } = player.getStatus();
		// The sampling can miss the last second of a half, which may have one frame.
		if (high >= 0) observations.push({ second: 256 * high + 16 * middle + low, frequency, elapsedSeconds: elapsedSeconds + 1, edge, transport });
	}, 200);
	player.addEventListener("notice", ({ detail: { kind } }) => ["jump", "skip", "refusal"].includes(kind) && observations.push({ notice: kind }));
	player.addEventListener("status", ({ detail: { state, error } }) => (error || state === "ended") && observations.push({ notice: error?.code ?? "end" }));`

// joinCDN makes steering place a page on the CDN.
const joinCDN = `
	const { fetch: fetchOriginal } = window;
	window.fetch = (url, init) => fetchOriginal(String(url).replace(/(index\.m3u8\?.*start=)\w+/, "$1cdn"), init);`

// matchPage is an idle player for one path: "hls", "webtransport" or "cdn".
type matchPage struct {
	*playerPage
	name, path string
}

func (m *match) openPages(role string, paths []string) (pages []matchPage) {
	for _, path := range paths {
		page := matchPage{&playerPage{m.browser.OpenWindow("about:blank"), m.deployment}, fmt.Sprintf("the %s page on %s", role, path), path}
		setupScript := recordNotices + fmt.Sprintf(`window.extraOptions = { getToken: async (protocol) => (await fetch("%s?subject=%s&protocol=" + protocol)).text() };`, m.tokenURL, rand.Text())
		if path == "cdn" {
			path, setupScript = "hls", setupScript+joinCDN
		}
		options := map[string]any{"steering": []string{m.getSteeringHost()}, "channel": m.channel, "transport": path, "audio": "es", "startsIdle": true}
		page.Navigate(m.applicationURL+"#"+string(testutil.RequireValue(json.Marshal(options))), setupScript)
		page.WaitUntil("window.player")
		page.RunScript(fmt.Sprintf(observeMatch, firstDigitLuma, digitLumaStep))
		m.t.Cleanup(func() {
			m.t.Logf("%s: %s", page.name, browsertest.Evaluate[string](page.Page, "JSON.stringify([player.getStatus(), notices])"))
		})
		pages = append(pages, page)
	}
	return pages
}

func runInPages(pages []matchPage, script string) {
	for _, page := range pages {
		page.RunScript(script)
	}
}

func startPages(pages []matchPage, pattern, startScript string) (viewers []matchViewer) {
	runInPages(pages, startScript)
	for _, page := range pages {
		pattern := pattern
		if page.path == "cdn" && pattern == joiningPattern { // The cached playlist can still be that of the first half.
			pattern = `^\$?` + pattern[1:]
		}
		viewers = append(viewers, matchViewer{page.name, pattern, func() []observation { return browsertest.Evaluate[[]observation](page.Page, "observations") }})
	}
	return viewers
}
