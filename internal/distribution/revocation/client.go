package revocation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/system/wait"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

const (
	// MaxDuration bounds a revocation, so that every record is dropped some day.
	MaxDuration = 366 * 24 * time.Hour
	quorumSize  = config.OriginReplicaCount/2 + 1
	// operatorTimeout bounds one request of an operator, with its repetitions.
	operatorTimeout = 10 * time.Second
	// overloadRetryInterval follows a connection that an overloaded replica has refused.
	overloadRetryInterval = 200 * time.Millisecond
)

// Client reads and writes the list at a majority of the origin replicas. It needs no Raft leader.
type Client struct {
	HTTPClient *http.Client
	Replicas   []config.OriginNode
}

// SetRevoked revokes subjects for duration, or ends their revocations if that is 0. It replaces the effect of every
// earlier call that has succeeded, whatever the callers' clocks, because it reads the highest version from a majority.
func (c *Client) SetRevoked(ctx context.Context, subjects []string, now time.Time, duration time.Duration) error {
	return c.writeRecords(ctx, subjects, now, duration, c.uploadRecords)
}

// ExtendRevoked is SetRevoked, except that a revocation that ends later keeps its expiry. It returns the number of those.
func (c *Client) ExtendRevoked(ctx context.Context, subjects []string, now time.Time, duration time.Duration) (longerCount int, err error) {
	err = c.writeRecords(ctx, subjects, now, duration, func(ctx context.Context, records []byte) error {
		answers, err := c.postRecords(ctx, LookupPath, records)
		if err != nil {
			return err
		}
		known := &List{}
		if err := known.Merge(slices.Concat(answers...), now); err != nil {
			return err
		}
		longerCount += known.raiseExpiryTimes(records)
		return c.uploadRecords(ctx, records)
	})
	return longerCount, err
}

// MinDuration outlasts the 5 s in which a revocation ends every session, although its expiry is rounded down to a second.
const MinDuration = 6 * time.Second

// writeRecords calls upload with each batch of the records of subjects.
func (c *Client) writeRecords(ctx context.Context, subjects []string, now time.Time, duration time.Duration, upload func(context.Context, []byte) error) error {
	states, err := callQuorum(ctx, c.Replicas, func(ctx context.Context, baseURL string) (state State, err error) {
		err = retryWhileOverloaded(ctx, func(ctx context.Context) error {
			return new(List).fetchRecords(ctx, c.HTTPClient, baseURL+recentPath, &state)
		})
		return state, err
	})
	if err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	// The clock orders this call after records that only the nodes outside that majority have.
	record := Record{Version: uint32(now.Unix()), RetentionTime: uint32(now.Add(duration).Unix())}
	for _, state := range states {
		record.Version = max(record.Version, state.Version+1)
	}
	if duration > 0 {
		record.ExpiryTime = record.RetentionTime
	}
	for savedCount := 0; savedCount < len(subjects); {
		var records []byte
		count := savedCount
		for ; count < len(subjects) && len(records)+maxRecordLength <= maxUploadLength; count++ {
			record.Subject = auth.ShortenSubject(subjects[count])
			records = record.Append(records)
		}
		if err := upload(ctx, records); err != nil {
			return fmt.Errorf("%d of %d subjects are saved, and more may take effect; repeat the command: %w", savedCount, len(subjects), err)
		}
		savedCount = count
	}
	return nil
}

func (c *Client) uploadRecords(ctx context.Context, records []byte) error {
	_, err := c.postRecords(ctx, RecordsPath, records)
	return err
}

// postRecords returns the answers of a majority.
func (c *Client) postRecords(ctx context.Context, path string, records []byte) ([][]byte, error) {
	body := bytes.Clone(records) // The request to the last replica can outlast this call.
	return callQuorum(ctx, c.Replicas, func(ctx context.Context, baseURL string) (answer []byte, err error) {
		err = retryWhileOverloaded(ctx, func(ctx context.Context) error {
			request, err := http.NewRequestWithContext(ctx, http.MethodPost, baseURL+path, bytes.NewReader(body))
			if err == nil {
				request.Header.Set("Date", time.Now().UTC().Format(http.TimeFormat))
				answer, err = httpcall.FetchBody(c.HTTPClient, request, maxUploadLength)
			}
			return err
		})
		return answer, err
	})
}

// FetchList returns the merged lists of a majority, which has every saved record.
func (c *Client) FetchList(ctx context.Context) (*List, error) {
	list := &List{}
	_, err := callQuorum(ctx, c.Replicas, func(ctx context.Context, baseURL string) (cursor Cursor, err error) {
		for {
			start := cursor
			err = retryWhileOverloaded(ctx, func(ctx context.Context) (err error) {
				cursor, err = list.fetchPage(ctx, c.HTTPClient, baseURL, start)
				return err
			})
			if err != nil || cursor == start {
				return cursor, err
			}
		}
	})
	return list, err
}

func retryWhileOverloaded(ctx context.Context, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, operatorTimeout)
	defer cancel()
	for {
		if err := call(ctx); !errors.Is(err, node.ErrOverloaded) || wait.Sleep(ctx, overloadRetryInterval) != nil {
			return err
		}
	}
}

// callQuorum calls all replicas concurrently, and returns the first quorumSize results.
func callQuorum[Result any](ctx context.Context, replicas []config.OriginNode, call func(ctx context.Context, baseURL string) (Result, error)) ([]Result, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	successes, failures := make(chan Result, len(replicas)), make(chan error, len(replicas))
	for _, replica := range replicas {
		go func() {
			if result, err := call(ctx, "https://"+replica.Address); err != nil {
				failures <- fmt.Errorf("%s: %w", replica.Name, explainFailure(err))
			} else {
				successes <- result
			}
		}()
	}
	var results []Result
	var errs []error
	for range replicas {
		select {
		case result := <-successes:
			if results = append(results, result); len(results) == quorumSize {
				return results, nil
			}
		case err := <-failures:
			errs = append(errs, err)
		}
	}
	return nil, fmt.Errorf("%d origin replicas must succeed, got %d:\n%w", quorumSize, len(results), errors.Join(errs...))
}

func explainFailure(err error) error {
	if urlError, isURLError := errors.AsType[*url.Error](err); isURLError {
		return urlError.Err
	}
	if status, hasStatus := errors.AsType[*httpcall.StatusError](err); hasStatus && status.StatusCode == http.StatusNotFound {
		return errors.New("its version has no revocations; upgrade it")
	}
	return err
}
