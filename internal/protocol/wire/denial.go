package wire

// Denial says why the holder of a valid token must not play. It is final: another edge or transport would deny the viewer too.
// 0 is no denial.
type Denial uint8 //nolint:errname // It is an enumeration of the wire format.

// The values are part of the wire format.
//
//nolint:errname // They are named as the other enumerations are.
const (
	DenialRevoked Denial = iota + 1
	DenialSessionLimit
	DenialAddress
	DenialCountry
	maxDenial = DenialCountry
)

// MaxRefusalReason is the highest RefusalReason that an edge sends.
const MaxRefusalReason = RefusalOutsider

// DenialHeader holds the code of a Denial, in an HTTP response with status 403.
const DenialHeader = "Spillway-Denial"

var denialTexts = [maxDenial + 1]struct{ code, message string }{
	DenialRevoked:      {"revoked", "access of the token's subject is revoked"},
	DenialSessionLimit: {"session_limit", `token's subject has more concurrent sessions than the "max_sessions" claim allows`},
	DenialAddress:      {"address_denied", `token's "client_prefixes" claim does not cover the viewer's IP address`},
	DenialCountry:      {"country_denied", "channel is not available in the viewer's country"},
}

// GetCode returns the name of d in HTTP responses, players' errors, session records and metrics.
func (d Denial) GetCode() string { return denialTexts[d].code }

func (d Denial) Error() string { return denialTexts[d].message }

// GetJoinStatus returns the status with which steering denies a join.
func (d Denial) GetJoinStatus() JoinStatus { return JoinChannelDenied + JoinStatus(d) }

// GetRefusalReason returns the reason with which an edge refuses or ends a session.
func (d Denial) GetRefusalReason() RefusalReason { return RefusalExpired + RefusalReason(d) }

// GetDenial is the inverse of Denial.GetJoinStatus, and 0 for any other status.
func (s JoinStatus) GetDenial() Denial { return convertDenial(int64(s) - int64(JoinChannelDenied)) }

// GetDenial is the inverse of Denial.GetRefusalReason, and 0 for any other reason.
func (r RefusalReason) GetDenial() Denial { return convertDenial(int64(r) - int64(RefusalExpired)) }

func convertDenial(value int64) Denial {
	if value < 0 || value > int64(maxDenial) {
		return 0
	}
	return Denial(value)
}
