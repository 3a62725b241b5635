package node

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/node/telemetry"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/transport/connlimit"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
	"github.com/bolero-sports/spillway/internal/transport/httpsconn"
)

// Paths that every node serves.
const (
	HealthPath    = "/healthz"
	ReadinessPath = "/readyz"
	MetricsPath   = "/metrics"
	StatusPath    = "/v1/status"
	ReloadPath    = "/v1/reload"
	// StopPath has the effect of SIGTERM.
	StopPath = "/v1/stop"
	// RestartQuery follows StopPath if the node will be started again at once.
	RestartQuery = "?restart"
	// recipientParameter names the node that a request is for.
	recipientParameter = "recipient"
)

// ErrRestart is the cause of a RunFunc's cancellation after a request with RestartQuery, unless the next process has another viewer address.
var ErrRestart = errors.New("the node is restarting")

// Status is the response of StatusPath.
type Status struct {
	Name    string   `json:"name"`
	Role    pki.Role `json:"role"`
	Region  string   `json:"region,omitempty"`
	Version string   `json:"version"`
	IsReady bool     `json:"ready"`
	// NotReadyReason is empty if IsReady.
	NotReadyReason string    `json:"not_ready_reason,omitempty"`
	StartTime      time.Time `json:"start_time"`
	// Warning names a fault of the node's certificates that affects only some clients, or else of a database or a service address.
	Warning string `json:"warning,omitempty"`
	// ConfigDigest identifies the configuration in effect, and EntryDigest is the part of it for an edge's own entry.
	ConfigDigest config.Digest `json:"config_digest,omitempty"`
	EntryDigest  config.Digest `json:"entry_digest,omitempty"`
	// ClientMapDigest identifies the prefix files and databases in effect, on a node that reads them.
	ClientMapDigest config.Digest `json:"client_map_digest,omitempty"`
	// ServiceAddress is nil for a node without one.
	ServiceAddress *loadreport.AddressStatus `json:"service_address,omitempty"`
	Revocations    RevocationStatus          `json:"revocations,omitzero"`
	// Details depends on the role. See Environment.SetStatusSource.
	Details json.RawMessage `json:"details,omitempty"`
}

// Handle registers handler on the mutual TLS listener for an http.ServeMux pattern.
// A caller whose role is not among allowedRoles gets status 403.
func (e *Environment) Handle(pattern string, handler http.Handler, allowedRoles ...pki.Role) {
	e.Logger.Debug("serving endpoint", "pattern", pattern, "roles", allowedRoles)
	e.mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
		if role := GetPeerRole(request); !slices.Contains(allowedRoles, role) {
			e.metrics.forbiddenRequests.Inc()
			http.Error(writer, fmt.Sprintf("%s requires one of the roles %v, got %q", pattern, allowedRoles, role), http.StatusForbidden)
			return
		}
		handler.ServeHTTP(writer, request)
	})
}

// GetPeerRole returns the role of the caller's verified certificate, or "" if it has none.
func GetPeerRole(request *http.Request) pki.Role {
	if request.TLS == nil || len(request.TLS.VerifiedChains) == 0 {
		return ""
	}
	return pki.GetRole(request.TLS.VerifiedChains[0][0])
}

// CheckPeerName returns an error unless the caller's verified certificate lets it act as the node nodeName.
func CheckPeerName(request *http.Request, nodeName string) error {
	if GetPeerRole(request) == "" {
		return errors.New("the request has no role certificate")
	}
	return pki.CheckNodeName(request.TLS.VerifiedChains[0][0], nodeName)
}

func (e *Environment) registerCommonEndpoints(gatherer prometheus.Gatherer) {
	// A gzip writer costs about 1 MiB per process to compress a response of a few KiB.
	metricsHandler := promhttp.HandlerFor(gatherer, promhttp.HandlerOpts{DisableCompression: true})
	for _, method := range []string{"GET ", "OPTIONS "} { // HAProxy's health check sends OPTIONS by default.
		e.Handle(method+HealthPath, http.HandlerFunc(serveHealth), pki.ListRoles()...)
		e.Handle(method+ReadinessPath, http.HandlerFunc(e.serveReadiness), pki.ListRoles()...)
	}
	e.Handle("GET "+MetricsPath, metricsHandler, pki.RoleAdmin, pki.RoleMonitor)
	e.Handle("GET "+StatusPath, http.HandlerFunc(e.serveStatus), pki.RoleAdmin, pki.RoleMonitor)
	e.Handle("POST "+ReloadPath, http.HandlerFunc(e.serveReload), pki.RoleAdmin)
	e.Handle("GET "+ReloadPath, http.HandlerFunc(e.serveReloadPreview), pki.RoleAdmin)
	e.Handle("DELETE "+ReloadPath, http.HandlerFunc(e.serveRevert), pki.RoleAdmin)
}

