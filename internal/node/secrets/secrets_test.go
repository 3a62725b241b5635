package secrets

import (
	"bytes"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func createDirectory(t *testing.T) Directory {
	t.Helper()
	directory := Directory(filepath.Join(t.TempDir(), "secrets"))
	testutil.RequireSuccess(t, directory.Create([]string{"edge.example"}))
	return directory
}

func TestCreateKeepsSecretsPrivateAndNeverOverwrites(t *testing.T) {
	directory := createDirectory(t)
	entries, err := os.ReadDir(string(directory))
	testutil.RequireSuccess(t, err)
	for _, entry := range entries {
		info, err := entry.Info()
		testutil.RequireSuccess(t, err)
		if filepath.Ext(entry.Name()) != certificateExtension && info.Mode().Perm() != 0o600 {
			t.Errorf("%s has mode %v", entry.Name(), info.Mode())
		}
	}
	if err := directory.Create(nil); err == nil {
		t.Error("Create overwrote existing secrets")
	}
}

func TestReadIdentityRejectsAnotherRoleAndAnotherAuthority(t *testing.T) {
	directory := createDirectory(t)
	edgeKeyPair, err := directory.readKeyPair("edge")
	testutil.RequireSuccess(t, err)
	foreignKeyPair, err := createDirectory(t).readKeyPair("admin")
	testutil.RequireSuccess(t, err)
	for expected, keyPair := range map[string]pki.KeyPair{`got role "edge"`: edgeKeyPair, "unknown authority": foreignKeyPair} {
		testutil.RequireSuccess(t, directory.writeKeyPair("admin", keyPair))
		if _, err := directory.ReadIdentity(pki.RoleAdmin); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("expected %s, got %v", expected, err)
		}
	}
}

func TestFilesWithByteOrderMarkAndCRLFAreRead(t *testing.T) {
	directory := createDirectory(t)
	for _, entry := range testutil.RequireValue(os.ReadDir(string(directory))) {
		path := directory.getPath(entry.Name())
		text := "\ufeff" + strings.ReplaceAll(string(testutil.RequireValue(os.ReadFile(path))), "\n", "\r\n")
		testutil.RequireSuccess(t, os.WriteFile(path, []byte(text), 0o600))
	}
	_, viewerErr := directory.ReadViewerCertificate()
	_, identityErr := directory.ReadIdentity(pki.RoleEdge)
	_, keysErr := directory.ReadTokenKeys()
	testutil.RequireSuccess(t, errors.Join(viewerErr, identityErr, keysErr, directory.Rotate(KindAuthority, StepAdd, nil)))
}

func TestExportCopiesOnlyTheFilesOfARole(t *testing.T) {
	directory := createDirectory(t)
	for role, expected := range map[pki.Role]string{
		pki.RolePublisher: "ca.crt publisher.crt publisher.key",
		pki.RoleEdge:      "ca.crt edge.crt edge.key ticket.keys viewer.crt viewer.key",
		pki.RoleSteering:  "ca.crt steering.crt steering.key ticket.keys token.keys viewer.crt viewer.key",
	} {
		destination := t.TempDir()
		testutil.RequireSuccess(t, directory.Export(Directory(destination), []pki.Role{role}))
		entries, err := os.ReadDir(destination)
		testutil.RequireSuccess(t, err)
		var names []string
		for _, entry := range entries {
			names = append(names, entry.Name())
		}
		if actual := strings.Join(names, " "); actual != expected {
			t.Errorf("role %s: expected %s, got %s", role, expected, actual)
		}
	}
}

func TestExportRestrictsOnlyItsDestination(t *testing.T) {
	root := t.TempDir()
	testutil.RequireSuccess(t, createDirectory(t).Export(Directory(root+"/prometheus/spillway/"), []pki.Role{pki.RoleMonitor}))
	testutil.RequireSuccess(t, os.Mkdir(root+"/ordinary", 0o755))
	getMode := func(name string) os.FileMode { return testutil.RequireValue(os.Stat(root + name)).Mode().Perm() }
	if parent, destination := getMode("/prometheus"), getMode("/prometheus/spillway"); parent != getMode("/ordinary") || destination != 0o700 {
		t.Errorf("the parent has the mode %v and the destination %v, expected %v and 0700", parent, destination, getMode("/ordinary"))
	}
}

func TestExportCopiesTheKeysOfEachCDN(t *testing.T) {
	directory, destination, key := createDirectory(t), Directory(t.TempDir()), strings.Repeat("k", minCDNKeyLength)
	for cdnName, fileName := range map[string]string{"": "cdn-pull.key", "alpha": "cdn-alpha-pull.key"} {
		testutil.RequireSuccess(t, os.WriteFile(directory.getPath(fileName), []byte(key+cdnName), 0o600))
		testutil.RequireSuccess(t, directory.Export(destination, []pki.Role{pki.RoleEdge}))
		if exported, err := destination.ReadCDNKey(cdnName, CDNPullKeyFileName); exported != key+cdnName {
			t.Errorf("%s: got the key %q and the error %v", fileName, exported, err)
		}
	}
}

