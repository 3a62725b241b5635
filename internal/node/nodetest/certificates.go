package nodetest

import (
	"crypto/tls"
	"net/http"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/node/secrets"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// IssueCertificate returns a certificate for role that the authority in directory issued at issueTime.
func IssueCertificate(t testing.TB, directory secrets.Directory, role pki.Role, issueTime time.Time) tls.Certificate {
	t.Helper()
	authority, err := directory.ReadAuthority()
	testutil.RequireSuccess(t, err)
	keyPair, err := authority.IssueRole(role, issueTime)
	testutil.RequireSuccess(t, err)
	certificate, err := tls.X509KeyPair(keyPair.CertificatePEM, keyPair.PrivateKeyPEM)
	testutil.RequireSuccess(t, err)
	return certificate
}

// NewClientWithCertificate returns a client that trusts the nodes of identity's deployment and presents
// certificate, even if it is invalid or empty.
func NewClientWithCertificate(identity *pki.Identity, certificate tls.Certificate) *http.Client {
	tlsConfig := identity.NewClientConfig(pki.AnyNodeServerName)
	tlsConfig.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil }
	return &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}
}
