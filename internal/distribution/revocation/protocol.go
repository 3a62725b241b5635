package revocation

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

const (
	// PathPrefix begins the paths of NewHandler.
	PathPrefix = "/revocations/v1/"
	// recentPath has the recent records and the State. With the query "digest", it first waits up to holdDuration for another digest.
	recentPath = PathPrefix + "recent"
	// RecordsPath has a page from the query's "log" and "offset", and the next Cursor. A replica also takes a POST of records.
	RecordsPath = PathPrefix + "records"
	// LookupPath answers a POST of records with the current ones of their subjects.
	LookupPath = PathPrefix + "lookup"
	// stateHeader holds that State or Cursor as JSON.
	stateHeader = "Spillway-Revocations"

	holdDuration = 2 * time.Second
	// requestTimeout lets a node that was cut off ask again within 5 s of its return.
	requestTimeout = 2 * holdDuration
	// maxPageRate bounds the pages that a node sends per second, to about 0.5 Gbit/s for all callers together.
	maxPageRate = 256
)

// pageBuffers keeps the transfer of a long list from causing garbage collections.
var pageBuffers = sync.Pool{New: func() any { return new([pageLength]byte) }}

// NewHandler serves list to the nodes that follow it, and to operators.
func NewHandler(list *List) http.Handler {
	mux, limiter := http.NewServeMux(), rate.NewLimiter(maxPageRate*pageLength, pageLength)
	mux.HandleFunc("GET "+recentPath, func(writer http.ResponseWriter, request *http.Request) {
		if changed := list.changed.Watch(); request.URL.Query().Get("digest") == strconv.FormatUint(list.GetState().Digest, 10) {
			select {
			case <-changed:
			case <-time.After(holdDuration):
			case <-request.Context().Done():
			}
		}
		state := list.GetState() // A change after this call ends the caller's next wait at once.
		writeRecords(writer, state, list.readRecent())
	})
	mux.HandleFunc("GET "+RecordsPath, func(writer http.ResponseWriter, request *http.Request) {
		// An absent or invalid parameter selects the beginning.
		logID, _ := strconv.ParseUint(request.URL.Query().Get("log"), 10, 64)
		offset, _ := strconv.ParseUint(request.URL.Query().Get("offset"), 10, offsetBitCount)
		buffer := pageBuffers.Get().(*[pageLength]byte)
		defer pageBuffers.Put(buffer)
		page, next := list.readPage(buffer[:0], Cursor{logID, int(offset)})
		if err := limiter.WaitN(request.Context(), len(page)); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		writeRecords(writer, next, page)
	})
	mux.HandleFunc("POST "+LookupPath, func(writer http.ResponseWriter, request *http.Request) {
		records, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxUploadLength))
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		writeRecords(writer, State{}, list.readCurrent(records))
	})
	return mux
}

func writeRecords(writer http.ResponseWriter, state any, records []byte) {
	header, _ := json.Marshal(state) // It has only integers.
	writer.Header().Set(stateHeader, string(header))
	writer.Header().Set("Content-Type", "application/octet-stream")
	writer.Header().Set("Content-Length", strconv.Itoa(len(records)))
	_, _ = writer.Write(records) // An error means that the caller has disconnected.
}

// fetchRecords merges the response of url into l, and decodes its stateHeader into state.
func (l *List) fetchRecords(ctx context.Context, client *http.Client, url string, state any) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := httpcall.GetResponse(ctx, client, url)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if err := json.Unmarshal([]byte(response.Header.Get(stateHeader)), state); err != nil {
		return fmt.Errorf("header %s: %w", stateHeader, err)
	}
	if response.ContentLength == 0 {
		return nil
	} else if response.ContentLength < 0 || response.ContentLength > pageLength {
		return fmt.Errorf("response length must be at most %d bytes, got %d", pageLength, response.ContentLength)
	}
	buffer := pageBuffers.Get().(*[pageLength]byte)
	defer pageBuffers.Put(buffer)
	if _, err := io.ReadFull(response.Body, buffer[:response.ContentLength]); err != nil {
		return err
	}
	return l.Merge(buffer[:response.ContentLength], time.Now())
}

// fetchPage merges the page at start of the node at baseURL.
func (l *List) fetchPage(ctx context.Context, client *http.Client, baseURL string, start Cursor) (next Cursor, err error) {
	err = l.fetchRecords(ctx, client, fmt.Sprintf("%s%s?log=%d&offset=%d", baseURL, RecordsPath, start.LogID, start.Offset), &next)
	return next, err
}
