package lossylinks

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/usage"
	"github.com/bolero-sports/spillway/internal/system/process"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

// measureCPU runs the watch command on a link that carries the highest rendition at 5% loss.
func (b *benchmark) measureCPU(ctx context.Context) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	cells := []cell{{bandwidth: 20e6, roundTrip: 60 * time.Millisecond, queueDepth: 100 * time.Millisecond, loss: 0.05, congestionControl: "bbr"}}
	return b.runCells(ctx, cells, 1, func(ctx context.Context, _ int, links *emulator) error {
		command := b.pair.Client.NewCommand(executable, "watch", channel, "--steering", b.getSteeringAddress(links), "--transport", "udp", "--output", os.DevNull)
		command.Env, command.Stderr = append(os.Environ(), "SPILLWAY_TOKEN="+b.token), os.Stderr
		viewer, err := process.Start(command)
		if err != nil {
			return err
		}
		defer viewer.Kill()
		if err := wait.Sleep(ctx, warmUp); err != nil {
			return err
		}
		links.udpBytes.Store(0)
		startCPU, startError := usage.GetCPUTime(viewer.GetID())
		sleepError := wait.Sleep(ctx, b.Duration)
		endCPU, endError := usage.GetCPUTime(viewer.GetID())
		if err := errors.Join(startError, sleepError, endError); err != nil {
			return err
		}
		fmt.Fprintf(b.output, "watch received %.2f Mbit/s of IP packets at 5%% loss, and used %.2f%% of a core.\n",
			float64(links.udpBytes.Load())*8/1e6/b.Duration.Seconds(), 100*(endCPU-startCPU).Seconds()/b.Duration.Seconds())
		return nil
	})
}
