package joinrate

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/testbed"
	"github.com/bolero-sports/spillway/internal/distribution/overlay"
	"github.com/bolero-sports/spillway/internal/distribution/revocation"
	"github.com/bolero-sports/spillway/internal/edge/sessionlimit"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/protocol/sessioncount"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/system/wait"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

const (
	revokedCount = 1_000_000
	// edgeSessionCount on each of 60 edges is one steering node's share of 6.5 million sessions among 120 nodes.
	edgeSessionCount = 900
	// recordCopyCount is how many nodes of that fleet receive each record.
	recordCopyCount = 3
	// subjectFormat has the length of a UUID.
	subjectFormat   = "%-18.18s%018d"
	setUpTimeout    = time.Minute
	setUpRetryDelay = 200 * time.Millisecond
)

// addRights returns contender with revokedCount revoked subjects, a session limit in every token, and the sessions' reports.
func (c *comparison) addRights(contender testbed.Contender) testbed.Contender {
	return testbed.Contender{Name: contender.Name + ", rights", Measure: func(ctx context.Context) (testbed.Figures, error) {
		c.limits.MaxSessions = 1
		defer func() { c.limits.MaxSessions = 0 }()
		return contender.Measure(ctx)
	}}
}

// startRights runs the origin and the shields until ctx is cancelled, for every contender alike.
// For one of addRights, it returns once the steering node has all revocations.
func (c *comparison) startRights(ctx context.Context, executable string, tasks *sync.WaitGroup) error {
	deployment := c.cluster.Config
	for _, replica := range deployment.Origins {
		if err := os.RemoveAll(replica.DataDirectory); err != nil { // It has the previous contender's revocations.
			return err
		}
	}
	upstreams, err := c.startProgram(context.WithoutCancel(ctx), false, executable, "cluster", "origin", "shield", "--config", c.cluster.GetConfigPath())
	if err != nil {
		return err
	}
	tasks.Go(func() {
		<-ctx.Done()
		_ = upstreams.Stop(setUpTimeout) // The measurement is complete.
	})
	if c.limits.MaxSessions == 0 {
		return nil
	}
	subjects := make([]string, revokedCount)
	for index := range subjects {
		subjects[index] = fmt.Sprintf(subjectFormat, "revoked", index)
	}
	operator, hasRevoked := revocation.Client{HTTPClient: c.cluster.AdminClient, Replicas: deployment.Origins}, false
	if err := wait.PollUntilSuccess(ctx, setUpRetryDelay, setUpTimeout, func() error {
		if !hasRevoked {
			if err := operator.SetRevoked(ctx, subjects, time.Now(), revocation.MaxDuration); err != nil {
				return err
			}
			hasRevoked = true
		}
		return c.checkRevocations(ctx)
	}); err != nil {
		return err
	}
	for _, edge := range deployment.Regions[0].Edges {
		client := &overlay.Client{Epoch: time.Now()}
		if client.HTTPClient, err = node.NewClient(deployment, pki.RoleEdge, nil); err != nil {
			return err
		}
		client.SetMembership(deployment)
		reporter := &sessionlimit.Reporter{Client: client, Edge: wire.ComputeEdgeID(edge.Name), Ledger: newConstantLedger(edge.Name), HandleEvictions: func() {}}
		tasks.Go(func() { reporter.Run(ctx) })
	}
	return nil
}

func (c *comparison) checkRevocations(ctx context.Context) error {
	body, err := httpcall.OpenURL(ctx, c.cluster.AdminClient, "https://"+c.cluster.Config.Regions[0].Steering[0].Address+node.StatusPath)
	if err != nil {
		return err
	}
	defer body.Close()
	var status node.Status
	if err = json.NewDecoder(body).Decode(&status); err == nil && status.Revocations.RecordCount != revokedCount {
		err = fmt.Errorf("expected steering to have %d revocations, got %d", revokedCount, status.Revocations.RecordCount)
	}
	return err
}

// constantLedger is a sessionlimit.Ledger whose sessions all play.
type constantLedger []string

func newConstantLedger(edgeName string) (subjects constantLedger) {
	for index := range edgeSessionCount {
		subjects = append(subjects, fmt.Sprintf(subjectFormat, edgeName, index))
	}
	return subjects
}

func (l constantLedger) AppendSessionRecords(records []sessioncount.Record, now time.Duration, _ time.Time, _ bool) []sessioncount.Record {
	for index := range recordCopyCount * len(l) {
		records = append(records, sessioncount.Record{Subject: l[index%len(l)], Limit: 1, Count: 1, ActivityTime: now})
	}
	return records
}

func (constantLedger) ApplyVerdicts([]sessioncount.Record) []sessioncount.Record { return nil }
