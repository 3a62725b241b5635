package httpcall

import (
	"errors"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func fetchFromHandler(t *testing.T, maxLength int64, handler http.HandlerFunc, otherStatusCodes ...int) (string, error) {
	t.Helper()
	server := httptest.NewServer(handler)
	defer server.Close()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil)
	testutil.RequireSuccess(t, err)
	body, err := FetchBody(server.Client(), request, maxLength, otherStatusCodes...)
	return string(body), err
}

func TestBodyAboveMaxLengthIsAnError(t *testing.T) {
	for maxLength, expected := range map[int64]string{math.MaxInt64: "[1,2]\n", 6: "[1,2]\n", 5: ""} {
		body, err := fetchFromHandler(t, maxLength, func(writer http.ResponseWriter, _ *http.Request) { WriteJSON(writer, []int{1, 2}) })
		if body != expected || (err != nil) != (expected == "") {
			t.Errorf("maxLength %d: got %q and error %v, expected %q", maxLength, body, err, expected)
		}
	}
}

func TestOnlyListedStatusCodesSucceed(t *testing.T) {
	for statusCode := http.StatusOK; statusCode <= http.StatusPartialContent; statusCode++ {
		_, err := fetchFromHandler(t, 1, func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(statusCode) }, http.StatusAccepted)
		if _, isStatusError := errors.AsType[*StatusError](err); isStatusError == (statusCode == http.StatusOK || statusCode == http.StatusAccepted) {
			t.Errorf("status %d: got error %v, expected success only for 200 and 202", statusCode, err)
		}
	}
}

func TestStatusErrorHasHeaderAndBoundedMessage(t *testing.T) {
	_, err := fetchFromHandler(t, maxErrorLength, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Retry-After", "2")
		http.Error(writer, strings.Repeat("x", 2*maxErrorLength), http.StatusServiceUnavailable)
	})
	status, ok := errors.AsType[*StatusError](err)
	if !ok {
		t.Fatalf("got error %v, expected a StatusError", err)
	}
	if status.StatusCode != http.StatusServiceUnavailable || status.Header.Get("Retry-After") != "2" || len(status.Message) != maxErrorLength {
		t.Errorf("got status %d, header %v and %d bytes; expected 503, Retry-After 2 and %d bytes",
			status.StatusCode, status.Header, len(status.Message), maxErrorLength)
	}
}

func TestUnencodableValueIsServerError(t *testing.T) {
	recorder := httptest.NewRecorder()
	WriteJSON(recorder, math.NaN())
	if recorder.Code != http.StatusInternalServerError {
		t.Errorf("got status %d, expected 500", recorder.Code)
	}
}
