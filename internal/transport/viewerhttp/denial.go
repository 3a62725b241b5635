package viewerhttp

import (
	"errors"
	"net/http"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// WriteForbidden sends status 403 with the text of err, and with wire.DenialHeader if err is a wire.Denial.
func WriteForbidden(writer http.ResponseWriter, err error) {
	if denial, isDenial := errors.AsType[wire.Denial](err); isDenial {
		writer.Header().Set(wire.DenialHeader, denial.GetCode())
	}
	http.Error(writer, err.Error(), http.StatusForbidden)
}
