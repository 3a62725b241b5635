package upload

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
)

// maxErrorLength bounds the text that is read from an error response.
const maxErrorLength = 1024

// StatusError is a replica's reply with an unexpected HTTP status.
type StatusError struct {
	StatusCode int
	Message    string
}

func (e *StatusError) Error() string { return fmt.Sprintf("status %d: %s", e.StatusCode, e.Message) }

// ReadStatusError returns the status and the text of response.
func ReadStatusError(response *http.Response) error {
	// The status alone is a sufficient error if the body cannot be read.
	message, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorLength))
	return &StatusError{response.StatusCode, string(bytes.TrimSpace(message))}
}
