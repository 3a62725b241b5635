package hlsjoin

import (
	"cmp"
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/baseline/nginx"
	"github.com/bolero-sports/spillway/internal/bench/cluster"
	"github.com/bolero-sports/spillway/internal/bench/hlsplayer"
	"github.com/bolero-sports/spillway/internal/bench/testbed"
	"github.com/bolero-sports/spillway/internal/bench/video"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/node/secrets"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/system/process"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/testutil/broadcasttest"
)

const (
	liveEntryCount = 5
	// extensionLength stands for a public certificate's policies, URLs and transparency proofs, and makes an RSA chain 3 kB.
	extensionLength = 800
)

// syntheticPlan is the channel of scenarios/broadcast.yaml.
const syntheticPlan = `{"schedules": [{"channel": "picture", "bitrates": [400000, 1000000, 2500000, 5000000, 8000000], "segment_duration": 2000000000, "history": 12000000000,
	"min_size_factor": 0.8, "max_size_factor": 1.2, "audio_tracks": [{"language": "en", "bitrate": 64000}, {"language": "es", "bitrate": 64000}]}]}`

var serverAddress = netip.MustParseAddr("127.0.0.2")

// videoKilobitRates with the headers of MPEG-TS and the audio give the ladder of scenarios/broadcast.yaml.
var videoKilobitRates = []int{300, 890, 2360, 4810, 7750}

var backendClient = &http.Client{Transport: &http.Transport{TLSClientConfig: clientTLSConfig.Clone(), ForceAttemptHTTP2: true}}

type servers struct {
	deployment *video.Deployment
	// nginxURLs is keyed by the elements of serverList.
	nginxURLs map[string]string
}

func startServers(b *testing.B) *servers {
	certificate, directory := createCertificateChain(), secrets.Directory(filepath.Join(b.TempDir(), "secrets"))
	testutil.RequireSuccess(b, directory.Create([]string{serverAddress.String()}))
	for _, name := range []string{"viewer.crt", "viewer.key"} {
		testutil.RequireSuccess(b, os.WriteFile(filepath.Join(string(directory), name), testutil.RequireValue(testbed.EncodeKeyPair(certificate)), 0o600))
	}
	var environment []string
	if *threadCount != "" {
		environment = []string{"GOMAXPROCS=" + *threadCount}
	}
	s := &servers{nginxURLs: map[string]string{}, deployment: testutil.RequireValue(video.Start(b.Context(), video.Options{
		Cluster:   cluster.Options{Executable: *executablePath, Hosts: []netip.Addr{serverAddress}, SecretsDirectory: string(directory), Environment: environment},
		EdgeCount: 2, EdgeCapacity: 100 * units.Gbps, MaxViewers: 20_000, OmitsEncoder: true, LogOutput: io.Discard,
	}))}
	b.Cleanup(func() { s.deployment.Close() })
	switch *segmentType {
	case "synthetic":
		planPath := filepath.Join(b.TempDir(), "plan.json")
		testutil.RequireSuccess(b, os.WriteFile(planPath, []byte(syntheticPlan), 0o600))
		startProcess(b, exec.Command(*executablePath, "publish", "--config", s.deployment.GetConfigPath(), "--plan", planPath, "--spool", b.TempDir()))
	case "chunks":
		startPackager(b, s.deployment.GetIngestURL())
	default:
		startEncoder(b, s.deployment.GetIngestURL())
	}
	for server := range strings.SplitSeq(*serverList, ",") {
		if strings.HasPrefix(server, "nginx") || strings.HasPrefix(server, "router") {
			s.nginxURLs[server] = s.startNginx(b, server, certificate)
		}
	}
	testutil.WaitUntil(b, "a live playlist is full", func() bool {
		entries, _ := s.deployment.ListSavedEntries(b.Context()) // An error is a channel without a segment.
		return len(entries) >= liveEntryCount
	})
	return s
}

// startNginx returns the join URL of server. A router is a second nginx, which only redirects.
func (s *servers) startNginx(b *testing.B, server string, certificate *tls.Certificate) string {
	isTuned, index := strings.HasSuffix(server, "+tune"), uint16(2*len(s.nginxURLs))
	// A listener keeps the minimum timeout that was the default at its creation.
	setKernelParameter(b, "tcp_rto_min_us", map[bool]string{false: "200000", true: "50000"}[isTuned])
	options := nginx.Options{Address: s.deployment.GetSpareAddress(index), Certificate: certificate, IsLive: true, OffersHTTP2: isTuned}
	peer := testutil.RequireValue(nginx.Start(b.Context(), options))
	b.Cleanup(peer.Close)
	startEncoder(b, peer.GetFileDirectory())
	if strings.HasPrefix(server, "router") {
		options.Address, options.Directives = s.deployment.GetSpareAddress(index+1), fmt.Sprintf("return 302 https://%s$request_uri;", options.Address)
		b.Cleanup(testutil.RequireValue(nginx.Start(b.Context(), options)).Close)
	}
	return "https://" + options.Address.String() + "/master.m3u8"
}

