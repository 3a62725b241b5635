package config

// SteeringSettings is the `steering` section, which applies to every steering node.
type SteeringSettings struct{}

func newDefaultSteeringSettings() SteeringSettings { return SteeringSettings{} }

func (s *SteeringSettings) validate() error { return nil }
