package viewerhttp

import (
	"errors"
	"net/http"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// HeaderDenial holds the code of a wire.Denial, in a response with status 403.
const HeaderDenial = "Spillway-Denial"

// WriteForbidden sends status 403 with the text of err, and with HeaderDenial if err is a wire.Denial.
func WriteForbidden(writer http.ResponseWriter, err error) {
	if denial, isDenial := errors.AsType[wire.Denial](err); isDenial {
		writer.Header().Set(HeaderDenial, denial.GetCode())
	}
	http.Error(writer, err.Error(), http.StatusForbidden)
}
