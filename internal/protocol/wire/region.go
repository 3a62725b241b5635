package wire

import "github.com/cespare/xxhash/v2"

// RegionID identifies a region in tickets and load reports.
type RegionID uint32

// ComputeRegionID derives the ID of the region called name.
func ComputeRegionID(name string) RegionID { return RegionID(xxhash.Sum64String(name)) }
