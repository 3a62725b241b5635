package config

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
)

// Digest identifies the values of a configuration file, whatever its comments and layout. It is the sum of one term
// for each edge and one for the rest, so an edge's own entry can be subtracted. 0 means unknown.
type Digest uint64

func (d Digest) String() string { return fmt.Sprintf("%016x", uint64(d)) }

// MarshalText implements encoding.TextMarshaler.
func (d Digest) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Digest) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(string(text), 16, 64)
	*d = Digest(value)
	return err
}

func (c *Config) computeDigest() (digest Digest) {
	rest := *c
	// The directories can differ between machines.
	rest.SecretsDirectory, rest.Origins, rest.Regions = "", slices.Clone(c.Origins), slices.Clone(c.Regions)
	for index := range rest.Origins {
		rest.Origins[index].DataDirectory = ""
	}
	for index, region := range c.Regions {
		for _, edge := range region.Edges {
			digest += edge.ComputeDigest(region.Name)
		}
		rest.Regions[index].Edges = nil
	}
	return digest + hashValues(rest)
}

// ComputeDigest returns the entry's term in Config.Digest.
func (n EdgeNode) ComputeDigest(regionName string) Digest { return hashValues(regionName, n) }

func hashValues(values ...any) Digest {
	hash := sha256.New()
	_ = json.NewEncoder(hash).Encode(values) // A valid configuration has no value that JSON lacks.
	return Digest(binary.BigEndian.Uint64(hash.Sum(nil)))
}
