// Growth runs scenarios/many-sites.yaml with several numbers of sites, and prints what one process of each role uses.
// Run it from the repository's root. docs/scale.md has the results.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

var (
	program          = flag.String("program", "spillway", "`file` of the executable to measure")
	siteCounts       = flag.String("sites", "20,100,200", "comma-separated `numbers` of sites")
	viewersPerSite   = flag.Int("viewers-per-site", 30, "`number` of viewers after the surge")
	outputDirectory  = flag.String("output-directory", os.TempDir(), "`directory` for the scenarios and reports")
	isBackground     = flag.Bool("background", false, "instead of the scenario, run sites without viewers, most of whose nodes share processes")
	hostedConfigPath = flag.String("host", "", "for -background: run the nodes that the arguments name, from this configuration `file`")
)

// runReport holds the printed fields of a report.
type runReport struct {
	Valid          bool             `json:"valid"`
	InvalidReasons []string         `json:"invalid_reasons"`
	Violations     map[string]int64 `json:"violations"`
	Windows        map[string]struct {
		Start         struct{ P99 float64 } `json:"start_ms"`
		Failover      struct{ P99 float64 } `json:"failover_ms"`
		RefusedCount  int                   `json:"refused_viewer_count"`
		StallRatio    float64               `json:"stall_ratio"`
		BitrateRatio  float64               `json:"bitrate_ratio"`
		OriginFetches float64               `json:"origin_fetches_per_segment"`
	} `json:"windows"`
	Deployment struct {
		Utilization float64 `json:"max_machine_utilization"`
		Roles       map[string]struct {
			ProcessCount float64 `json:"process_count"`
			Cores        float64 `json:"mean_cores"`
			Memory       float64 `json:"memory_mib"`
			SocketCount  float64 `json:"socket_count"`
			Traffic      float64 `json:"stream_kib_per_second"`
		} `json:"roles"`
	} `json:"deployment"`
}

func main() {
	flag.Parse()
	if *hostedConfigPath != "" {
		log.Fatal(hostNodes(*hostedConfigPath, flag.Args()))
	}
	var summary strings.Builder
	for text := range strings.SplitSeq(*siteCounts, ",") {
		siteCount, err := strconv.Atoi(strings.TrimSpace(text))
		if err != nil || siteCount < 10 {
			log.Fatalf("-sites must hold integers of at least 10, got %q", text)
		}
		measureCosts := measureScenario
		if *isBackground {
			measureCosts = measureBackground
		}
		if err := measureCosts(&summary, siteCount); err != nil {
			log.Fatalf("%s%d sites: %v", summary.String(), siteCount, err)
		}
	}
	fmt.Print(summary.String())
}

func writeScenario(path string, siteCount int) error {
	text, err := os.ReadFile("scenarios/many-sites.yaml")
	var scenario struct {
		Regions, Audience []map[string]any
		Others            map[string]any `yaml:",inline"`
	}
	if err = errors.Join(err, yaml.Unmarshal(text, &scenario)); err != nil {
		return err
	}
	scenario.Regions[0]["count"] = siteCount
	scenario.Audience[0]["viewers"] = map[string]int{"0s": siteCount, "5s": siteCount, "35s": siteCount * *viewersPerSite}
	text, err = yaml.Marshal(scenario)
	return errors.Join(err, os.WriteFile(path, text, 0o644))
}

// measureScenario passes the arguments after the flags to `spillway bench`.
func measureScenario(output io.Writer, siteCount int) error {
	prefix := filepath.Join(*outputDirectory, fmt.Sprint("many-sites-", siteCount))
	if err := errors.Join(writeScenario(prefix+".yaml", siteCount), os.RemoveAll(prefix+".json")); err != nil {
		return err
	}
	command := exec.CommandContext(context.Background(), *program, append([]string{"bench", prefix + ".yaml", "--report", prefix + ".json"}, flag.Args()...)...)
	command.Stdout, command.Stderr = os.Stderr, os.Stderr
	runErr := command.Run() // A run with violations also has a report.
	text, err := os.ReadFile(prefix + ".json")
	if err != nil {
		return errors.Join(runErr, err)
	}
	var report runReport
	if err := json.Unmarshal(text, &report); err != nil {
		return err
	}
	writeSummary(output, siteCount, &report)
	return nil
}

func writeSummary(output io.Writer, siteCount int, report *runReport) {
	var violationCount int64
	for _, count := range report.Violations {
		violationCount += count
	}
	all := report.Windows["all"]
	fmt.Fprintf(output, "%d sites: valid %t %.100q, %d violations, %d refused, stall %.5f, bitrate %.3f, start p99 %.0f ms, failover p99 %.0f ms, %.1f origin copies, machine %.0f%% busy\n",
		siteCount, report.Valid, strings.Join(report.InvalidReasons, "; "), violationCount, all.RefusedCount, all.StallRatio, all.BitrateRatio,
		all.Start.P99, all.Failover.P99, all.OriginFetches, 100*report.Deployment.Utilization)
	for _, name := range []string{"origin", "shield", "steering", "edge"} {
		role := report.Deployment.Roles[name]
		fmt.Fprintf(output, "  %-8s %5.1f ms/s %5.1f MiB %4.0f sockets %5.0f KiB/s\n", name, 1000*role.Cores/role.ProcessCount, role.Memory, role.SocketCount, role.Traffic)
	}
}
