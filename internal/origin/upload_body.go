package origin

import (
	"io"
	"net/http"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// uploadBody postpones the timeout of an upload with each read, and follows upload.ProgressHeader.
type uploadBody struct {
	reader  io.Reader
	timeout *time.Timer
	// progressWriter is nil unless the publisher has asked for reports. reportTime is that of the last one, or of the request.
	progressWriter http.ResponseWriter
	reportTime     time.Time
}

// newUploadBody calls cancel after uploadTimeout without a byte. The caller stops the result's timeout.
func newUploadBody(writer http.ResponseWriter, request *http.Request, cancel func()) *uploadBody {
	body := &uploadBody{reader: request.Body, timeout: time.AfterFunc(uploadTimeout, cancel), reportTime: time.Now()}
	if request.Header.Get(upload.ProgressHeader) != "" {
		body.progressWriter = writer
	}
	return body
}

func (b *uploadBody) Read(buffer []byte) (int, error) {
	length, err := b.reader.Read(buffer)
	if length > 0 {
		b.timeout.Reset(uploadTimeout)
		if b.progressWriter != nil && time.Since(b.reportTime) >= upload.ProgressInterval {
			b.reportTime = time.Now()
			b.progressWriter.WriteHeader(http.StatusContinue)
		}
	}
	return length, err
}