// AddRecipient returns path with a parameter that makes every node but nodeName refuse the request. An address can pass to another
// node, and the certificate of an unlisted edge is valid for any name.
func AddRecipient(path, nodeName string) string {
	separator := "?"
	if strings.Contains(path, separator) {
		separator = "&"
	}
	return path + separator + recipientParameter + "=" + url.QueryEscape(nodeName)
}

// routeRequest keeps a starting node from answering 404, which a caller would take as proof of absence.
func (e *Environment) routeRequest(writer http.ResponseWriter, request *http.Request) {
	if connection, ok := httpsconn.GetConnection(request).(*connlimit.Conn); ok {
		host, _, _ := net.SplitHostPort(request.RemoteAddr) // A TCP address always has a port.
		connection.SetOwner(string(GetPeerRole(request)) + " " + host)
	}
	if strings.Contains(request.URL.RawQuery, recipientParameter) && cmp.Or(request.URL.Query().Get(recipientParameter), e.Name) != e.Name {
		http.Error(writer, fmt.Sprintf("the node at %s is named %q", request.Host, e.Name), http.StatusMisdirectedRequest)
		return
	}
	if !e.hasBeenReady.Load() {
		if _, pattern := e.mux.Handler(request); pattern == "" {
			http.Error(writer, "the node is starting", http.StatusServiceUnavailable)
			return
		}
	}
	e.mux.ServeHTTP(writer, request)
}

func serveHealth(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") }

func (e *Environment) serveReadiness(writer http.ResponseWriter, request *http.Request) {
	if err := e.CheckReadiness(); err != nil {
		http.Error(writer, "not ready: "+err.Error(), http.StatusServiceUnavailable)
		return
	}
	serveHealth(writer, request)
}

func (e *Environment) serveStatus(writer http.ResponseWriter, _ *http.Request) {
	status := Status{
		Name: e.Name, Role: e.Role, Region: e.Region,
		Version: telemetry.GetVersion(), IsReady: true, StartTime: e.startTime, ServiceAddress: e.supervisor.getAddressStatus(),
		Warning: cmp.Or(e.state.Load().getWarning(), e.getAddressWarning()),
	}
	current := e.state.Load()
	status.ClientMapDigest = current.clients.GetDigest()
	if status.ConfigDigest = current.config.Digest; e.Role == pki.RoleEdge {
		status.EntryDigest = current.config.FindRegion(e.Region).Edges[current.node.Index].ComputeDigest(e.Region)
	}
	if err := e.CheckReadiness(); err != nil {
		status.IsReady, status.NotReadyReason = false, err.Error()
	}
	if getRevocations := e.revocationSource.Load(); getRevocations != nil {
		status.Revocations = (*getRevocations)()
	}
	if getDetails := e.statusSource.Load(); getDetails != nil {
		details, err := json.Marshal((*getDetails)())
		if err != nil {
			http.Error(writer, "encode status: "+err.Error(), http.StatusInternalServerError)
			return
		}
		status.Details = details
	}
	httpcall.WriteJSON(writer, status)
}

func (e *Environment) serveReload(writer http.ResponseWriter, _ *http.Request) {
	if err := e.Reload(); err != nil {
		http.Error(writer, err.Error(), http.StatusUnprocessableEntity)
		return
	}
	writer.WriteHeader(http.StatusNoContent)
}

// newStopHandler refuses to stop a node that could not work with its files at the next start.
func (e *Environment) newStopHandler(stop context.CancelCauseFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		next, err := loadState(e.options, e.GetClientMap())
		if err == nil {
			err = e.state.Load().checkRestartable(next)
		}
		if err == nil {
			err = next.resolveOwnAddresses(request.Context())
		}
		if err == nil && e.CheckViewerCertificate() == nil {
			err = next.checkViewerCertificate(time.Now())
		}
		if err != nil {
			http.Error(writer, "the node would not start again: "+err.Error(), http.StatusUnprocessableEntity)
			return
		}
		e.Logger.Info("stopping at an administrator's request")
		if request.URL.Query().Has(RestartQuery[1:]) && !changesViewerAddress(e.GetNode(), next.node) {
			stop(ErrRestart)
		}
		stop(nil)
		writer.WriteHeader(http.StatusAccepted)
	}
}
