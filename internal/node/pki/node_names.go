package pki

import (
	"crypto/x509"
	"fmt"
	"net/url"
	"slices"
	"strings"
)

// A certificate lists each of its nodes as the URI "urn:spillway:node:NAME".
const nodeURIScheme, nodeURIPrefix = "urn", "spillway:node:"

// RestrictToNodes returns a new key pair with the role and validity of certificate, which only the nodes of nodeNames may use.
// It fails unless a has signed certificate.
func (a *Authority) RestrictToNodes(certificate *x509.Certificate, nodeNames []string) (KeyPair, error) {
	if err := certificate.CheckSignatureFrom(a.signer.Leaf); err != nil {
		return KeyPair{}, fmt.Errorf("certificate %q is from another authority: %w", certificate.Subject.CommonName, err)
	}
	template := newRoleTemplate(GetRole(certificate), certificate.NotBefore)
	template.NotBefore, template.NotAfter = certificate.NotBefore, certificate.NotAfter
	for _, name := range nodeNames {
		template.URIs = append(template.URIs, &url.URL{Scheme: nodeURIScheme, Opaque: nodeURIPrefix + name})
	}
	return generateKeyPair(template, &a.signer)
}

// ListNodeNames returns the nodes to which certificate is restricted. Without any, it is valid for every node of its role.
func ListNodeNames(certificate *x509.Certificate) (nodeNames []string) {
	for _, uri := range certificate.URIs {
		if name, isNode := strings.CutPrefix(uri.Opaque, nodeURIPrefix); isNode && uri.Scheme == nodeURIScheme {
			nodeNames = append(nodeNames, name)
		}
	}
	return nodeNames
}

// CheckNodeName returns an error if the holder of a verified certificate may not act as the node nodeName.
func CheckNodeName(certificate *x509.Certificate, nodeName string) error {
	if nodeNames := ListNodeNames(certificate); len(nodeNames) > 0 && !slices.Contains(nodeNames, nodeName) {
		return fmt.Errorf("the certificate is valid for the nodes %q, not for %.100q", nodeNames, nodeName)
	}
	return nil
}
