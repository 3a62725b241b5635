package delivery

import "math"

// SetUtilization records the busy fraction of the edge's scarcest processor.
func (s *Shared) SetUtilization(utilization float64) {
	s.utilization.Store(math.Float64bits(utilization))
}

// GetUtilization returns the value of the latest SetUtilization.
func (s *Shared) GetUtilization() float64 { return math.Float64frombits(s.utilization.Load()) }
