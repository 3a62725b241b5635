package config

import (
	"fmt"
	"slices"
	"strings"

	"github.com/bolero-sports/spillway/internal/node/pki"
)

// SelectNodes returns the nodes that match any of selectors, in the order of ListNodes.
// A selector is the name, role, region or host of a node. An empty list selects every node.
func (c *Config) SelectNodes(selectors []string) ([]Node, error) {
	nodes := c.ListNodes()
	if len(selectors) == 0 {
		return nodes, nil
	}
	for _, selector := range selectors {
		if !slices.ContainsFunc(nodes, func(node Node) bool { return node.matchesSelector(selector) }) {
			return nil, fmt.Errorf("no node has the name, role, region or host %q", selector)
		}
	}
	return FilterNodes(nodes, selectors), nil
}

// FilterNodes deletes from nodes those that match none of selectors.
func FilterNodes(nodes []Node, selectors []string) []Node {
	return slices.DeleteFunc(nodes, func(node Node) bool { return !slices.ContainsFunc(selectors, node.matchesSelector) })
}

// SelectRoles returns the role of each node that matches one of selectors, and each selector that is a role.
func (c *Config) SelectRoles(selectors []string) ([]pki.Role, error) {
	var roles []pki.Role
	for _, selector := range selectors {
		if role := pki.Role(strings.ToLower(selector)); slices.Contains(pki.ListRoles(), role) {
			roles = append(roles, role)
			continue
		}
		nodes, err := c.SelectNodes([]string{selector})
		if err != nil {
			return nil, err
		}
		for _, node := range nodes {
			roles = append(roles, node.Role)
		}
	}
	slices.Sort(roles)
	return slices.Compact(roles), nil
}

// GetHost returns the host of Address.
func (n Node) GetHost() string {
	host, _ := splitAddress(n.Address)
	return host
}

func (n Node) matchesSelector(selector string) bool {
	// Two nodes or regions may have names that differ only in letter case.
	return selector != "" && (selector == n.Name || selector == n.Region ||
		strings.EqualFold(selector, string(n.Role)) || strings.EqualFold(selector, n.GetHost()))
}
