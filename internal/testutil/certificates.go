package testutil

import (
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"net"
	"os"
	"testing"
	"time"
)

// Certificate is a certificate for the loopback addresses that can also sign others.
type Certificate struct {
	*x509.Certificate
	Key crypto.Signer
}

// IssueCertificate returns a certificate that expires after lifetime, which may be negative.
// A nil issuer makes it self-signed, and a nil key gives it a new ECDSA key. It covers 127.0.0.1 and addresses.
func IssueCertificate(name string, issuer *Certificate, key crypto.Signer, lifetime time.Duration, addresses ...net.IP) *Certificate {
	if key == nil {
		key = RequireValue(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, NotBefore: time.Now().AddDate(-1, 0, 0), NotAfter: time.Now().Add(lifetime),
		IsCA: true, BasicConstraintsValid: true, IPAddresses: append(addresses, net.IPv4(127, 0, 0, 1)),
	}
	issuer = cmp.Or(issuer, &Certificate{template, key})
	encoded := RequireValue(x509.CreateCertificate(rand.Reader, template, issuer.Certificate, key.Public(), issuer.Key))
	return &Certificate{RequireValue(x509.ParseCertificate(encoded)), key}
}

// WriteChain writes chain to basePath.crt, and the key of its first certificate to basePath.key.
func WriteChain(t testing.TB, basePath string, chain ...*Certificate) {
	t.Helper()
	var text []byte
	for _, certificate := range chain {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Raw})...)
	}
	key := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: RequireValue(x509.MarshalPKCS8PrivateKey(chain[0].Key))})
	RequireSuccess(t, errors.Join(os.WriteFile(basePath+".crt", text, 0o600), os.WriteFile(basePath+".key", key, 0o600)))
}
