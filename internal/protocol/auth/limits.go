package auth

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// MaxSessionLimit is the highest value of the "max_sessions" claim.
	MaxSessionLimit = 10_000
	// MaxClientPrefixCount lets an Attach with the longest ticket and renewal fit one datagram.
	MaxClientPrefixCount = 4
)

// claimError is an ErrInvalidToken that names a malformed claim.
type claimError string

func (e claimError) Error() string { return string(e) }
func (claimError) Unwrap() error   { return ErrInvalidToken }

// Limits are the optional claims that restrict the use of a token. The zero value restricts nothing.
type Limits struct {
	// MaxSessions is the most concurrent sessions of the token's subject in the whole fleet.
	MaxSessions    int
	ClientPrefixes ClientPrefixes
}

// ClientPrefixes lists the addresses from which a token plays. An empty list allows all.
type ClientPrefixes []netip.Prefix

// AllowsAddress ignores a zone and the IPv4-mapped form. It denies a family that has no prefix in a non-empty list.
func (p ClientPrefixes) AllowsAddress(address netip.Addr) bool {
	return len(p) == 0 || slices.ContainsFunc(p, func(prefix netip.Prefix) bool { return prefix.Contains(address.WithZone("").Unmap()) })
}

// ParseClientPrefix accepts CIDR notation, also with host bits, or one address. It converts the IPv4-mapped form, which dual-stack web servers report.
func ParseClientPrefix(text string) (netip.Prefix, error) {
	const mappedPrefixLength = 96
	var prefix netip.Prefix
	if text = strings.TrimSpace(text); strings.Contains(text, "/") {
		prefix, _ = netip.ParsePrefix(text) // An error leaves prefix invalid.
	} else if address, err := netip.ParseAddr(text); err == nil {
		prefix = netip.PrefixFrom(address, address.BitLen())
	}
	if prefix.Addr().Is4In6() {
		prefix = netip.PrefixFrom(prefix.Addr().Unmap(), prefix.Bits()-mappedPrefixLength)
	}
	if !prefix.IsValid() {
		return prefix, fmt.Errorf("expected an IP address or a prefix such as 203.0.113.0/24 or 2001:db8::/56, got %q", text)
	}
	return prefix.Masked(), nil
}

func parseLimits(maxSessions, clientPrefixes gjson.Result) (limits Limits, err error) {
	if maxSessions.Type != gjson.Null {
		if count := maxSessions.Num; count < 1 || count > MaxSessionLimit || count != math.Trunc(count) {
			return Limits{}, claimError(fmt.Sprintf(`token's "max_sessions" claim must be an integer from 1 to %d, got %s`, MaxSessionLimit, maxSessions.Raw))
		}
		limits.MaxSessions = int(maxSessions.Num)
	}
	if clientPrefixes.Type == gjson.Null {
		return limits, nil
	}
	clientPrefixes.ForEach(func(_, element gjson.Result) bool {
		var prefix netip.Prefix
		prefix, err = ParseClientPrefix(element.String())
		limits.ClientPrefixes = append(limits.ClientPrefixes, prefix)
		return err == nil
	})
	if count := len(limits.ClientPrefixes); count == 0 || count > MaxClientPrefixCount || clientPrefixes.IsObject() {
		err = fmt.Errorf("expected a list of 1 to %d prefixes, got %s", MaxClientPrefixCount, clientPrefixes.Raw)
	}
	if err != nil {
		return Limits{}, claimError(`token's "client_prefixes" claim: ` + err.Error())
	}
	return limits, nil
}

func (l *Limits) hasLimits() bool { return l.MaxSessions > 0 || len(l.ClientPrefixes) > 0 }

func (l *Limits) appendLimits(buffer []byte) []byte {
	buffer = append(binary.AppendUvarint(buffer, uint64(l.MaxSessions)), byte(len(l.ClientPrefixes)))
	for _, prefix := range l.ClientPrefixes {
		buffer = append(wire.AppendAddress(buffer, prefix.Addr()), byte(prefix.Bits()))
	}
	return buffer
}

func readLimits(reader *wire.Reader) Limits {
	limits := Limits{MaxSessions: int(reader.ReadUvarint(MaxSessionLimit))}
	for range reader.ReadUvarint(MaxClientPrefixCount) {
		limits.ClientPrefixes = append(limits.ClientPrefixes, netip.PrefixFrom(reader.ReadAddress(), int(reader.ReadUint8())))
	}
	return limits
}

// IsDenial reports whether err ends a playback because of the viewer's token or rights.
func IsDenial(err error) bool {
	_, isDenied := errors.AsType[wire.Denial](err)
	return isDenied || errors.Is(err, ErrInvalidToken) || errors.Is(err, ErrExpiredToken) || errors.Is(err, ErrChannelDenied)
}
