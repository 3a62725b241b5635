package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/impair"
	"github.com/bolero-sports/spillway/internal/bench/usage"
	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/edge"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/node/secrets"
	"github.com/bolero-sports/spillway/internal/shield"
	"github.com/bolero-sports/spillway/internal/steering"
	"github.com/bolero-sports/spillway/internal/system/wait"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

const (
	// nodesPerProcess of the unmeasured nodes share a process, within 20,000 descriptors.
	nodesPerProcess = 150
	// The measured nodes start last. Their start lasts for startDuration, and their steady state is measured for sampleDuration.
	startDuration, sampleDuration = 10 * time.Second, 20 * time.Second
	readyTimeout                  = 3 * time.Minute
	// The measured steering node is nearRTT from nearRegionCount sites, and farRTT from the others.
	nearRTT, farRTT, nearRegionCount = 5 * time.Millisecond, 60 * time.Millisecond, 3
)

// idleFleet is sites of one shield, steering node and edge each, with one channel and no viewer.
type idleFleet struct {
	deployment *config.Config
	configPath string
	client     *http.Client
	commands   []*exec.Cmd
}

type processSample struct {
	usage.Footprint
	cpuTime time.Duration
}

// hostNodes runs the nodes with names in this process, until it is killed.
func hostNodes(configPath string, names []string) error {
	results := make(chan error)
	for _, name := range names {
		env, err := node.NewEnvironment(node.Options{ConfigPath: configPath, Name: name, LogOutput: io.Discard})
		if err != nil {
			return err
		}
		run := map[pki.Role]node.RunFunc{pki.RoleShield: shield.Run, pki.RoleSteering: steering.Run, pki.RoleEdge: edge.Run}[env.Role]
		go func() { results <- env.Run(context.Background(), run) }()
	}
	return <-results
}

func newIdleFleet(directory string, siteCount int) (f *idleFleet, err error) {
	host, port := fmt.Sprintf("127.%d.%d.1", 1+rand.IntN(254), rand.IntN(256)), 10000
	newAddress := func() string { port++; return fmt.Sprintf("%s:%d", host, port) }
	f = &idleFleet{deployment: config.NewDefault(), configPath: filepath.Join(directory, "spillway.yaml")}
	f.deployment.SecretsDirectory = filepath.Join(directory, "secrets")
	for index := range siteCount {
		name := fmt.Sprint("site-", index)
		f.deployment.Regions = append(f.deployment.Regions, config.Region{
			Name: name, Shields: []config.ShieldNode{{Name: name + "-shield", Address: newAddress()}},
			Steering: []config.SteeringNode{{Name: name + "-steering", Address: newAddress(), ViewerAddress: newAddress()}},
			Edges:    []config.EdgeNode{{Name: name + "-edge", Address: newAddress(), ViewerAddress: newAddress(), Capacity: 400e6, MaxViewers: 80}},
		})
		if index < config.OriginReplicaCount {
			f.deployment.Origins = append(f.deployment.Origins, config.OriginNode{Name: name + "-origin", Address: newAddress(), Region: name, DataDirectory: filepath.Join(directory, name)})
		}
	}
	if err := errors.Join(secrets.Directory(f.deployment.SecretsDirectory).Create([]string{host}), config.Write(f.configPath, f.deployment)); err != nil {
		return nil, err
	}
	f.client, err = node.NewClient(f.deployment, pki.RoleAdmin, nil)
	return f, err
}

// startProcess gives each process two threads, so that the machine's size does not change its costs.
func (f *idleFleet) startProcess(input []byte, executable string, arguments ...string) (processID int, err error) {
	command := exec.CommandContext(context.Background(), executable, arguments...)
	command.Stdin, command.Env, command.SysProcAttr = bytes.NewReader(input), append(os.Environ(), "GOMAXPROCS=2"), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return 0, err
	}
	f.commands = append(f.commands, command)
	return command.Process.Pid, nil
}

func (f *idleFleet) stopProcesses() {
	for _, command := range f.commands {
		_ = command.Process.Kill() // It may have exited.
	}
	for _, command := range f.commands {
		_ = command.Wait() // It reports the kill.
	}
}

// waitForNode polls path at target until check accepts the response.
func (f *idleFleet) waitForNode(target config.Node, path string, check func(body []byte) error) error {
	return wait.PollUntilSuccess(context.Background(), 250*time.Millisecond, readyTimeout, func() error {
		request, _ := http.NewRequestWithContext(context.Background(), http.MethodGet, "https://"+target.Address+path, nil) // The address is valid.
		body, err := httpcall.FetchBody(f.client, request, 1<<20)
		if err != nil {
			return fmt.Errorf("%s: %w", target.Name, err)
		}
		return check(body)
	})
}