func TestKeyRotationSteps(t *testing.T) {
	directory := createDirectory(t)
	rotate := func(step Step) Keys {
		testutil.RequireSuccess(t, directory.Rotate(KindToken, step, nil))
		keys, err := directory.ReadTokenKeys()
		testutil.RequireSuccess(t, err)
		return keys
	}
	requireRefusal := func(step Step) {
		if directory.Rotate(KindToken, step, nil) == nil {
			t.Fatalf("step %s succeeded out of order", step)
		}
	}
	original, err := directory.ReadTokenKeys()
	testutil.RequireSuccess(t, err)
	requireRefusal(StepPromote)
	added := rotate(StepAdd)
	if len(added) != 2 || !bytes.Equal(added[0], original[0]) || bytes.Equal(added[0], added[1]) {
		t.Fatal("add must keep the signing key and append another")
	}
	requireRefusal(StepAdd)
	if !reflect.DeepEqual(rotate(StepPromote), Keys{added[1], added[0]}) {
		t.Fatal("promote must sign with the added key and keep the previous one")
	}
	requireRefusal(StepPromote)
	if !reflect.DeepEqual(rotate(StepRetire), Keys{added[1]}) {
		t.Fatal("retire must keep only the signing key")
	}
}

func TestAdjacentStepsOfAnAuthorityRotationTrustEachOther(t *testing.T) {
	directory := createDirectory(t)
	readIdentity := func() *pki.Identity {
		identity, err := directory.ReadIdentity(pki.RoleEdge)
		testutil.RequireSuccess(t, err)
		return identity
	}
	isTrusted := func(verifier, peer *pki.Identity) bool {
		_, err := peer.Certificate.Leaf.Verify(x509.VerifyOptions{Roots: verifier.Authorities})
		return err == nil
	}
	original := readIdentity()
	previous := original
	for _, step := range []Step{StepAdd, StepPromote, StepRetire} {
		testutil.RequireSuccess(t, directory.Rotate(KindAuthority, step, []string{"new.example"}))
		current := readIdentity()
		if !isTrusted(previous, current) || !isTrusted(current, previous) {
			t.Errorf("nodes before and after step %s do not trust each other", step)
		}
		previous = current
	}
	if isTrusted(previous, original) {
		t.Error("a certificate of the retired authority is still trusted")
	}
	viewerCertificate, err := directory.ReadViewerCertificate()
	testutil.RequireSuccess(t, err)
	_, err = viewerCertificate.Leaf.Verify(x509.VerifyOptions{Roots: previous.Authorities, DNSName: "new.example"})
	testutil.RequireSuccess(t, err)
}

func TestKeysStayOutOfErrorsAndLogs(t *testing.T) {
	digits := strings.Repeat("ab", KeyLength)
	keys, err := parseKeys("# comment\r\nV1:" + strings.ToUpper(digits) + " \r\n")
	testutil.RequireSuccess(t, err)
	if !slices.Equal(keys[0], bytes.Repeat([]byte{0xab}, KeyLength)) {
		t.Error("a key file with a byte-order mark, CRLF and upper case was misread")
	}
	var output bytes.Buffer
	slog.New(slog.NewJSONHandler(&output, nil)).Info("loaded", "keys", keys)
	if text := output.String() + fmt.Sprint(keys); strings.Count(text, "[1 keys]") != 2 {
		t.Errorf("keys are visible in %s", text)
	}
	for _, text := range []string{digits, "v1:" + digits + "ab", "", strings.Repeat("v1:"+digits+"\n", MaxKeyCount+1)} {
		if _, err := parseKeys(text); err == nil || strings.Contains(err.Error(), "abab") {
			t.Errorf("expected an error without the key, got %v", err)
		}
	}
}

func FuzzParseKeys(f *testing.F) {
	f.Add(string(formatKey(make([]byte, KeyLength), currentLabel)))
	f.Fuzz(func(t *testing.T, text string) {
		keys, err := parseKeys(text)
		if err == nil && (len(keys) == 0 || slices.ContainsFunc(keys, func(key []byte) bool { return len(key) != KeyLength })) {
			t.Errorf("accepted invalid keys from %q", text)
		}
	})
}

func TestRotationRenewsAGeneratedRSACertificate(t *testing.T) {
	directory := createDirectory(t)
	testutil.RequireSuccess(t, directory.IssueRSACertificate(nil))
	for _, step := range []Step{StepAdd, StepPromote, StepRetire} {
		testutil.RequireSuccess(t, directory.Rotate(KindAuthority, step, []string{"edge.example"}))
	}
	leaf := testutil.RequireValue(directory.ReadViewerCertificates())[1].Leaf
	_, err := leaf.Verify(x509.VerifyOptions{DNSName: "edge.example", Roots: testutil.RequireValue(directory.ReadTrustedAuthorities())})
	if err != nil || leaf.PublicKeyAlgorithm != x509.RSA {
		t.Errorf("the second certificate has %s and the error %v, expected a valid one with RSA", leaf.PublicKeyAlgorithm, err)
	}
}
