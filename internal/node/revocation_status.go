package node

import "time"

// RevocationStatus tells how current a node's copy of the revocation list is.
type RevocationStatus struct {
	// Version is that of the latest command.
	Version uint32 `json:"version"`
	// RecordCount includes undone and recently expired revocations.
	RecordCount int `json:"record_count"`
	// ChangeAge is the time since the copy last changed, up to an hour.
	ChangeAge time.Duration `json:"change_age"`
}

// SetRevocationSource sets the function whose result is the JSON field "revocations" of /v1/status.
func (e *Environment) SetRevocationSource(getStatus func() RevocationStatus) {
	e.revocationSource.Store(&getStatus)
}
