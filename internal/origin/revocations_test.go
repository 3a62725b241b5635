package origin

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/distribution/revocation"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// revokeSubject revokes "pirate" in a deployment with shieldCount shields, none of which runs.
func (c *testCluster) revokeSubject(shieldCount int) *revocation.Client {
	host, _, _ := strings.Cut(c.members[0].address, ":")
	c.deployment.UpdateConfig(func(deployment *config.Config) {
		deployment.Regions[0].Shields = nil
		for index := range shieldCount {
			deployment.Regions[0].Shields = append(deployment.Regions[0].Shields, config.ShieldNode{Name: fmt.Sprint("shield-", index), Address: fmt.Sprint(host, ":", 21101+index)})
		}
	})
	client := &revocation.Client{HTTPClient: c.deployment.NewClient(pki.RoleAdmin), Replicas: c.deployment.Config.Origins}
	testutil.WaitUntil(c, "the replicas accept the revocation", func() bool { return client.SetRevoked(c.Context(), []string{"pirate"}, time.Now(), time.Hour) == nil })
	return client
}

func (c *testCluster) fetchRevocations(client *revocation.Client) (list *revocation.List) {
	testutil.WaitUntil(c, "the replicas serve their revocations", func() bool {
		var err error
		list, err = client.FetchList(c.Context())
		return err == nil
	})
	return list
}

func TestAnyShieldReturnsTheRevocationsAfterARestore(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	client := c.revokeSubject(4)
	list := c.fetchRevocations(client)
	// Each replica follows one of the first three.
	c.deployment.StartHandlers("shield-3", func(env *node.Environment) {
		env.Handle("GET "+revocation.PathPrefix, revocation.NewHandler(list), pki.RoleOrigin)
	}).WaitUntilReady()
	c.wipeReplicas()
	testutil.WaitUntil(t, "the subject is revoked again", func() bool { return c.fetchRevocations(client).IsRevoked("pirate", time.Now()) })
}

func TestRevocationsSurviveARestoreWithoutAShield(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	client := c.revokeSubject(1)
	c.wipeReplicas()
	testutil.ExpectFailure(t, "restore-without-shield-loses-revocations", "not revoked", func() error {
		if !c.fetchRevocations(client).IsRevoked("pirate", time.Now()) {
			return errors.New("the subject is not revoked")
		}
		return nil
	})
}
