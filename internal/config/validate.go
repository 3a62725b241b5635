package config

import (
	"cmp"
	"errors"
	"net"
	"net/netip"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/bolero-sports/spillway/internal/config/strictyaml"
	"github.com/bolero-sports/spillway/internal/node/pki"
)

// OriginReplicaCount is fixed because a segment is saved once 2 of 3 replicas hold it.
const OriginReplicaCount = 3

const nameRequirement = "1 to 63 letters, digits, '-', '_' or '.', beginning with a letter or digit"

var (
	// namePattern accepts names that are safe in a file name, a URL and a metric label.
	namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,62}$`)
	// hostNamePattern requires a letter in the last label, so that a mistyped IPv4 address is not taken for a name.
	hostNamePattern = regexp.MustCompile(`^([\w-]{1,63}\.)*[\w-]*[A-Za-z][\w-]*\.?$`)
)

// Validate returns the first problem in the configuration, as a *strictyaml.KeyError.
func (c *Config) Validate() error {
	err := cmp.Or(
		strictyaml.Require(c.Version == FormatVersion, "version", strconv.Itoa(FormatVersion), c.Version),
		strictyaml.Require(c.SecretsDirectory != "", "secrets_directory", "a path", c.SecretsDirectory),
		strictyaml.Require(len(c.Origins) == OriginReplicaCount, "origins", "a list of 3 replicas", len(c.Origins)),
		strictyaml.Require(len(c.Regions) > 0, "regions", "a list of at least 1 region", len(c.Regions)),
		c.validateRegions(),
		c.validateNodes(),
		strictyaml.Prefix("origin", c.Origin.validate()),
		strictyaml.Prefix("shield", c.Shield.validate()),
		strictyaml.Prefix("steering", c.Steering.validate()),
		strictyaml.Prefix("edge", c.Edge.validate()),
		strictyaml.Prefix("geoip", c.GeoIP.validate()),
		strictyaml.Prefix("overflow", c.Overflow.validate()),
		strictyaml.Prefix("takeover", c.Takeover.validate()),
	)
	if err != nil {
		return err
	}
	return c.validateServiceAddresses()
}

// CheckShields returns an error if the edges have no source of segments. Validate omits it, because the origin and the publisher need no shield.
func (c *Config) CheckShields() error {
	if slices.ContainsFunc(c.Regions, func(region Region) bool { return len(region.Edges) > 0 && len(region.Shields) == 0 }) &&
		!slices.ContainsFunc(c.Regions, func(region Region) bool { return len(region.Shields) > 0 && !region.IsRestricted }) {
		return errors.New("no region has a shield that all edges may use, so some would get no segments")
	}
	return nil
}

func (c *Config) validateRegions() error {
	owners := clientOwners{}
	for index := range c.Regions {
		region := &c.Regions[index]
		err := cmp.Or(
			strictyaml.Require(namePattern.MatchString(region.Name), "name", nameRequirement, region.Name),
			strictyaml.Require(c.FindRegion(region.Name) == region, "name", "unique", region.Name),
			owners.claimClients(region, len(c.GeoIP.Databases) > 0),
		)
		if err != nil {
			return strictyaml.Prefix(strictyaml.FormatIndex("regions", index), err)
		}
	}
	return nil
}

func (c *Config) validateNodes() error {
	names, addresses, listeners, directories := uniqueValues{}, uniqueValues{}, uniqueValues{}, uniqueValues{}
	for listKey, node := range c.iterateNodes() {
		err := cmp.Or(
			c.validateNode(node),
			names.addValue("name", node.Name),
			addresses.addAddress("address", "", node.Address),
			addresses.addAddress("viewer_address", "", node.ViewerAddress),
			listeners.addAddress("listen_address", node.GetHost(), node.ListenAddress),
			listeners.addAddress("viewer_listen_address", node.GetHost(), node.ViewerListenAddress),
		)
		if node.DataDirectory != "" {
			err = cmp.Or(err, directories.addValue("data_directory", node.GetHost()+":"+filepath.Clean(node.DataDirectory)))
		}
		if err != nil {
			return strictyaml.Prefix(strictyaml.FormatIndex(listKey, node.Index), err)
		}
	}
	return nil
}

func (c *Config) validateNode(node Node) error {
	err := cmp.Or(
		strictyaml.Require(namePattern.MatchString(node.Name), "name", nameRequirement, node.Name),
		validateAddresses("", node.Address, node.ListenAddress),
	)
	if node.Role == pki.RoleSteering || node.Role == pki.RoleEdge {
		err = cmp.Or(err, validateAddresses("viewer_", node.ViewerAddress, node.ViewerListenAddress))
	}
	if node.Role == pki.RoleEdge {
		err = cmp.Or(err,
			strictyaml.Require(node.Capacity > 0, "capacity", "positive", node.Capacity),
			strictyaml.Require(node.MaxViewers > 0, "max_viewers", "positive", node.MaxViewers))
	}
	if node.Role == pki.RoleOrigin {
		isKnownRegion := node.Region == "" || c.FindRegion(node.Region) != nil
		err = cmp.Or(err,
			strictyaml.Require(isKnownRegion, "region", "the name of a region", node.Region),
			strictyaml.Require(node.DataDirectory != "", "data_directory", "a path", node.DataDirectory))
	}
	return err
}

func validateAddresses(keyPrefix, address, listenAddress string) error {
	host, hasPort := splitAddress(address)
	listenHost, hasListenPort := splitAddress(listenAddress)
	return cmp.Or(
		strictyaml.Require(hasPort && isReachableHost(host), keyPrefix+"address",
			"HOST:PORT with a host that peers can reach and a port from 1 to 65535", address),
		strictyaml.Require(hasListenPort && (listenHost == "" || isIPAddress(listenHost) || hostNamePattern.MatchString(listenHost)),
			keyPrefix+"listen_address", "[HOST]:PORT with a valid host and a port from 1 to 65535", listenAddress),
	)
}

func splitAddress(address string) (host string, hasPort bool) {
	host, portText, splitErr := net.SplitHostPort(address)
	port, parseErr := strconv.ParseUint(portText, 10, 16)
	return host, splitErr == nil && parseErr == nil && port != 0
}

func isIPAddress(host string) bool {
	_, err := netip.ParseAddr(host)
	return err == nil
}

func isReachableHost(host string) bool {
	if ip, err := netip.ParseAddr(host); err == nil {
		return !ip.IsUnspecified()
	}
	return hostNamePattern.MatchString(host)
}

type uniqueValues map[string]bool

// addAddress is addValue for all spellings of an address. scope is the machine for a local address, and otherwise empty.
func (u uniqueValues) addAddress(key, scope, address string) error {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil //nolint:nilerr // validateAddresses reports it, unless the role has no such address.
	}
	if ip, err := netip.ParseAddr(host); err == nil {
		host = ip.Unmap().String()
		if ip.IsUnspecified() {
			host = ""
		}
	}
	canonical := strings.ToLower(scope + " " + strings.TrimSuffix(host, ".") + " " + strings.TrimLeft(port, "0"))
	isDuplicate := u[canonical]
	u[canonical] = true
	return strictyaml.Require(!isDuplicate, key, "unique", address)
}

// addValue returns an error for key if a non-empty value was added before.
func (u uniqueValues) addValue(key, value string) error {
	isDuplicate := u[value] && value != ""
	u[value] = true
	return strictyaml.Require(!isDuplicate, key, "unique", value)
}
