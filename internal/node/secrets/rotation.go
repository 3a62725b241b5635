package secrets

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/transport/tlsserver"
)

// Kind names a secret that can be rotated.
type Kind string

// The kinds of secret.
const (
	KindToken     Kind = "token"
	KindTicket    Kind = "ticket"
	KindAuthority Kind = "authority"
)

// Step is one phase of a rotation. Every node must reload between two steps, so that no node
// signs with a key that another cannot verify.
type Step string

// The steps, in order.
const (
	// StepAdd creates a key that verifies but does not sign.
	StepAdd Step = "add"
	// StepPromote makes the added key sign. The previous key still verifies.
	StepPromote Step = "promote"
	// StepRetire deletes the key that does not sign. Directly after StepAdd, it cancels the rotation.
	StepRetire Step = "retire"
)

// nextAuthorityName is the key pair of an authority that is trusted and does not sign yet.
const nextAuthorityName = "authority-next"

var errNothingAdded = fmt.Errorf("there is no added key; run step %q first", StepAdd)

// ParseRotation parses the names of a kind and a step.
func ParseRotation(kindName, stepName string) (Kind, Step, error) {
	kind, step := Kind(strings.ToLower(kindName)), Step(strings.ToLower(stepName))
	if kinds := []Kind{KindToken, KindTicket, KindAuthority}; !slices.Contains(kinds, kind) {
		return "", "", fmt.Errorf("the secret must be one of %v, got %q", kinds, kindName)
	}
	if steps := []Step{StepAdd, StepPromote, StepRetire}; !slices.Contains(steps, step) {
		return "", "", fmt.Errorf("the step must be one of %v, got %q", steps, stepName)
	}
	return kind, step, nil
}

// Rotate performs one step for one kind of secret. Promoting an authority calls RenewCertificates with viewerHosts.
func (d Directory) Rotate(kind Kind, step Step, viewerHosts []string) error {
	switch kind {
	case KindToken:
		return rotateKeyFile(d.getPath(tokenKeysFileName), step)
	case KindTicket:
		return rotateKeyFile(d.getPath(ticketKeysFileName), step)
	default:
		return d.rotateAuthority(step, viewerHosts)
	}
}

func rotateKeyFile(path string, step Step) error {
	keys, parseErr := readKeys(path)
	text, readErr := os.ReadFile(path)
	if err := cmp.Or(parseErr, readErr); err != nil {
		return err
	}
	switch {
	case step == StepAdd && len(keys) > 1:
		return newInProgressError(path)
	case step == StepAdd:
		text = append(formatKey(keys[0], currentLabel), formatKey(generateKey(), nextLabel)...)
	case step == StepRetire:
		text = formatKey(keys[0], currentLabel)
	case len(keys) != 2 || !bytes.Contains(text, []byte(nextLabel)):
		return errNothingAdded
	default:
		text = append(formatKey(keys[1], currentLabel), formatKey(keys[0], previousLabel)...)
	}
	return writePrivateFile(path, text)
}

func newInProgressError(path string) error {
	return fmt.Errorf("%s has a second key, so a rotation is in progress; end it with step %q", path, StepRetire)
}

func (d Directory) rotateAuthority(step Step, viewerHosts []string) error {
	current, err := d.readKeyPair(authorityName)
	if err != nil {
		return err
	}
	switch step {
	case StepAdd:
		return d.addAuthority(current)
	case StepPromote:
		return d.promoteAuthority(viewerHosts)
	default:
		return errors.Join(writePublicFile(d.GetTrustPath(), current.CertificatePEM), d.removeKeyPair(nextAuthorityName))
	}
}

func (d Directory) addAuthority(current pki.KeyPair) error {
	trustedPEM, err := tlsserver.ReadPEMFile(d.GetTrustPath())
	if err != nil {
		return err
	}
	if !bytes.Equal(trustedPEM, current.CertificatePEM) {
		return newInProgressError(d.GetTrustPath())
	}
	next, err := pki.GenerateAuthority(time.Now())
	if err != nil {
		return err
	}
	if err := d.writeKeyPair(nextAuthorityName, next); err != nil {
		return err
	}
	return writePublicFile(d.GetTrustPath(), append(trustedPEM, next.CertificatePEM...))
}

func (d Directory) promoteAuthority(viewerHosts []string) error {
	next, err := d.readKeyPair(nextAuthorityName)
	if errors.Is(err, fs.ErrNotExist) {
		return errNothingAdded
	} else if err != nil {
		return err
	}
	if err := d.writeKeyPair(authorityName, next); err != nil {
		return err
	}
	if err := d.RenewCertificates(viewerHosts); err != nil {
		return err
	}
	return d.removeKeyPair(nextAuthorityName)
}

// RenewCertificates issues a new certificate for every role, and for viewerHosts unless the operator
// has installed a viewer certificate from another authority.
func (d Directory) RenewCertificates(viewerHosts []string) error {
	if certificate, err := d.readCertificate(viewerRSAName); err == nil && pki.IsIssuedBySpillway(certificate.Leaf) {
		if err := d.IssueRSACertificate(viewerHosts); err != nil {
			return err
		}
	}
	viewerCertificate, err := d.ReadViewerCertificate()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err == nil && !pki.IsIssuedBySpillway(viewerCertificate.Leaf) {
		return d.issueRoleCertificates()
	}
	return errors.Join(d.issueRoleCertificates(), d.issueViewerCertificate(viewerHosts))
}

func (d Directory) removeKeyPair(name string) error {
	return errors.Join(os.RemoveAll(d.getPath(name+privateKeyExtension)), os.RemoveAll(d.getPath(name+certificateExtension)))
}
