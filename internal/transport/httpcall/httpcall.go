// Package httpcall holds both ends of a plain HTTP call: a request that must succeed, and a JSON response.
package httpcall

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
)

// maxErrorLength bounds the text that is read from an error response of OpenURL.
const maxErrorLength = 512

// StatusError is a response with an unexpected status.
type StatusError struct {
	StatusCode int
	Header     http.Header
	// Message is the start of the response body.
	Message string
}

func (e *StatusError) Error() string { return fmt.Sprintf("status %d: %s", e.StatusCode, e.Message) }

func sendRequest(client *http.Client, request *http.Request, maxMessageLength int64, otherStatusCodes ...int) (*http.Response, error) {
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK || slices.Contains(otherStatusCodes, response.StatusCode) {
		return response, nil
	}
	defer response.Body.Close()
	// The status alone is a sufficient error if the body cannot be read.
	message, _ := io.ReadAll(io.LimitReader(response.Body, maxMessageLength))
	return nil, &StatusError{response.StatusCode, response.Header, string(bytes.TrimSpace(message))}
}

// OpenURL sends a GET and returns the body of a 200 response, which the caller must close. Any other status is a *StatusError.
func OpenURL(ctx context.Context, client *http.Client, url string) (io.ReadCloser, error) {
	response, err := GetResponse(ctx, client, url)
	if err != nil {
		return nil, err
	}
	return response.Body, nil
}

// GetResponse is OpenURL for a caller that also needs the header.
func GetResponse(ctx context.Context, client *http.Client, url string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	return sendRequest(client, request, maxErrorLength)
}

// FetchBody sends request and returns the response body, which must have at most maxLength bytes.
// A status other than 200 and otherStatusCodes is a *StatusError: the body of a 204 or 206 is not the resource.
func FetchBody(client *http.Client, request *http.Request, maxLength int64, otherStatusCodes ...int) ([]byte, error) {
	response, err := sendRequest(client, request, maxLength, otherStatusCodes...)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxLength))
	if _, isTooLong := errors.AsType[*http.MaxBytesError](err); isTooLong {
		return nil, fmt.Errorf("response length must be at most %d bytes", maxLength)
	}
	return content, err
}

// WriteJSON responds with value, or with status 500 if value cannot be encoded.
func WriteJSON(writer http.ResponseWriter, value any) {
	document, err := json.Marshal(value)
	if err != nil {
		http.Error(writer, "encode response: "+err.Error(), http.StatusInternalServerError)
		return
	}
	document = append(document, '\n')
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Content-Length", strconv.Itoa(len(document)))
	_, _ = writer.Write(document) // An error means that the caller has disconnected.
}
