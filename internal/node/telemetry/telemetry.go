// Package telemetry sets up logs and metrics, and reports the version of the executable.
package telemetry

import (
	"io"
	"log/slog"
	"runtime/debug"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
)

// releaseVersion is set by the release build with -ldflags -X.
var releaseVersion string

// GetVersion returns the release version, or else the module version that the Go toolchain recorded.
func GetVersion() string {
	if buildInfo, ok := debug.ReadBuildInfo(); ok && releaseVersion == "" {
		return buildInfo.Main.Version
	}
	return releaseVersion
}

// NewLogger returns a logger that writes one JSON object per line.
func NewLogger(output io.Writer, level slog.Leveler) *slog.Logger {
	return slog.New(slog.NewJSONHandler(output, &slog.HandlerOptions{Level: level, ReplaceAttr: formatDuration}))
}

// formatDuration writes a duration as "1.5s" instead of as a count of nanoseconds.
func formatDuration(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Value.Kind() == slog.KindDuration {
		return slog.String(attribute.Key, attribute.Value.Duration().String())
	}
	return attribute
}

// NewRegistry returns a registry that contains the Go runtime's and the process's metrics.
func NewRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return registry
}
