package secrets

import (
	"fmt"
	"testing"

	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestCertificateOfANodeIsValidForNoOtherNodeOfItsRole(t *testing.T) {
	directory := createDirectory(t)
	checkRestriction := func(role pki.Role) error {
		identity := testutil.RequireValue(directory.ReadNodeIdentity(role, "first"))
		if pki.CheckNodeName(identity.Certificate.Leaf, "second") == nil {
			return fmt.Errorf("the certificate of one %s node is valid for another", role)
		}
		return nil
	}
	testutil.RequireSuccess(t, checkRestriction(pki.RoleEdge))
	for _, role := range []pki.Role{pki.RoleOrigin, pki.RoleShield, pki.RoleSteering} {
		testutil.ExpectFailure(t, "nodes-share-role-certificate", "is valid for another$", func() error { return checkRestriction(role) })
	}
}
