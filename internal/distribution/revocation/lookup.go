package revocation

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"time"

	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

const (
	// lookupInterval and an edge's second between two evictions stay within the 5 s in which a revocation ends a session.
	lookupInterval = 2 * time.Second
	// forwardTimeout lets a node whose upstream hangs answer a lookup from its own list.
	forwardTimeout = time.Second
)

// lookUpSubjects merges the records that the upstream at url has of f.ListSubjects, so that a backlog does not delay them.
func (f *Follower) lookUpSubjects(ctx context.Context, url string) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var query []byte
	subjects := f.ListSubjects()
	for index, subject := range subjects {
		query = Record{Subject: subject}.Append(query)
		if index == len(subjects)-1 || len(query) > pageLength-maxRecordLength {
			f.mergeLookup(ctx, url, query)
			query = nil
		}
	}
}

// mergeLookup merges the answer of the upstream at url to query. After a failure, such as that of an earlier version, the pages bring the records.
func (f *Follower) mergeLookup(ctx context.Context, url string, query []byte) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+LookupPath, bytes.NewReader(query))
	var records []byte
	if err == nil {
		records, err = httpcall.FetchBody(f.client, request, int64(len(query)))
	}
	if err == nil {
		err = f.Merge(records, time.Now())
	}
	if err != nil {
		f.logger.Debug("cannot look up revocations", "upstream", url, "error", err)
	}
}

// ForwardLookups returns handler, the result of NewHandler for f. While f copies a backlog, it first passes each lookup to that upstream.
func (f *Follower) ForwardLookups(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if source := f.backlogSource.Load(); source != nil {
			query, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, pageLength))
			if err != nil {
				http.Error(writer, err.Error(), http.StatusBadRequest)
				return
			}
			ctx, cancel := context.WithTimeout(request.Context(), forwardTimeout)
			defer cancel()
			f.mergeLookup(ctx, source.url, query)
			request.Body = io.NopCloser(bytes.NewReader(query))
		}
		handler.ServeHTTP(writer, request)
	})
}
