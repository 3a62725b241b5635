package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/scenario"
)

// profileDuration is below the time that the HTTP client waits for a response header.
const profileDuration = 10 * time.Second

// ValidateProfileTarget checks that target is "generator", or a server's name or role.
func ValidateProfileTarget(s *scenario.Scenario, target string) error {
	if target == roleGenerator || slices.ContainsFunc(s.Nodes, func(node scenario.Node) bool { return isProfileTarget(node, target) }) {
		return nil
	}
	return fmt.Errorf("must be generator, or the name or role of a server, got %q", target)
}

func isProfileTarget(node scenario.Node, target string) bool {
	return node.Role != scenario.RolePublisher && (node.Name == target || string(node.Role) == target)
}

// takeProfiles writes a CPU and a heap profile of each target for every profileDuration of the run.
func (r *run) takeProfiles(ctx context.Context) error {
	for at := time.Duration(0); len(r.Profiles) > 0 && at+time.Second <= r.Scenario.Duration; at += profileDuration {
		if err := r.sleepUntil(ctx, at); err != nil {
			return err
		}
		var group sync.WaitGroup
		for _, target := range r.Profiles {
			group.Go(func() {
				if err := r.profileTarget(ctx, target, at); err != nil {
					r.reportStep("no profile of %s from %v: %v", target, at, err)
				}
			})
		}
		group.Wait()
	}
	return nil
}

func (r *run) profileTarget(ctx context.Context, target string, at time.Duration) error {
	duration := min(profileDuration, r.Scenario.Duration-at)
	var cpuProfile, heapProfile []byte
	var err error
	if target == roleGenerator {
		cpuProfile, heapProfile, err = r.profileGenerator(ctx, at+duration)
	} else {
		cpuProfile, heapProfile, err = r.profileNode(ctx, target, duration)
	}
	if err != nil {
		return err
	}
	prefix := filepath.Join(r.cluster.GetDirectory(), fmt.Sprintf("%s-%03.0fs", target, at.Seconds()))
	return errors.Join(os.WriteFile(prefix+".cpu.pprof", cpuProfile, 0o644), os.WriteFile(prefix+".heap.pprof", heapProfile, 0o644))
}

func (r *run) profileGenerator(ctx context.Context, end time.Duration) (cpuProfile, heapProfile []byte, err error) {
	var cpuBuffer, heapBuffer bytes.Buffer
	if err := pprof.StartCPUProfile(&cpuBuffer); err != nil {
		return nil, nil, err
	}
	err = r.sleepUntil(ctx, end)
	pprof.StopCPUProfile()
	err = errors.Join(err, pprof.WriteHeapProfile(&heapBuffer))
	return cpuBuffer.Bytes(), heapBuffer.Bytes(), err
}

// profileNode profiles the first running local node that matches target.
func (r *run) profileNode(ctx context.Context, target string, duration time.Duration) (cpuProfile, heapProfile []byte, err error) {
	for _, node := range r.cluster.LocalNodes {
		if !isProfileTarget(r.Scenario.Nodes[node], target) || r.cluster.GetProcessID(node) == 0 {
			continue
		}
		if cpuProfile, err = r.cluster.Fetch(ctx, node, fmt.Sprintf("/debug/pprof/profile?seconds=%d", duration/time.Second)); err != nil {
			return nil, nil, err
		}
		heapProfile, err = r.cluster.Fetch(ctx, node, "/debug/pprof/heap")
		return cpuProfile, heapProfile, err
	}
	return nil, nil, errors.New("no such process runs on this machine")
}
