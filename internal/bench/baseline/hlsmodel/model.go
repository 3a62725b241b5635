package hlsmodel

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/hlsplayer"
	"github.com/bolero-sports/spillway/internal/bench/video"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

func newModel(deployment *video.Deployment) playFunc {
	return func(ctx context.Context, path *path, watchDuration time.Duration) (observed observation, err error) {
		authorities, err := deployment.GetSecrets().ReadTrustedAuthorities()
		if err := errors.Join(err, wait.Sleep(ctx, path.phase)); err != nil {
			return observed, err
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		transport := hlsplayer.NewTransport(ctx, &tls.Config{RootCAs: authorities, ServerName: "localhost"},
			func(ctx context.Context, host string) (net.Conn, error) {
				server, err := netip.ParseAddrPort(host)
				if err != nil {
					return nil, err
				}
				return path.Dial(ctx, 0, server)
			}, false)
		joinTime, bufferEndTime := time.Now(), time.Time{}
		hlsplayer.Play(ctx, hlsplayer.Config{JoinURLs: []string{deployment.JoinURL}, Transport: transport, HandleEvent: func(event hlsplayer.Event) {
			if event.Kind != hlsplayer.EventSegment {
				return
			}
			if bufferEndTime.IsZero() {
				bufferEndTime = time.Now()
				observed.StartMilliseconds = 1000 * time.Since(joinTime).Seconds()
				time.AfterFunc(watchDuration, cancel)
			}
			frozen := max(0, time.Since(bufferEndTime))
			observed.FrozenMilliseconds += 1000 * frozen.Seconds()
			bufferEndTime = bufferEndTime.Add(frozen + segmentDuration - event.StartOffset)
		}})
		if <-ctx.Done(); bufferEndTime.IsZero() {
			return observed, errors.New("playback did not start")
		}
		observed.FirstSegmentMilliseconds = observed.StartMilliseconds
		observed.FrozenMilliseconds += 1000 * max(0, time.Since(bufferEndTime)).Seconds()
		return observed, nil
	}
}
