package main

import (
	"bufio"
	"context"
	"os/exec"
	"regexp"
	"strconv"
	"time"
)

var framePattern = regexp.MustCompile(`pts_time: *([\d.]+) .* s:\d+x(\d+) `)

// playInFFmpeg decodes as fast as the media arrives, and shows each frame as a player without a start-up buffer would.
// ffmpeg cannot change renditions, so without the gateway it plays the highest.
func (t *trial) playInFFmpeg(ctx context.Context, _ string) (*recording, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	command := exec.CommandContext(ctx, "ffmpeg", "-nostdin", "-nostats", "-threads", "1", "-i", t.JoinURL, "-an", "-vf", "showinfo=checksum=0", "-f", "null", "-")
	log, err := command.StderrPipe()
	if err != nil {
		return nil, err
	}
	played := &recording{startTime: time.Now()}
	if err := command.Start(); err != nil {
		return nil, err
	}
	timer := time.AfterFunc(firstFrameTimeout, cancel)
	for lines := bufio.NewScanner(log); lines.Scan(); {
		match := framePattern.FindStringSubmatch(lines.Text())
		if match == nil {
			continue
		}
		next := frame{Time: time.Since(played.startTime)}
		next.Position, _ = time.ParseDuration(match[1] + "s") // The pattern admits only numbers.
		next.Height, _ = strconv.Atoi(match[2])
		if len(played.frames) == 0 {
			played.endTime, played.cpuSeconds = time.Now().Add(t.Duration), -getTreeCPUSeconds()
			timer.Stop()
			time.AfterFunc(t.Duration/2, t.printGatewayEdge)
			time.AfterFunc(t.Duration, func() {
				played.cpuSeconds += getTreeCPUSeconds()
				cancel()
			})
		} else {
			previous := played.frames[len(played.frames)-1]
			next.Time = max(next.Time, previous.Time+min(max(0, next.Position-previous.Position), minStall/2))
		}
		if len(played.frames) == 0 || played.startTime.Add(next.Time).Before(played.endTime) {
			played.frames = append(played.frames, next)
		}
	}
	<-ctx.Done()
	_ = command.Wait() // It was killed.
	return played, nil
}
