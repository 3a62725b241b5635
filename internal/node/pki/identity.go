package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"
)

// Identity is one role's certificate and the authorities that its holder trusts.
type Identity struct {
	Certificate tls.Certificate
	Authorities *x509.CertPool
	// ExpiryTime is that of the certificate or its authority, whichever is earlier.
	ExpiryTime time.Time
}

// ParseAuthorities parses a PEM bundle of trusted certificates.
func ParseAuthorities(authoritiesPEM []byte) (*x509.CertPool, error) {
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(authoritiesPEM) {
		return nil, errors.New("the file of trusted authorities contains no PEM certificate")
	}
	return authorities, nil
}

// ParseIdentity parses keyPair, and checks that it has the given role and is valid under authorities.
func ParseIdentity(role Role, keyPair KeyPair, authorities *x509.CertPool) (*Identity, error) {
	certificate, err := tls.X509KeyPair(keyPair.CertificatePEM, keyPair.PrivateKeyPEM)
	if err != nil {
		return nil, err
	}
	if actualRole := GetRole(certificate.Leaf); actualRole != role {
		return nil, fmt.Errorf("expected a certificate for role %q, got role %q", role, actualRole)
	}
	options := x509.VerifyOptions{Roots: authorities, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	chains, err := certificate.Leaf.Verify(options)
	if err != nil {
		return nil, err
	}
	firstToExpire := slices.MinFunc(chains[0], func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
	return &Identity{Certificate: certificate, Authorities: authorities, ExpiryTime: firstToExpire.NotAfter}, nil
}

// NewServerConfig returns a TLS configuration that requires a client certificate of the deployment.
func (i *Identity) NewServerConfig() *tls.Config {
	config := i.newConfig()
	config.ClientAuth = tls.RequireAndVerifyClientCert
	config.ClientCAs = i.Authorities
	config.SessionTicketsDisabled = true
	return config
}

// NewClientConfig returns a TLS configuration that accepts only a server certificate for serverName.
func (i *Identity) NewClientConfig(serverName string) *tls.Config {
	config := i.newConfig()
	config.RootCAs = i.Authorities
	config.ServerName = serverName
	return config
}

func (i *Identity) newConfig() *tls.Config {
	return &tls.Config{
		Certificates: []tls.Certificate{i.Certificate},
		MinVersion:   tls.VersionTLS13,
		// Small initial records shorten a browser's first paint. A segment is useless until it is complete.
		DynamicRecordSizingDisabled: true,
	}
}
