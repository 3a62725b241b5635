package bench

import (
	"context"
	"net"

	"github.com/bolero-sports/spillway/internal/operations/dashboard"
)

// serveDashboard serves the cluster's dashboard on a free loopback port until the scenario's end.
func (r *run) serveDashboard(ctx context.Context) error {
	if !r.ServesDashboard {
		return nil
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	r.reportStep("dashboard: http://%s/", listener.Addr())
	ctx, cancel := context.WithDeadline(ctx, r.start.Add(r.Scenario.Duration))
	defer cancel()
	return dashboard.Serve(ctx, listener, r.cluster.GetConfigPath())
}
