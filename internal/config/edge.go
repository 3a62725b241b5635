package config

// EdgeSettings is the `edge` section, which applies to every edge node.
type EdgeSettings struct{}

func newDefaultEdgeSettings() EdgeSettings { return EdgeSettings{} }

func (s *EdgeSettings) validate() error { return nil }
