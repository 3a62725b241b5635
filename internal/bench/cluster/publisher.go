package cluster

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/media/synthetic"
	"github.com/bolero-sports/spillway/internal/publisher"
)

// buildPublisherPlan gives each channel a session, so that its uploads take an encoder's path.
// An earlier version would refuse that key, and a publisher that loses its spool would continue with other numbers than its segments' bytes have.
func (c *Cluster) buildPublisherPlan() *synthetic.Plan {
	const session = 1
	plan := c.scenario.BuildPlan()
	losesSpool := slices.ContainsFunc(c.scenario.Faults, func(fault scenario.Fault) bool {
		return (fault.Disk == scenario.DiskWipe || fault.Disk == scenario.DiskSnapshot) && (fault.Role == "" || fault.Role == scenario.RolePublisher)
	})
	if !c.options.MayBeEarlierVersion && !losesSpool {
		for index := range plan.Schedules {
			plan.Schedules[index].Session = session
		}
	}
	return plan
}

func (m *member) listPublishArguments() []string {
	return []string{"publish", "--plan", m.cluster.getPlanPath(), "--spool", m.cluster.getDataDirectory(m.index), "--events", "-"}
}

func (m *member) listLiveArguments() []string {
	m.cluster.mutex.Lock()
	defer m.cluster.mutex.Unlock()
	return append(m.listPublishArguments(), "--start", m.cluster.liveStart.Format(time.RFC3339Nano))
}

// saveHistory runs the publisher until the origin has saved the history of every channel.
func (m *member) saveHistory(ctx context.Context) error {
	child, err := m.launchCommand(append(m.listPublishArguments(), "--history-only"))
	if err != nil {
		return err
	}
	defer m.killProcess()
	select {
	case <-child.Done():
		err = child.Wait()
	case <-m.cluster.crashed:
		return m.cluster.ListCrashes()[0]
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		return m.describeFailure("did not save the history", err)
	}
	return nil
}

// eventWriter decodes the publisher's standard output, one event per line.
type eventWriter struct {
	handleEvent func(publisher.Event)
	partialLine []byte
}

func (w *eventWriter) Write(data []byte) (int, error) {
	for line := range bytes.Lines(data) {
		if w.partialLine = append(w.partialLine, line...); line[len(line)-1] != '\n' {
			break
		}
		var event publisher.Event
		if err := json.Unmarshal(w.partialLine, &event); err != nil {
			return 0, fmt.Errorf("decode publisher event %q: %w", w.partialLine, err)
		}
		if w.partialLine = w.partialLine[:0]; w.handleEvent != nil {
			w.handleEvent(event)
		}
	}
	return len(data), nil
}
