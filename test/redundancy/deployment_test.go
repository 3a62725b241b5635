package redundancy

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/cluster"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/system/process"
	"github.com/bolero-sports/spillway/internal/testutil"
)

const (
	channel     = "final"
	ingestToken = "0123456789abcdef"

	// scenarioText yields the configuration. Only its origin replicas run.
	scenarioText = `
duration: 1s
regions: [{name: main, edges: [{count: 1, capacity: 1Gbps, max_viewers: 10}]}]
channels: [{name: unused, renditions: [100kbps]}]
links: [{name: unused, bandwidth: 1Gbps, rtt: 1ms}]
audience: [{viewers: {0s: 1}}]
`
)

// member is an encoder, a publisher or a replica.
type member struct {
	name          string
	listArguments func() []string
	connectPipes  func(*exec.Cmd)
	process       *process.Process
	// faultMutex is held during a fault.
	faultMutex sync.Mutex
}

// sentSegment is a file that an encoder has sent to its publisher.
type sentSegment struct {
	data []byte
	// runPath identifies the encoder process.
	runPath     string
	arrivalTime time.Time
}

// deployment is one feed, two encoders with a publisher each, and three origin replicas.
type deployment struct {
	*cluster.Cluster
	t                              *testing.T
	executablePath                 string
	isLocked                       bool
	replicas, publishers, encoders []*member
	feed                           feedSplitter
	// cutNames has a key for each member that is partitioned from all others.
	cutNames sync.Map

	mutex        sync.Mutex
	sentSegments map[media.Digest][]sentSegment
	// frameNumbers caches decodeFrameNumbers.
	frameNumbers map[media.Digest][]int
	// unknownCount counts the events whose frames describeSegments does not know.
	unknownCount int
}

func startDeployment(t *testing.T, executablePath string, isLocked bool) *deployment {
	nodes := testutil.RequireValue(scenario.Parse([]byte(scenarioText), scenario.Overrides{}))
	d := &deployment{t: t, executablePath: executablePath, isLocked: isLocked, sentSegments: map[media.Digest][]sentSegment{}, frameNumbers: map[media.Digest][]int{}}
	d.Cluster = testutil.RequireValue(cluster.New(nodes, cluster.Options{Executable: executablePath, Directory: t.ArtifactDir(), Settings: []string{"origin.retention=2h"}}))
	t.Cleanup(func() { testutil.RequireSuccess(t, d.Close()) })
	testutil.RequireSuccess(t, os.WriteFile(d.getPath("ingest.token"), []byte(ingestToken), 0o600))
	for _, origin := range d.Config.Origins {
		d.replicas = append(d.replicas, d.startNode(origin.Name, "origin", "--name", origin.Name))
	}
	for index := range uint16(2) {
		name, address := fmt.Sprint("publisher-", index+1), d.GetSpareAddress(index).String()
		d.publishers = append(d.publishers, d.startNode(name, "publish", "--listen", address, "--token-file", "ingest.token",
			"--spool", name+".spool", "--events", name+".events", "--end-delay", "2s", fmt.Sprint("--shared-timestamps=", isLocked)))
		d.encoders = append(d.encoders, d.startEncoder(fmt.Sprint("encoder-", index+1), address))
	}
	d.startProcess(&member{name: "feed", listArguments: listFeedArguments, connectPipes: func(command *exec.Cmd) { command.Stdout = &d.feed }})
	return d
}

func (d *deployment) getPath(name string) string { return filepath.Join(d.GetDirectory(), name) }

// startNode gives the node a configuration in which it reaches the other replicas through links.
func (d *deployment) startNode(name string, arguments ...string) *member {
	node := &member{name: name, listArguments: func() []string {
		return append([]string{d.executablePath, arguments[0], "--config", name + ".yaml"}, arguments[1:]...)
	}}
	configuration := string(testutil.RequireValue(os.ReadFile(d.GetConfigPath())))
	for _, origin := range d.Config.Origins {
		if origin.Name != name {
			relay := &link{t: d.t, serverAddress: origin.Address, isCut: func() bool { return d.isCut(name) || d.isCut(origin.Name) }}
			configuration = strings.ReplaceAll(configuration, origin.Address, relay.listen())
		}
	}
	testutil.RequireSuccess(d.t, os.WriteFile(d.getPath(name+".yaml"), []byte(configuration), 0o600))
	d.startProcess(node)
	return node
}

func (d *deployment) isCut(name string) bool {
	_, isCut := d.cutNames.Load(name)
	return isCut
}

func (d *deployment) startEncoder(name, address string) *member {
	relay := &link{t: d.t, serverAddress: address, isCut: func() bool { return d.isCut(name) }, recordExchange: d.recordSegment}
	url := fmt.Sprintf("http://%s/token/%s/ingest/%s", relay.listen(), ingestToken, channel)
	encoder := &member{name: name, listArguments: func() []string {
		return listEncoderArguments(fmt.Sprint(url, "/@", time.Now().UnixNano()), d.isLocked)
	}}
	encoder.connectPipes = func(command *exec.Cmd) { go d.feed.copyFeed(d.t.Context(), testutil.RequireValue(command.StdinPipe())) }
	d.startProcess(encoder)
	return encoder
}

func (d *deployment) recordSegment(sentBytes []byte) {
	request, err := http.ReadRequest(bufio.NewReader(bytes.NewReader(sentBytes)))
	if err != nil || !strings.HasSuffix(request.URL.Path, ".ts") {
		return
	}
	if data, err := io.ReadAll(request.Body); err == nil {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		digest := media.ComputeDigest(data)
		d.sentSegments[digest] = append(d.sentSegments[digest], sentSegment{data, filepath.Dir(filepath.Dir(request.URL.Path)), time.Now()})
	}
}

func (d *deployment) startProcess(m *member) {
	logFile := testutil.RequireValue(os.OpenFile(d.getPath(m.name+".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600))
	defer logFile.Close()
	arguments := m.listArguments()
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Dir, command.Stdout, command.Stderr = d.GetDirectory(), logFile, logFile
	if m.connectPipes != nil {
		m.connectPipes(command)
	}
	m.process = testutil.RequireValue(process.Start(command))
	d.t.Cleanup(m.process.Kill)
}
