package workload

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/client/mobile"
	"github.com/bolero-sports/spillway/test/campaign/record"
)

// Each period is drawn up to these limits.
const (
	maxForegroundDuration    = 90 * time.Second
	maxBackgroundDuration    = 12 * time.Second
	maxNetworkChangeInterval = 30 * time.Second
)

// application implements the callbacks of the mobile API.
type application struct {
	loopbackPlayer
	hasShortTokens   bool
	hasFailedRenewal atomic.Bool
	// tokenExpiries is guarded by mutex.
	tokenExpiries []time.Duration
	// hasSegment is false until the stream has delivered one.
	hasSegment atomic.Bool
}

// FetchToken fails at the first renewal, as a backend can.
func (a *application) FetchToken() (string, error) {
	if !a.hasShortTokens {
		return a.workload.udpToken, nil
	}
	if a.hasSegment.Load() && !a.hasFailedRenewal.Swap(true) {
		return "", errors.New("the token backend is unavailable")
	}
	expiry := a.workload.recorder.GetTime() + record.ShortTokenLifetime
	a.mutex.Lock()
	a.tokenExpiries = append(a.tokenExpiries, expiry)
	a.mutex.Unlock()
	return a.workload.runSpillway("token", "*", "--subject", a.workload.subject, "--lifetime", record.ShortTokenLifetime.String())
}

// OnEvent records received.
func (a *application) OnEvent(received *mobile.Event) {
	event := record.Event{
		Type: record.EventType(received.Kind), Sequence: uint64(received.Sequence), LastSequence: uint64(received.LastSequence),
		Bitrate: received.Bitrate, Offset: time.Duration(received.OffsetMillis) * time.Millisecond,
	}
	switch received.Kind {
	case mobile.KindSegment:
		event.Digest, event.PlayAt = received.Detail, a.workload.recorder.ConvertTime(time.UnixMilli(received.PlayAtMillis))
		a.hasSegment.Store(true)
	case mobile.KindJump:
		event.Distance = time.Duration(received.DurationMillis) * time.Millisecond
	case mobile.KindEdge:
		event.Edge, event.Detail = a.workload.edgeNames[received.Detail], received.Reason
	case mobile.KindDenied, mobile.KindError:
		event.Type, event.Detail = record.EventFailure, received.Detail
	default:
		event.Detail = received.Detail
	}
	if received.Kind != mobile.KindTracks && received.Kind != mobile.KindEnd {
		a.addCallback(event)
	}
}

func (w *Workload) newMobileConfig(viewer Viewer) (*mobile.Config, error) {
	config := mobile.NewConfig(viewer.Channel)
	for _, region := range w.regions {
		config.AddRegion(region.Name, strings.Join(region.Steering, ","))
	}
	authorities, err := os.ReadFile(filepath.Join(w.deployment.SecretsDirectory, "ca.crt"))
	config.RegionHint, config.TrustedAuthorities = w.newStreamOptions(viewer).RegionHint, string(authorities)
	return config, err
}

// playMobile alternates between the foreground and the background, and reports changes of the network meanwhile.
func (w *Workload) playMobile(ctx context.Context, viewer Viewer, session *record.Session) error {
	config, err := w.newMobileConfig(viewer)
	if err != nil {
		return err
	}
	random := rand.New(rand.NewPCG(uint64(viewer.Choice), 0))
	app := &application{loopbackPlayer: loopbackPlayer{workload: w, session: session}, hasShortTokens: random.IntN(2) == 0}
	player, err := mobile.Start(config, app, app)
	if err != nil {
		return err
	}
	defer player.Stop()
	defer func() {
		app.finishSession()
		app.mutex.Lock()
		defer app.mutex.Unlock()
		session.TokenExpiries = slices.Clone(app.tokenExpiries)
	}()
	drawDuration := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
	for {
		if err := app.playForeground(ctx, player, drawDuration); err != nil {
			return err
		}
		start := w.recorder.GetTime()
		err := player.SetForeground(false)
		Sleep(ctx, drawDuration(maxBackgroundDuration))
		session.Backgrounds = append(session.Backgrounds, record.Interval{Start: start, End: w.recorder.GetTime()})
		if err := errors.Join(err, ctx.Err(), player.SetForeground(true)); err != nil {
			return err
		}
	}
}

// playForeground returns nil when it is time for the background.
func (a *application) playForeground(ctx context.Context, player *mobile.Player, drawDuration func(limit time.Duration) time.Duration) error {
	foreground, cancel := context.WithTimeout(ctx, drawDuration(maxForegroundDuration))
	var changes sync.WaitGroup
	defer changes.Wait()
	defer cancel()
	changes.Go(func() {
		for Sleep(foreground, drawDuration(maxNetworkChangeInterval)) {
			player.NotifyNetworkChange()
		}
	})
	if err := a.followOutput(foreground, player.GetURL(int64(a.session.ReplayOffset.Seconds()), a.session.Audio, "")); foreground.Err() == nil {
		return err
	}
	return ctx.Err()
}
