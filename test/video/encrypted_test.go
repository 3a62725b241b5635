package video_test

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/testutil/broadcasttest"
)

// startEncryptedBroadcast pushes two renditions until options.Duration or the test ends. It returns the URL of the key server.
func (b *broadcast) startEncryptedBroadcast(options broadcasttest.Options) (keyURL string, wait func()) {
	findPackager(b.t)
	keyServer := httptest.NewServer(http.HandlerFunc(broadcasttest.HandleKeyRequest))
	b.t.Cleanup(keyServer.Close)
	options.IngestURL, options.KeyURL, options.RepositoryRoot, options.Directory = b.ingestURL, keyServer.URL, repositoryRoot, b.directory
	options.Renditions, options.LogOutput = []media.Rendition{renditions[1], renditions[2]}, b.t.Output()
	options.Niceness = encoderNiceness
	var push sync.WaitGroup
	push.Go(func() {
		if err := broadcasttest.PushStream(b.t.Context(), options); err != nil {
			b.t.Errorf("push the %s stream: %v", options.Method, err)
		}
	})
	b.t.Cleanup(push.Wait)
	return keyServer.URL, push.Wait
}

// playedFile is a segment with all that a player needs to decrypt it.
type playedFile struct {
	keys              string
	initSection, data []byte
}

// listPlayedFiles reads a media playlist as RFC 8216 says.
func listPlayedFiles(playlist []byte, fetch func(uri string) []byte) (files []playedFile) {
	var keys []string
	var initSection []byte
	getFormat := regexp.MustCompile(`KEYFORMAT="[^"]*"`).FindString
	for line := range strings.FieldsFuncSeq(string(playlist), func(r rune) bool { return r == '\n' }) {
		switch name, value, _ := strings.Cut(line, ":"); {
		case line == "#EXT-X-KEY:METHOD=NONE":
			keys = nil
		case name == "#EXT-X-KEY":
			keys = append(slices.DeleteFunc(keys, func(key string) bool { return getFormat(key) == getFormat(line) }), line)
		case name == "#EXT-X-MAP":
			initSection = fetch(strings.Split(value, `"`)[1])
		case line[0] != '#':
			files = append(files, playedFile{strings.Join(keys, "\n"), initSection, fetch(line)})
		}
	}
	return files
}

func joinKeyTags(keys []client.Key) string {
	var tags []string
	for _, key := range keys {
		tags = append(tags, key.Tag)
	}
	return strings.Join(tags, "\n")
}

func TestEncryptedBroadcastIsDeliveredByteForByte(t *testing.T) {
	checks := map[string]func(*broadcast){}
	for _, method := range []broadcasttest.Method{broadcasttest.AES128, broadcasttest.SampleAES, broadcasttest.CENC, broadcasttest.CBCS} {
		checks[string(method)] = func(b *broadcast) { checkEncryptedFiles(b, method) }
	}
	runBroadcasts(t, checks)
}

