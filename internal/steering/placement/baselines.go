package placement

import "github.com/bolero-sports/spillway/internal/config"

// selectWithBaseline picks an edge by one of the comparison algorithms, which
// take the load from the last reports alone. It returns nil if no edge can admit a viewer.
func (s *selection) selectWithBaseline(algorithm config.Algorithm, epsilon float64) *edge {
	if algorithm == config.AlgorithmTwoChoices {
		first, second := s.drawByCapacity(s.isEligible), s.drawByCapacity(s.isEligible)
		if first != nil && second.baseLoad/second.capacity < first.baseLoad/first.capacity {
			return second
		}
		return first
	}
	if sum := &s.pool.usable; algorithm == config.AlgorithmTextbook && sum.capacity > 0 {
		bound := (1 + epsilon) * (sum.baseLoad + s.pool.meanDemand) / sum.capacity
		for _, e := range s.order.edges {
			if s.isEligible(e) && e.baseLoad < bound*e.capacity {
				return e
			}
		}
	}
	return s.drawByCapacity(s.isEligible)
}
