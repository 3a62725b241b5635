package config

// OriginSettings is the `origin` section, which applies to every origin node.
type OriginSettings struct{}

func newDefaultOriginSettings() OriginSettings { return OriginSettings{} }

func (s *OriginSettings) validate() error { return nil }
