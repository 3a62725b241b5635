package secrets

import (
	"crypto/tls"
	"fmt"
	"time"

	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/transport/tlsserver"
)

// viewerRSAName is an optional second key pair, for clients that cannot use the ECDSA key of viewerName.
const viewerRSAName = "viewer-rsa"

// ViewerCertificate is a certificate of the HTTPS listeners that viewers use.
type ViewerCertificate struct {
	*tls.Certificate
	tlsserver.Chain
	FileName string
}

// ReadViewerCertificate returns the preferred certificate of the HTTPS listeners that viewers use.
func (d Directory) ReadViewerCertificate() (*tls.Certificate, error) {
	return d.readCertificate(viewerName)
}

// ReadViewerCertificates returns that of ReadViewerCertificate, and then the RSA certificate if there is one.
func (d Directory) ReadViewerCertificates() (certificates []ViewerCertificate, err error) {
	for _, name := range d.listViewerNames() {
		loaded := ViewerCertificate{FileName: name + certificateExtension}
		if loaded.Certificate, err = d.readCertificate(name); err != nil {
			return nil, err
		}
		readAuthorities := d.ReadViewerAuthorities
		if pki.IsIssuedBySpillway(loaded.Leaf) { // This spares each node the memory of the system's authorities.
			readAuthorities = d.ReadTrustedAuthorities
		}
		authorities, _ := readAuthorities() // Chain.CheckIssuer reports a missing authority.
		if loaded.Chain, err = tlsserver.NewChain(loaded.Certificate, authorities); err != nil {
			return nil, fmt.Errorf("%s: %w", d.getPath(loaded.FileName), err)
		}
		certificates = append(certificates, loaded)
	}
	return certificates, nil
}

// IssueRSACertificate adds a second viewer certificate, with an RSA key. RenewCertificates then renews both.
func (d Directory) IssueRSACertificate(viewerHosts []string) error {
	return d.issueCertificate(viewerRSAName, func(authority *pki.Authority) (pki.KeyPair, error) {
		return authority.IssueRSAViewerServer(addLoopbackHosts(viewerHosts), time.Now())
	})
}

func (d Directory) listViewerNames() []string {
	if d.hasFile(viewerRSAName + certificateExtension) {
		return []string{viewerName, viewerRSAName}
	}
	return []string{viewerName}
}

func (d Directory) readCertificate(name string) (*tls.Certificate, error) {
	keyPair, err := d.readKeyPair(name)
	if err != nil {
		return nil, err
	}
	certificate, err := tls.X509KeyPair(keyPair.CertificatePEM, keyPair.PrivateKeyPEM)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", d.getPath(name+certificateExtension), err)
	}
	return &certificate, nil
}
