package config_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// BenchmarkLoad reads 1,000 regions of one shield, three steering nodes and three edges.
func BenchmarkLoad(b *testing.B) {
	deployment, count := config.NewDefault(), 0
	newName := func() string { count++; return fmt.Sprint("node-", count) }
	newAddress := func() string { count++; return fmt.Sprintf("10.0.%d.%d:443", count/256, count%256) }
	for range config.OriginReplicaCount {
		deployment.Origins = append(deployment.Origins, config.OriginNode{Name: newName(), Address: newAddress(), DataDirectory: "data"})
	}
	for range 1000 {
		region := config.Region{Name: newName(), Shields: []config.ShieldNode{{Name: newName(), Address: newAddress()}}}
		for range 3 {
			region.Steering = append(region.Steering, config.SteeringNode{Name: newName(), Address: newAddress(), ViewerAddress: newAddress()})
			region.Edges = append(region.Edges, config.EdgeNode{Name: newName(), Address: newAddress(), ViewerAddress: newAddress(), Capacity: 1e9, MaxViewers: 80})
		}
		deployment.Regions = append(deployment.Regions, region)
	}
	path := filepath.Join(b.TempDir(), "spillway.yaml")
	testutil.RequireSuccess(b, config.Write(path, deployment))
	b.ReportAllocs()
	for b.Loop() {
		_, err := config.Load(path)
		testutil.RequireSuccess(b, err)
	}
}
