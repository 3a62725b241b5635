package config

// ShieldSettings is the `shield` section, which applies to every shield node.
type ShieldSettings struct{}

func newDefaultShieldSettings() ShieldSettings { return ShieldSettings{} }

func (s *ShieldSettings) validate() error { return nil }
