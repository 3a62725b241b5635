package lease

import "slices"

// BucketCount is the number of parts into which a hash of the viewer's IP address divides an address's viewers.
const BucketCount = 256

// Server is a successor that serves some viewers of an address.
type Server struct {
	ID              ID
	HardwareAddress [6]byte
}

// Assignment gives each bucket a Server. The zero value gives none, which leaves every viewer to the holder.
type Assignment struct {
	// Buckets holds indexes of Servers, whose first element is the zero value.
	Servers [1 + MaxSuccessorCount]Server
	Buckets [BucketCount]uint8
}

// GetServer returns the zero value for a bucket without a server.
func (a *Assignment) GetServer(bucket int) Server { return a.Servers[a.Buckets[bucket]] }

// ComputeShare returns the fraction of the buckets that the server with id has.
func (a *Assignment) ComputeShare(id ID) (share float64) {
	for bucket := range a.Buckets {
		if a.GetServer(bucket).ID == id {
			share += 1.0 / BucketCount
		}
	}
	return share
}

func (a *Assignment) hasServer(id ID) bool {
	return slices.ContainsFunc(a.Servers[:], func(server Server) bool { return server.ID == id })
}

// offer is a working server and the number of further viewers that it can admit.
type offer struct {
	Server
	headroom int
}

// reassign keeps each bucket whose server is among offers. With canAdd, it divides the other buckets in proportion to headroom.
func (a *Assignment) reassign(offers []offer, canAdd bool) (result Assignment) {
	servers, addedCounts := []Server{{}}, make([]int, len(offers))
	// Offers without headroom share the buckets evenly, if there are no others.
	computeLoad := func(index int) float64 {
		return (float64(addedCounts[index]) + 0.5) / (float64(offers[index].headroom) + 0.5/BucketCount)
	}
	for bucket := range a.Buckets {
		chosen := slices.IndexFunc(offers, func(o offer) bool { return o.Server == a.GetServer(bucket) })
		if chosen < 0 && canAdd && len(offers) > 0 {
			chosen = 0
			for index := range offers {
				if computeLoad(index) < computeLoad(chosen) {
					chosen = index
				}
			}
			addedCounts[chosen]++
		}
		if chosen < 0 {
			continue
		}
		if !slices.Contains(servers, offers[chosen].Server) {
			servers = append(servers, offers[chosen].Server)
		}
		result.Buckets[bucket] = uint8(slices.Index(servers, offers[chosen].Server))
	}
	copy(result.Servers[:], servers)
	return result
}
