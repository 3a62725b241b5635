package campaign

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/record"
	"github.com/bolero-sports/spillway/test/campaign/workload"
)

const (
	// A subject plays alone for a time between these, before its revocation or its second session.
	minUndisturbedTime, maxUndisturbedTime = 6 * time.Second, 20 * time.Second
	// denialTimeout exceeds the 5 s of a revocation and the 15 s of a session limit.
	denialTimeout = 22 * time.Second
	// rewindDuration is the parameter dvr.
	rewindDuration = time.Minute
)

var subjectCount atomic.Int64

// dashChannels are the fMP4 channels.
var dashChannels = []string{"video-fmp4", workload.TracksChannel}

// runSubjects adds up to five viewers until ctx ends: one that is revoked, two with a limit of one session, a DASH player and one with dvr.
// They draw from their own generators, so a seed's faults and other viewers do not depend on them.
func (a *audience) runSubjects(ctx context.Context, seed uint64) {
	if !a.withAllHosts {
		return
	}
	var tasks sync.WaitGroup
	for index, task := range []func(context.Context, *rand.Rand){a.repeatRevocations, a.repeatLimitedSessions, a.repeatDASHSessions, a.repeatRewinds} {
		tasks.Go(func() { task(ctx, rand.New(rand.NewPCG(^seed, uint64(index)))) })
	}
	tasks.Wait()
}

// newSubject gives a viewer tokens of its own. With shared ones, a full edge would evict sessions of that subject to admit another.
func (a *audience) newSubject() *workload.Workload {
	return a.workload.NewForSubject(fmt.Sprint("viewer-", subjectCount.Add(1)), 0)
}

func drawDASHViewer(random *rand.Rand) workload.Viewer {
	return workload.Viewer{Host: record.HostDASH, Transport: record.TransportHLS, Channel: dashChannels[random.IntN(len(dashChannels))], Choice: random.IntN(1 << 16)}
}

func (a *audience) repeatDASHSessions(ctx context.Context, random *rand.Rand) {
	a.repeatSessions(ctx, random, drawDASHViewer)
}

func (a *audience) repeatRewinds(ctx context.Context, random *rand.Rand) {
	a.repeatSessions(ctx, random, func(random *rand.Rand) workload.Viewer {
		return workload.Viewer{Transport: record.TransportHLS, Channel: a.channels[random.IntN(len(a.channels))], Choice: random.IntN(1 << 16), RewindDuration: rewindDuration}
	})
}

// drawSubjectViewer returns a live viewer on UDP, the HTTPS tunnel, HLS or DASH.
func (a *audience) drawSubjectViewer(random *rand.Rand) workload.Viewer {
	transports := []string{"udp", "udp", "https", record.TransportHLS}
	index := random.IntN(len(transports) + 1)
	if index == len(transports) {
		return drawDASHViewer(random)
	}
	return workload.Viewer{Transport: transports[index], Channel: a.channels[random.IntN(len(a.channels))], Choice: random.IntN(1 << 16), PlaysParts: index == 1}
}

// repeatRevocations revokes one playing subject after the other. After each, one of all revoked subjects joins again.
func (a *audience) repeatRevocations(ctx context.Context, random *rand.Rand) {
	var revoked []*workload.Workload
	for ctx.Err() == nil {
		subject := a.workload.NewForSubject(fmt.Sprint("revoked-", len(revoked)), 0)
		viewer, undisturbedTime := a.drawSubjectViewer(random), drawDuration(random, minUndisturbedTime, maxUndisturbedTime)
		sessionContext, cancel := context.WithCancel(ctx)
		stopRevocation := startTasks(ctx, func(context.Context) {
			if workload.Sleep(ctx, undisturbedTime) {
				subject.Revoke(ctx)
				time.AfterFunc(denialTimeout, cancel)
			}
		})
		subject.Watch(sessionContext, viewer)
		stopRevocation()
		cancel()
		revoked = append(revoked, subject)
		watchUntilDenied(ctx, revoked[random.IntN(len(revoked))], a.drawSubjectViewer(random))
		a.workload.RecordRevocationList()
	}
}

// repeatLimitedSessions starts a second session of one playing subject after the other, each with max_sessions 1.
func (a *audience) repeatLimitedSessions(ctx context.Context, random *rand.Rand) {
	for index := 0; ctx.Err() == nil; index++ {
		subject := a.workload.NewForSubject(fmt.Sprint("limited-", index), 1)
		viewer := a.drawSubjectViewer(random)
		stopFirstSession := startTasks(ctx, func(ctx context.Context) { subject.Watch(ctx, viewer) })
		if workload.Sleep(ctx, drawDuration(random, minUndisturbedTime, maxUndisturbedTime)) {
			watchUntilDenied(ctx, subject, a.drawSubjectViewer(random))
			workload.Sleep(ctx, segmentDuration)
		}
		stopFirstSession()
	}
}

func watchUntilDenied(ctx context.Context, subject *workload.Workload, viewer workload.Viewer) {
	ctx, cancel := context.WithTimeout(ctx, denialTimeout)
	defer cancel()
	subject.Watch(ctx, viewer)
}
