package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"strings"
	"time"
)

const (
	year              = 365 * 24 * time.Hour
	authorityLifetime = 10 * year
	// certificateLifetime stays below the 825 days that Apple's clients accept from a private authority.
	certificateLifetime = 2 * year
	// clockSkewAllowance backdates certificates, so that a machine whose clock is behind accepts a new one.
	clockSkewAllowance = 24 * time.Hour

	authorityNamePrefix = "Spillway authority "
)

// KeyPair is a certificate and its private key, in PEM encoding.
type KeyPair struct {
	CertificatePEM []byte
	PrivateKeyPEM  []byte
}

// Authority signs the certificates of one deployment.
type Authority struct {
	signer tls.Certificate
}

// GenerateAuthority returns the key pair of a new self-signed authority.
func GenerateAuthority(now time.Time) (KeyPair, error) {
	template := &x509.Certificate{
		// The random suffix distinguishes the two authorities that are trusted during a rotation.
		Subject:               pkix.Name{CommonName: authorityNamePrefix + rand.Text()[:8]},
		NotBefore:             now.Add(-clockSkewAllowance),
		NotAfter:              now.Add(authorityLifetime),
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		MaxPathLenZero:        true,
		BasicConstraintsValid: true,
	}
	return generateKeyPair(template, nil)
}

// ParseAuthority parses a key pair from GenerateAuthority.
func ParseAuthority(keyPair KeyPair) (*Authority, error) {
	signer, err := tls.X509KeyPair(keyPair.CertificatePEM, keyPair.PrivateKeyPEM)
	if err != nil {
		return nil, fmt.Errorf("parse authority: %w", err)
	}
	return &Authority{signer: signer}, nil
}

// IsIssuedBySpillway reports whether certificate names an issuer from GenerateAuthority. It verifies no signature.
func IsIssuedBySpillway(certificate *x509.Certificate) bool {
	return strings.HasPrefix(certificate.Issuer.CommonName, authorityNamePrefix)
}

// IssueRole returns a client certificate for role. A node role's is also a server certificate.
func (a *Authority) IssueRole(role Role, now time.Time) (KeyPair, error) {
	return generateKeyPair(newRoleTemplate(role, now), &a.signer)
}

func newRoleTemplate(role Role, now time.Time) *x509.Certificate {
	template := newLeafTemplate("Spillway "+string(role), x509.ExtKeyUsageClientAuth, now)
	template.Subject.OrganizationalUnit = []string{string(role)}
	if role.IsNode() {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		template.DNSNames = []string{role.GetServerName(), AnyNodeServerName}
	}
	return template
}

// IssueViewerServer returns a certificate for the HTTPS listeners that viewers use. It has no role.
// Each of hosts is a DNS name or an IP address.
func (a *Authority) IssueViewerServer(hosts []string, now time.Time) (KeyPair, error) {
	return generateKeyPair(newViewerTemplate(hosts, now), &a.signer)
}

// IssueRSAViewerServer is IssueViewerServer for clients that have only RSA cipher suites.
func (a *Authority) IssueRSAViewerServer(hosts []string, now time.Time) (KeyPair, error) {
	const keyBitCount = 2048
	privateKey, err := rsa.GenerateKey(rand.Reader, keyBitCount)
	if err != nil {
		return KeyPair{}, fmt.Errorf("generate key: %w", err)
	}
	return createKeyPair(newViewerTemplate(hosts, now), privateKey, &a.signer)
}

func newViewerTemplate(hosts []string, now time.Time) *x509.Certificate {
	template := newLeafTemplate("Spillway viewer listener", x509.ExtKeyUsageServerAuth, now)
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return template
}

func newLeafTemplate(commonName string, usage x509.ExtKeyUsage, now time.Time) *x509.Certificate {
	return &x509.Certificate{
		Subject:     pkix.Name{CommonName: commonName},
		NotBefore:   now.Add(-clockSkewAllowance),
		NotAfter:    now.Add(certificateLifetime),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{usage},
	}
}

// generateKeyPair creates a P-256 key and its certificate. A nil signer makes it self-signed.
func generateKeyPair(template *x509.Certificate, signer *tls.Certificate) (KeyPair, error) {
	privateKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return KeyPair{}, fmt.Errorf("generate key: %w", err)
	}
	return createKeyPair(template, privateKey, signer)
}

func createKeyPair(template *x509.Certificate, privateKey crypto.Signer, signer *tls.Certificate) (KeyPair, error) {
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: privateKey}
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, privateKey.Public(), signer.PrivateKey)
	if err != nil {
		return KeyPair{}, fmt.Errorf("sign certificate %q: %w", template.Subject.CommonName, err)
	}
	privateKeyDER, err := x509.MarshalPKCS8PrivateKey(privateKey)
	if err != nil {
		return KeyPair{}, fmt.Errorf("encode key: %w", err)
	}
	return KeyPair{
		CertificatePEM: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}),
		PrivateKeyPEM:  pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: privateKeyDER}),
	}, nil
}
