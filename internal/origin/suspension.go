package origin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/origin/replica"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

// RecoverWithoutPath precedes the name of an absent replica, which the receiver then stops waiting for.
// Status 412 means that this may lose segments, and needs the query accept_loss=true.
const RecoverWithoutPath = "/origin/v1/recover-without/"

// stopPreparationTimeout covers an election and a commit between continents.
const stopPreparationTimeout = 3 * time.Second

// prepareStop has an absent peer suspended, so that the next incarnation does not wait for it.
func (s *server) prepareStop(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, stopPreparationTimeout)
	defer cancel()
	s.updateReplica(s.replica.PrepareStop)
	for stopErr := ctx.Err(); stopErr == nil; stopErr = wait.Sleep(ctx, replica.TickInterval) {
		var isPrepared bool
		if s.updateReplica(func() { isPrepared = s.replica.IsStopPrepared() }); isPrepared {
			return
		}
	}
	s.env.Logger.Warn("the absent replica could not be suspended; the next start waits for it")
}

func (s *server) serveRecoverWithout(writer http.ResponseWriter, request *http.Request) {
	absent, _ := s.env.GetConfig().FindNode(request.PathValue("name"))
	if absent.Role != pki.RoleOrigin {
		http.Error(writer, fmt.Sprintf("%q is not an origin replica", request.PathValue("name")), http.StatusBadRequest)
		return
	}
	var err error
	acceptsLoss := request.FormValue("accept_loss") == "true"
	switch s.updateReplica(func() { err = s.replica.RecoverWithout(getReplicaID(absent.Index), acceptsLoss, time.Now()) }); {
	case errors.Is(err, replica.ErrMayLoseSegments):
		http.Error(writer, err.Error(), http.StatusPreconditionFailed)
	case err != nil:
		http.Error(writer, err.Error(), http.StatusConflict)
	default:
		s.env.Logger.Warn("continuing without a replica at an administrator's request", "peer", absent.Name, "accepts_loss", acceptsLoss)
		writer.WriteHeader(http.StatusNoContent)
	}
}