func (s *servers) getJoinURL(server string) string {
	if address, isNginx := s.nginxURLs[server]; isNginx {
		return address
	}
	// The nodes have no service addresses, with which start=steering would be the default.
	_, query, _ := strings.Cut(server, "?")
	if !strings.HasPrefix(server, "backend") {
		return s.deployment.JoinURL + "?" + cmp.Or(query, "start=steering")
	}
	credential := testutil.RequireValue(s.deployment.MintToken(auth.AudienceBackend, video.Channel))
	target := strings.Replace(s.deployment.JoinURL, "index.m3u8", "placement", 1) + "?address=192.0.2.1&" + query
	return testutil.RequireValue(hlsplayer.RequestPlacement(context.Background(), backendClient, target, credential))[0]
}

// createCertificateChain returns a certificate and an intermediate one, of the sizes that public authorities issue.
func createCertificateChain() *tls.Certificate {
	var key crypto.Signer = testutil.RequireValue(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	if *usesRSA {
		key = testutil.RequireValue(rsa.GenerateKey(rand.Reader, 2048))
	}
	chain := &tls.Certificate{PrivateKey: key}
	for _, name := range []string{"leaf", "intermediate"} {
		template := &x509.Certificate{
			Subject: pkix.Name{CommonName: name}, NotBefore: time.Now(), NotAfter: time.Now().AddDate(1, 0, 0), DNSNames: []string{"localhost"},
			ExtraExtensions: []pkix.Extension{{Id: []int{2, 999, 1}, Value: make([]byte, extensionLength)}},
		}
		template.IPAddresses = append(template.IPAddresses, serverAddress.AsSlice())
		chain.Certificate = append(chain.Certificate, testutil.RequireValue(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)))
	}
	return chain
}

// startEncoder writes small pictures at constant bitrates to destination, which is a directory or a URL.
func startEncoder(b *testing.B, destination string) {
	arguments := "-nostdin -loglevel error -re -f lavfi -i testsrc2=size=128x72:rate=25 -re -f lavfi -i sine=sample_rate=48000 -map 1:a -map 1:a"
	streamMap, renditions := []string{"a:0,agroup:audio,language:en,default:yes", "a:1,agroup:audio,language:es"}, []byte(nil)
	for index, rate := range videoKilobitRates {
		renditions = fmt.Appendf(renditions, " -map 0:v -s:v:%[1]d %[4]dx%[5]d -b:v:%[1]d %[2]dk -maxrate:v:%[1]d %[2]dk -bufsize:v:%[1]d %[3]dk", index, rate, rate/2, 128+32*index, 72+18*index)
		streamMap = append(streamMap, fmt.Sprintf("v:%d,agroup:audio", index))
	}
	arguments += string(renditions)
	if *isEncrypted {
		keyPath, infoPath := filepath.Join(b.TempDir(), "key"), filepath.Join(b.TempDir(), "key.info")
		testutil.RequireSuccess(b, os.WriteFile(keyPath, []byte(contentKey), 0o600))
		testutil.RequireSuccess(b, os.WriteFile(infoPath, fmt.Appendf(nil, "http://%s/key\n%s\n", netip.AddrPortFrom(serverAddress, pagePort), keyPath), 0o600))
		arguments += " -hls_key_info_file " + infoPath
	}
	if strings.HasPrefix(destination, "http:") {
		arguments += " -method PUT"
	}
	arguments += " -c:v libx264 -threads 1 -nal-hrd cbr -preset ultrafast -tune zerolatency -pix_fmt yuv420p -sc_threshold 0 -g 50 -c:a aac -b:a 56k -f hls -hls_time 2 -hls_list_size 6" +
		" -hls_flags independent_segments+program_date_time+delete_segments -master_pl_name master.m3u8 -hls_segment_type " + *segmentType +
		fmt.Sprintf(" -hls_segment_filename %s/%%v/%%d.%s -var_stream_map", destination, map[string]string{"mpegts": "ts", "fmp4": "m4s"}[*segmentType])
	startProcess(b, exec.Command("ffmpeg", append(strings.Fields(arguments), strings.Join(streamMap, " "), destination+"/%v/index.m3u8")...))
}

// startPackager pushes the same ladder as fMP4 with chunks, which the HLS muxer of ffmpeg cannot write.
func startPackager(b *testing.B, ingestURL string) {
	options := broadcasttest.Options{
		Method: broadcasttest.Clear, IngestURL: ingestURL, RepositoryRoot: "../../../..", Directory: b.TempDir(),
		Duration: 10 * time.Minute, ChunkDuration: 200 * time.Millisecond, LogOutput: os.Stderr,
	}
	for index, rate := range videoKilobitRates {
		options.Renditions = append(options.Renditions, media.Rendition{Width: 128 + 32*index, Height: 72 + 18*index, Bitrate: 1000 * int64(rate)})
	}
	var packager sync.WaitGroup
	b.Cleanup(packager.Wait)
	packager.Go(func() {
		if err := broadcasttest.PushStream(b.Context(), options); err != nil {
			b.Error(err)
		}
	})
}

func startProcess(b *testing.B, command *exec.Cmd) {
	command.Stderr = os.Stderr
	b.Cleanup(testutil.RequireValue(process.Start(command)).Kill)
}
