package hlsjoin

import (
	"context"
	"math/rand/v2"
	"os/exec"
	"time"
)

// ffmpegTimeout replaces joinTimeout, because ffmpeg downloads segments of every variant before it decodes one.
const ffmpegTimeout = 30 * time.Second

// runFFmpeg joins again and again until ctx is done. A join ends with its first decoded picture.
func (c *cell) runFFmpeg(ctx context.Context, n *network) {
	for n.linkCount.Store(rand.Uint64()); ctx.Err() == nil; {
		n.drawLink(0)
		joinCtx, cancel := context.WithTimeout(context.Background(), ffmpegTimeout)
		command := exec.CommandContext(joinCtx, "ffmpeg", "-nostdin", "-loglevel", "fatal", "-i", c.getJoinURL(), "-map", "0:v:0", "-frames:v", "1", "-f", "null", "-")
		joinTime, startTime := time.Now(), ffmpegTimeout
		if n.CallInNamespace(command.Start) == nil && command.Wait() == nil {
			startTime = time.Since(joinTime)
		}
		cancel()
		c.addObservation(observation{Start: toMilliseconds(startTime)})
	}
}
