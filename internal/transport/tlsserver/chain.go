package tlsserver

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"
)

// Chain is a server's certificate, followed by the issuers from its file that a client needs.
type Chain struct {
	certificates []*x509.Certificate
	isTrusted    bool
}

// NewChain follows the issuers in certificate up to one that authorities have signed. Clients ignore the others,
// such as an expired cross-signature of a root that they trust.
func NewChain(certificate *tls.Certificate, authorities *x509.CertPool) (Chain, error) {
	unused, err := x509.ParseCertificates(slices.Concat(certificate.Certificate[1:]...))
	if err != nil {
		return Chain{}, fmt.Errorf("parse an intermediate certificate: %w", err)
	}
	slices.SortFunc(unused, func(a, b *x509.Certificate) int { return b.NotAfter.Compare(a.NotAfter) })
	var chain Chain
	for current := certificate.Leaf; ; {
		chain.certificates = append(chain.certificates, current)
		_, verifyErr := current.Verify(x509.VerifyOptions{Roots: authorities, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}})
		chain.isTrusted = verifyErr == nil
		index := slices.IndexFunc(unused, func(issuer *x509.Certificate) bool { return current.CheckSignatureFrom(issuer) == nil })
		if chain.isTrusted || index < 0 {
			return chain, nil
		}
		current = unused[index]
		unused = slices.Delete(unused, index, index+1)
	}
}

// GetExpiryTime returns the earliest expiry of the chain.
func (c Chain) GetExpiryTime() time.Time {
	return slices.MinFunc(c.certificates, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
}

// CheckValidity returns the reason for which clients refuse the chain at now, or nil. Its text continues a file's name.
func (c Chain) CheckValidity(now time.Time) error {
	for index, certificate := range c.certificates {
		if !now.Before(certificate.NotBefore) && !now.After(certificate.NotAfter) {
			continue
		}
		err := fmt.Errorf("is valid only from %s to %s", certificate.NotBefore.Format(time.RFC3339), certificate.NotAfter.Format(time.RFC3339))
		if index > 0 {
			return fmt.Errorf("has the issuer certificate %q, which %w", certificate.Subject, err)
		}
		return err
	}
	if usages := c.certificates[0].ExtKeyUsage; len(usages) > 0 && !slices.Contains(usages, x509.ExtKeyUsageServerAuth) && !slices.Contains(usages, x509.ExtKeyUsageAny) {
		return errors.New("lacks the extended key usage serverAuth")
	}
	return nil
}

// CheckIssuer returns an error if the server's certificate has an issuer that is neither trusted nor in its file.
// That is an omitted intermediate, or else a private root. Its text continues a file's name.
func (c Chain) CheckIssuer() error {
	if leaf := c.certificates[0]; len(c.certificates) == 1 && !c.isTrusted && !bytes.Equal(leaf.RawIssuer, leaf.RawSubject) {
		return fmt.Errorf("lacks the certificate of its issuer %q; append that unless clients trust it", leaf.Issuer)
	}
	return nil
}
