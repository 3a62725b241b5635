package secrets

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/bolero-sports/spillway/internal/node/pki"
)

// listRoleFiles returns the names of the files that the holder of role reads.
func (d Directory) listRoleFiles(role pki.Role) []string {
	fileNames := []string{trustFileName, string(role) + certificateExtension, string(role) + privateKeyExtension}
	if role == pki.RoleEdge || role == pki.RoleSteering {
		cdnKeyNames, _ := fs.Glob(os.DirFS(string(d)), "cdn-*.key") // The pattern is valid.
		fileNames = append(append(fileNames, ticketKeysFileName), cdnKeyNames...)
		for _, name := range d.listViewerNames() {
			fileNames = append(fileNames, name+certificateExtension, name+privateKeyExtension)
		}
	}
	if role == pki.RoleSteering {
		fileNames = append(fileNames, tokenKeysFileName)
	}
	return fileNames
}

// HasAuthority reports whether the directory contains the authority's private key.
func (d Directory) HasAuthority() bool { return d.hasFile(authorityName + privateKeyExtension) }

func (d Directory) hasFile(fileName string) bool {
	_, err := os.Stat(d.getPath(fileName))
	return err == nil
}

// Export copies to destination only the files that roles need. It never copies the authority's private key.
// With edgeNames, which require HasAuthority, the edge credential is a new one that only those edges may use.
func (d Directory) Export(destination Directory, roles []pki.Role, edgeNames ...string) error {
	var fileNames []string
	for _, role := range roles {
		fileNames = append(fileNames, d.listRoleFiles(role)...)
	}
	// A missing parent, such as /etc/prometheus, must stay accessible to the user who gets destination.
	if err := os.MkdirAll(filepath.Dir(filepath.Clean(string(destination))), 0o755); err != nil {
		return err
	}
	if err := os.MkdirAll(string(destination), 0o700); err != nil {
		return err
	}
	if len(edgeNames) > 0 {
		keyPair, err := d.issueEdgeCertificate(edgeNames)
		if err != nil {
			return err
		}
		if err := destination.writeKeyPair(string(pki.RoleEdge), keyPair); err != nil {
			return err
		}
		fileNames = slices.DeleteFunc(fileNames, func(fileName string) bool { return strings.HasPrefix(fileName, string(pki.RoleEdge)+".") })
	}
	slices.Sort(fileNames)
	for _, fileName := range slices.Compact(fileNames) {
		data, err := os.ReadFile(d.getPath(fileName))
		if err != nil {
			return err
		}
		writeFile := writePrivateFile
		if filepath.Ext(fileName) == certificateExtension {
			writeFile = writePublicFile
		}
		if err := writeFile(destination.getPath(fileName), data); err != nil {
			return err
		}
	}
	return nil
}
