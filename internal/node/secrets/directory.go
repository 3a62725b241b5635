// Package secrets creates, reads and rotates the certificates and keys of a deployment.
package secrets

import (
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/google/renameio/v2"

	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/transport/tlsserver"
)

// Base names of the files in a secrets directory. A key pair is NAME.crt and NAME.key.
const (
	// trustFileName holds the certificates of the trusted authorities.
	trustFileName      = "ca.crt"
	authorityName      = "authority"
	viewerName         = "viewer"
	tokenKeysFileName  = "token.keys"
	ticketKeysFileName = "ticket.keys"

	certificateExtension = ".crt"
	privateKeyExtension  = ".key"
)

// Directory is the path of a secrets directory.
type Directory string

// Create generates every secret of a deployment. The viewer certificate is valid for loopback and viewerHosts.
// It fails if the directory already contains files.
func (d Directory) Create(viewerHosts []string) error {
	if entries, _ := os.ReadDir(string(d)); len(entries) > 0 {
		return fmt.Errorf("secrets directory %s is not empty; refusing to overwrite it", d)
	}
	if err := os.MkdirAll(string(d), 0o700); err != nil {
		return err
	}
	authority, err := pki.GenerateAuthority(time.Now())
	if err != nil {
		return err
	}
	return errors.Join(
		d.writeKeyPair(authorityName, authority),
		writePublicFile(d.GetTrustPath(), authority.CertificatePEM),
		writePrivateFile(d.getPath(tokenKeysFileName), formatKey(generateKey(), currentLabel)),
		writePrivateFile(d.getPath(ticketKeysFileName), formatKey(generateKey(), currentLabel)),
		d.issueRoleCertificates(),
		d.issueViewerCertificate(viewerHosts),
	)
}

// GetTrustPath returns the path of the PEM file of trusted authorities. It is not secret.
func (d Directory) GetTrustPath() string { return d.getPath(trustFileName) }

// ReadViewerAuthorities returns the system's authorities, and those of GetTrustPath if that exists. With an error it returns those that it could read.
func (d Directory) ReadViewerAuthorities() (*x509.CertPool, error) {
	authorities, systemErr := x509.SystemCertPool()
	if systemErr != nil {
		authorities = x509.NewCertPool()
	}
	data, err := os.ReadFile(d.GetTrustPath())
	if errors.Is(err, os.ErrNotExist) {
		return authorities, systemErr
	}
	authorities.AppendCertsFromPEM(data)
	return authorities, errors.Join(systemErr, err)
}

// ReadTrustedAuthorities returns the authorities under which the generated viewer certificate is valid.
func (d Directory) ReadTrustedAuthorities() (*x509.CertPool, error) {
	data, err := tlsserver.ReadPEMFile(d.GetTrustPath())
	if err != nil {
		return nil, err
	}
	return pki.ParseAuthorities(data)
}

// ReadAuthority returns the signing authority, which only the directory that Create wrote contains.
func (d Directory) ReadAuthority() (*pki.Authority, error) {
	keyPair, err := d.readKeyPair(authorityName)
	if err != nil {
		return nil, err
	}
	return pki.ParseAuthority(keyPair)
}

// ReadIdentity returns the certificate of role and the trusted authorities.
func (d Directory) ReadIdentity(role pki.Role) (*pki.Identity, error) {
	keyPair, keyPairErr := d.readKeyPair(string(role))
	authorities, trustErr := d.ReadTrustedAuthorities()
	if err := errors.Join(keyPairErr, trustErr); err != nil {
		return nil, fmt.Errorf("read the %s credential: %w", role, err)
	}
	identity, err := pki.ParseIdentity(role, keyPair, authorities)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", d.getPath(string(role)+certificateExtension), err)
	}
	return identity, nil
}

