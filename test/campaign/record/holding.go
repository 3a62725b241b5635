package record

import (
	"slices"
	"time"
)

// Holding is a run of consecutive ARP requests for the service address of Owner, all of which Machine has answered.
type Holding struct {
	Interval
	Owner, Machine            string
	FirstRequest, LastRequest uint32
}

// AddHolderReply records that machine has answered the request with requestNumber.
func (r *Record) AddHolderReply(owner, machine string, requestNumber uint32, now time.Duration) {
	for index, holding := range slices.Backward(r.Holdings) {
		if holding.LastRequest+1 == requestNumber && holding.Owner == owner && holding.Machine == machine {
			r.Holdings[index].LastRequest, r.Holdings[index].End = requestNumber, now
			return
		}
	}
	r.Holdings = append(r.Holdings, Holding{Interval{now, now}, owner, machine, requestNumber, requestNumber})
}
