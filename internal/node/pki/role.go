// Package pki issues and verifies the certificates with which nodes, publishers and operators
// authenticate. A certificate carries exactly one role, and may be restricted to some nodes of that role.
package pki

import (
	"crypto/x509"
	"slices"
)

// Role is the function of a credential's holder. It determines which endpoints the holder may call.
type Role string

// The roles of a deployment.
const (
	RoleOrigin    Role = "origin"
	RoleShield    Role = "shield"
	RoleEdge      Role = "edge"
	RoleSteering  Role = "steering"
	RolePublisher Role = "publisher"
	RoleAdmin     Role = "admin"
	// RoleMonitor may read metrics and status, and may change nothing.
	RoleMonitor Role = "monitor"
)

// AnyNodeServerName is the TLS server name for which the certificate of every node role is valid.
const AnyNodeServerName = "node" + serverNameSuffix

const serverNameSuffix = ".spillway.internal"

// ListNodeRoles returns the roles that run a server, in upstream-to-downstream order.
func ListNodeRoles() []Role { return []Role{RoleOrigin, RoleShield, RoleSteering, RoleEdge} }

// ListRoles returns every role.
func ListRoles() []Role { return append(ListNodeRoles(), RolePublisher, RoleAdmin, RoleMonitor) }

// IsNode reports whether the role runs a server.
func (r Role) IsNode() bool { return slices.Contains(ListNodeRoles(), r) }

// GetServerName returns the TLS server name for which only this role's certificate is valid.
func (r Role) GetServerName() string { return string(r) + serverNameSuffix }

// GetRole returns the role of a verified certificate, or "" if it has none.
func GetRole(certificate *x509.Certificate) Role {
	if organizationalUnits := certificate.Subject.OrganizationalUnit; len(organizationalUnits) == 1 {
		return Role(organizationalUnits[0])
	}
	return ""
}