// ReadNodeIdentity is ReadIdentity for the node nodeName. An edge whose directory has the authority, as on a single
// machine, gets the restricted certificate that Export would give it.
func (d Directory) ReadNodeIdentity(role pki.Role, nodeName string) (*pki.Identity, error) {
	identity, err := d.ReadIdentity(role)
	if err != nil {
		return nil, err
	}
	if err := pki.CheckNodeName(identity.Certificate.Leaf, nodeName); err != nil {
		return nil, fmt.Errorf("%s: %w; run `spillway secrets export` for this machine again", d.getPath(string(role)+certificateExtension), err)
	}
	if role == pki.RoleEdge {
		if keyPair, err := d.issueEdgeCertificate([]string{nodeName}); err == nil {
			return pki.ParseIdentity(role, keyPair, identity.Authorities)
		}
	}
	return identity, nil
}

// issueEdgeCertificate returns a key pair like the directory's own for edges, which only the edges of edgeNames may use.
func (d Directory) issueEdgeCertificate(edgeNames []string) (pki.KeyPair, error) {
	authority, err := d.ReadAuthority()
	if err != nil {
		return pki.KeyPair{}, err
	}
	identity, err := d.ReadIdentity(pki.RoleEdge)
	if err != nil {
		return pki.KeyPair{}, err
	}
	return authority.RestrictToNodes(identity.Certificate.Leaf, edgeNames)
}

// ReadTokenKeys returns the keys of playback tokens.
func (d Directory) ReadTokenKeys() (Keys, error) { return readKeys(d.getPath(tokenKeysFileName)) }

// ReadTicketKeys returns the keys with which steering seals tickets for edges.
func (d Directory) ReadTicketKeys() (Keys, error) { return readKeys(d.getPath(ticketKeysFileName)) }

func (d Directory) issueRoleCertificates() error {
	for _, role := range pki.ListRoles() {
		err := d.issueCertificate(string(role), func(authority *pki.Authority) (pki.KeyPair, error) {
			return authority.IssueRole(role, time.Now())
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func addLoopbackHosts(viewerHosts []string) []string {
	hosts := append([]string{"localhost", "127.0.0.1", "::1"}, viewerHosts...)
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

func (d Directory) issueViewerCertificate(viewerHosts []string) error {
	return d.issueCertificate(viewerName, func(authority *pki.Authority) (pki.KeyPair, error) {
		return authority.IssueViewerServer(addLoopbackHosts(viewerHosts), time.Now())
	})
}

func (d Directory) issueCertificate(name string, issue func(*pki.Authority) (pki.KeyPair, error)) error {
	authority, err := d.ReadAuthority()
	if err != nil {
		return err
	}
	keyPair, err := issue(authority)
	if err != nil {
		return err
	}
	return d.writeKeyPair(name, keyPair)
}

func (d Directory) getPath(fileName string) string { return filepath.Join(string(d), fileName) }

func (d Directory) readKeyPair(name string) (pki.KeyPair, error) {
	certificatePEM, certificateErr := tlsserver.ReadPEMFile(d.getPath(name + certificateExtension))
	privateKeyPEM, keyErr := tlsserver.ReadPEMFile(d.getPath(name + privateKeyExtension))
	return pki.KeyPair{CertificatePEM: certificatePEM, PrivateKeyPEM: privateKeyPEM}, errors.Join(certificateErr, keyErr)
}

func (d Directory) writeKeyPair(name string, keyPair pki.KeyPair) error {
	return errors.Join(
		writePrivateFile(d.getPath(name+privateKeyExtension), keyPair.PrivateKeyPEM),
		writePublicFile(d.getPath(name+certificateExtension), keyPair.CertificatePEM),
	)
}

// writePrivateFile and writePublicFile keep the mode of a file that they replace.
func writePrivateFile(path string, data []byte) error { return renameio.WriteFile(path, data, 0o600) }
func writePublicFile(path string, data []byte) error  { return renameio.WriteFile(path, data, 0o644) }
