// Package clientmaptest generates MaxMind DB files for tests and benchmarks.
package clientmaptest

import (
	"bytes"
	"net"
	"strings"

	"github.com/maxmind/mmdbwriter"
	"github.com/maxmind/mmdbwriter/mmdbtype"
)

// Network is one record. Country may have a subdivision, as in US-CA. The record lacks a field that is zero.
type Network struct {
	Prefix, Country string
	ASN             uint32
}

// EncodeDatabase returns a database for IPv4 and IPv6. Where two networks overlap, the later one wins.
func EncodeDatabase(networks ...Network) ([]byte, error) {
	// BuildEpoch defaults to the current second, which would make equal networks give different bytes.
	tree, err := mmdbwriter.New(mmdbwriter.Options{BuildEpoch: 1, DatabaseType: "Test", IncludeReservedNetworks: true})
	if err != nil {
		return nil, err
	}
	for _, network := range networks {
		record := mmdbtype.Map{}
		country, subdivision, hasSubdivision := strings.Cut(network.Country, "-")
		if country != "" {
			record["country"] = mmdbtype.Map{"iso_code": mmdbtype.String(country)}
		}
		if hasSubdivision {
			record["subdivisions"] = mmdbtype.Slice{mmdbtype.Map{"iso_code": mmdbtype.String(subdivision)}}
		}
		if network.ASN != 0 {
			record["autonomous_system_number"] = mmdbtype.Uint32(network.ASN)
		}
		_, prefix, err := net.ParseCIDR(network.Prefix)
		if err == nil {
			err = tree.Insert(prefix, record)
		}
		if err != nil {
			return nil, err
		}
	}
	var buffer bytes.Buffer
	_, err = tree.WriteTo(&buffer)
	return buffer.Bytes(), err
}
