package node

import (
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/node/secrets"
)

// checkViewerCertificate returns the reason for which HTTPS clients would refuse the node, or nil.
func (s *state) checkViewerCertificate(now time.Time) error {
	if len(s.viewerCertificates) == 0 {
		return nil
	}
	if err := s.checkCertificate(s.viewerCertificates[0], now); err != nil {
		return fmt.Errorf("%w; install another viewer.crt and viewer.key, or run `spillway secrets renew`", err)
	}
	return nil
}

func (s *state) checkCertificate(certificate secrets.ViewerCertificate, now time.Time) error {
	host, _, _ := net.SplitHostPort(s.node.ViewerAddress) // The configuration is valid.
	if err := certificate.Leaf.VerifyHostname(host); err != nil {
		return fmt.Errorf("%s does not cover viewer_address %s (%w)", certificate.FileName, s.node.ViewerAddress, err)
	}
	if err := certificate.CheckValidity(now); err != nil {
		return fmt.Errorf("%s %w", certificate.FileName, err)
	}
	return nil
}

// getWarning describes a fault for which at least some HTTPS clients would refuse the node, or an invalid database, or returns "".
func (s *state) getWarning() string {
	for _, certificate := range s.viewerCertificates {
		if err := s.checkCertificate(certificate, time.Now()); err != nil {
			return err.Error()
		}
		if err := certificate.CheckIssuer(); err != nil {
			return certificate.FileName + " " + err.Error()
		}
	}
	if s.databaseErr != nil {
		return s.databaseErr.Error() + "; the previous one stays in effect"
	}
	return ""
}

// selectViewerCertificate returns the first certificate that the client supports, or else the last.
func (s *state) selectViewerCertificate(hello *tls.ClientHelloInfo) *tls.Certificate {
	if len(s.viewerCertificates) > 1 && hello.SupportsCertificate(s.viewerCertificates[0].Certificate) != nil {
		return s.viewerCertificates[1].Certificate
	}
	return s.viewerCertificates[0].Certificate
}

// getViewerExpiryTime requires a viewer certificate.
func (s *state) getViewerExpiryTime() time.Time {
	return slices.MinFunc(s.viewerCertificates, func(a, b secrets.ViewerCertificate) int { return a.GetExpiryTime().Compare(b.GetExpiryTime()) }).GetExpiryTime()
}

func (e *Environment) logWarning() {
	if warning := e.state.Load().getWarning(); warning != "" {
		e.Logger.Warn("HTTPS clients may refuse this node", "error", warning)
	}
}