func checkEncryptedFiles(b *broadcast, method broadcasttest.Method) {
	var uploads sync.Map
	recordUpload := func(path string, body []byte) []byte {
		// The packager finally uploads each initialization section again, with the stream's duration.
		if _, isRepeat := uploads.LoadOrStore(path, body); isRepeat && strings.HasSuffix(path, ".m3u8") {
			uploads.Store(path, body)
		}
		return body
	}
	_, wait := b.startEncryptedBroadcast(broadcasttest.Options{
		Method: method, Duration: 14 * time.Second, ClearLead: 2 * time.Second, RewriteUpload: recordUpload,
		PackagerFlags: map[broadcasttest.Method][]string{broadcasttest.CBCS: {"--protection_systems=Widevine,PlayReady,FairPlay", "--hls_key_uri=skd://keys.test/1"}}[method],
	})
	wait()
	// The two renditions precede the languages en and es.
	var sent [4][]playedFile
	for index := range sent {
		getUpload := func(uri string) []byte {
			body, _ := uploads.Load(fmt.Sprint("/", index, "/", path.Base(uri)))
			data, _ := body.([]byte)
			return data
		}
		sent[index] = listPlayedFiles(getUpload("index.m3u8"), getUpload)
	}
	const count = 6
	expectFiles := func(receiver string, index int, received []playedFile) {
		keySets := map[string]bool{}
		for position, expected := range sent[index][:count] {
			if keySets[expected.keys] = true; position >= len(received) {
				b.t.Fatalf("%s has %d files of track %d, expected %d", receiver, len(received), index, count)
			}
			if actual := received[position]; actual.keys != expected.keys || !bytes.Equal(actual.data, expected.data) || !bytes.Equal(actual.initSection, expected.initSection) {
				b.t.Errorf("%s: file %d of track %d has %d+%d bytes and the keys %q, expected the encoder's %d+%d and %q", receiver, position, index,
					len(actual.initSection), len(actual.data), actual.keys, len(expected.initSection), len(expected.data), expected.keys)
			}
		}
		if delete(keySets, ""); len(keySets) < 2 {
			b.t.Errorf("the encoder has used %d keys for track %d, expected a rotation", len(keySets), index)
		}
	}
	video, audio := b.receiveEncryptedReplay(count + 1)
	expectFiles("the client", 0, video)
	expectFiles("the client", 3, audio)

	multivariant, _ := b.fetchReplay()
	playlistURLs := listURIs([]byte(multivariant))[:2]
	for _, language := range []string{"en", "es"} {
		playlistURLs = append(playlistURLs, expectMatch(b.t, "the multivariant playlist", multivariant, `TYPE=AUDIO.*LANGUAGE="`+language+`".*URI="(.*)"`)[1])
	}
	for index, playlistURL := range playlistURLs {
		base := testutil.RequireValue(url.Parse(playlistURL))
		expectFiles("an HLS player", index, listPlayedFiles(b.fetchWithCacheControl(playlistURL, "max-age=1"), func(uri string) []byte {
			return b.fetchWithCacheControl(testutil.RequireValue(base.Parse(uri)).String(), "max-age=7200, immutable")
		}))
	}

	watch := b.newCommand(executablePath, "watch", b.channel, "--config", b.GetConfigPath(), "--output out.ts --segments 6", fromStart)
	watch.Stderr = nil
	if output, err := watch.CombinedOutput(); err == nil || !strings.Contains(string(output), "is encrypted") {
		b.t.Errorf("watch --output has the error %v and printed %q, expected it to say that the channel is encrypted", err, output)
	}
}

// receiveEncryptedReplay returns the first files of the lowest rendition and of the Spanish audio.
func (b *broadcast) receiveEncryptedReplay(segmentCount int) (video, audio []playedFile) {
	stream := testutil.RequireValue(client.OpenStream(b.t.Context(), client.Options{
		Token: testutil.RequireValue(b.MintToken(auth.AudienceUDP, b.channel)), Channel: b.channel, Audio: "es", SeparateAudio: true, MaxBitrate: 1, StartSequence: 1,
		Regions: []client.Region{{Steering: []string{b.Config.Regions[0].Steering[0].ViewerAddress}}},
	}))
	defer stream.Close()
	defer time.AfterFunc(broadcastTimeout, func() { stream.Close() }).Stop()
	for len(video) < segmentCount {
		segment, isSegment := testutil.RequireValue(stream.ReadEvent(b.t.Context())).(client.Segment)
		if !isSegment {
			continue
		}
		video = append(video, playedFile{joinKeyTags(segment.Keys), segment.Data[:segment.InitLength], segment.Data[segment.InitLength:]})
		for _, track := range segment.Tracks {
			for _, file := range track.Files {
				audio = append(audio, playedFile{joinKeyTags(file.Keys), track.Data[:track.InitLength], track.Data[file.Offset:][:file.Length]})
			}
		}
	}
	return video, audio
}