func (f *idleFleet) startHostedNodes(nodes []config.Node) error {
	for chunk := range slices.Chunk(nodes, nodesPerProcess) {
		arguments := []string{"-host", f.configPath}
		for _, hosted := range chunk {
			arguments = append(arguments, hosted.Name)
		}
		if _, err := f.startProcess(nil, "/proc/self/exe", arguments...); err != nil {
			return err
		}
	}
	defer f.client.CloseIdleConnections()
	for _, hosted := range nodes {
		if err := f.waitForNode(hosted, node.ReadinessPath, func([]byte) error { return nil }); err != nil {
			return err
		}
	}
	return nil
}

func (f *idleFleet) startMeasuredNode(measured config.Node) (processID int, err error) {
	arguments := []string{string(measured.Role), "--config", f.configPath, "--name", measured.Name}
	if measured.Role != pki.RoleSteering {
		return f.startProcess(nil, *program, arguments...)
	}
	conditions := impair.Conditions{RTTs: map[string]time.Duration{}}
	for index, region := range f.deployment.Regions {
		if conditions.RTTs[region.Steering[0].Address] = farRTT; index/nearRegionCount == 1 {
			conditions.RTTs[region.Steering[0].Address] = nearRTT
		}
	}
	input, _ := json.Marshal(conditions) // Strings and integers cannot fail.
	return f.startProcess(input, *program, append(arguments, "--"+impair.FlagName)...)
}

// checkNeighbors accepts the status of a steering node that has the summaries of all near sites.
func (f *idleFleet) checkNeighbors(body []byte) error {
	var status struct{ Details steering.Status }
	err := json.Unmarshal(body, &status)
	isKnown := map[string]bool{}
	for _, region := range status.Details.Regions {
		isKnown[region.Name] = true
	}
	for _, near := range f.deployment.Regions[nearRegionCount : 2*nearRegionCount] {
		if !isKnown[near.Name] {
			err = errors.Join(err, fmt.Errorf("steering does not know %s", near.Name))
		}
	}
	return err
}

func sampleProcesses(processIDs []int) (samples []processSample, err error) {
	for _, processID := range processIDs {
		footprint, footprintErr := usage.GetFootprint(processID)
		cpuTime, cpuErr := usage.GetCPUTime(processID)
		samples, err = append(samples, processSample{footprint, cpuTime}), errors.Join(err, footprintErr, cpuErr)
	}
	return samples, err
}

// measureBackground writes the costs of the replicas, of the first site's shield, and of the last site's nodes.
func measureBackground(output io.Writer, siteCount int) error {
	directory, err := os.MkdirTemp(*outputDirectory, "growth")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	f, err := newIdleFleet(directory, siteCount)
	if err != nil {
		return err
	}
	defer f.stopProcesses()
	const firstHostedIndex, nodesPerSite = config.OriginReplicaCount + 1, 3
	nodes := f.deployment.ListNodes()
	measured := slices.Concat(nodes[:firstHostedIndex], nodes[len(nodes)-nodesPerSite:])
	processIDs := make([]int, len(measured))
	for index := range measured {
		if index == firstHostedIndex {
			err = f.startHostedNodes(nodes[firstHostedIndex : len(nodes)-nodesPerSite])
			_, publishErr := f.startProcess(nil, *program, "publish", "--config", f.configPath, "--channel", "final", "--renditions", "400kbps")
			if err := errors.Join(err, publishErr); err != nil {
				return err
			}
			time.Sleep(startDuration)
		}
		if processIDs[index], err = f.startMeasuredNode(measured[index]); err != nil {
			return err
		}
	}
	startTime := time.Now()
	neighborErr := f.waitForNode(measured[firstHostedIndex+1], node.StatusPath, f.checkNeighbors)
	fmt.Fprintf(output, "%d sites: neighbors known after %.1f s\n", siteCount, time.Since(startTime).Seconds())
	time.Sleep(time.Until(startTime.Add(startDuration)))
	first, firstErr := sampleProcesses(processIDs)
	time.Sleep(sampleDuration)
	last, lastErr := sampleProcesses(processIDs)
	for _, row := range []struct {
		name       string
		start, end int
	}{{"3 replicas", 0, 3}, {"root shield", 3, 4}, {"last shield", 4, 5}, {"steering", 5, 6}, {"edge", 6, 7}} {
		var startCPU, steadyCPU time.Duration
		var memory, socketCount, traffic float64
		for index := row.start; index < row.end; index++ {
			startCPU, steadyCPU = startCPU+first[index].cpuTime, steadyCPU+last[index].cpuTime-first[index].cpuTime
			memory, socketCount = memory+float64(last[index].ProportionalBytes), socketCount+float64(last[index].SocketCount)
			traffic += float64(last[index].TransferredBytes - first[index].TransferredBytes)
		}
		fmt.Fprintf(output, " %-11s %4.1f ms/s %3.0f MiB %3.0f sockets %4.0f KiB/s, %4d ms before\n", row.name,
			1000*steadyCPU.Seconds()/sampleDuration.Seconds(), memory/(1<<20), socketCount, traffic/1024/sampleDuration.Seconds(), startCPU.Milliseconds())
	}
	return errors.Join(neighborErr, firstErr, lastErr)
}
