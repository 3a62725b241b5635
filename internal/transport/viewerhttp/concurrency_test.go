package viewerhttp

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/checkpoint"
	"github.com/bolero-sports/spillway/internal/transport/httpsconn"
)

// countingStore counts its open logs, and reads each checkpoint as a real store does.
type countingStore struct{ atomic.Int64 }

func (s *countingStore) OpenLog(checkpoint.Socket, checkpoint.Offsets) checkpoint.Log {
	s.Add(1)
	return s
}

func (*countingStore) Save(saved *checkpoint.Checkpoint, _ bool) error {
	if saved != nil {
		saved.Encode(nil)
	}
	return nil
}

func (s *countingStore) Close() { s.Add(-1) }

// echoRequest repeats the request's tag, and reads it only after other requests have had turns.
func echoRequest(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Tag", request.Header.Get("Tag"))
	if request.URL.Query().Has("wait") {
		ctx, cancel := context.WithTimeout(request.Context(), time.Millisecond)
		defer cancel()
		<-ctx.Done()
	}
	count, _ := strconv.Atoi(request.URL.Path[1:])
	body := []byte(strings.Repeat(request.Header.Get("Tag"), count))
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	httpsconn.DeclareBody(request, "", body)
	_ = httpsconn.Write(writer, request, body[:len(body)/2])
	_ = httpsconn.Write(writer, request, body[len(body)/2:])
}

// exchangeTags sends batches of pipelined requests, and leaves in the middle of the last one. It returns the number of responses.
func exchangeTags(t *testing.T, address string, random *rand.Rand) (responseCount int) {
	connection, err := tls.Dial("tcp", address, &tls.Config{InsecureSkipVerify: true})
	if err != nil {
		return 0 // The server has replaced the connection.
	}
	defer connection.NetConn().Close()
	reader := bufio.NewReader(connection)
	for batchCount := random.IntN(6); ; batchCount-- {
		tags, counts := make([]string, 1+random.IntN(3)), []int{0, 1, 300, 3000}
		count := counts[random.IntN(len(counts))]
		for index := range tags {
			tags[index] = fmt.Sprintf("%016x", random.Uint64())
			field := map[bool]string{true: "Content-Length: 0\r\n"}[random.IntN(30) == 0]
			_, _ = fmt.Fprintf(connection, "GET /%d?%s HTTP/1.1\r\nHost: edge\r\nTag: %s\r\n%s\r\n", count, []string{"", "wait"}[random.IntN(2)], tags[index], field)
		}
		for _, tag := range tags {
			if batchCount == 0 {
				return responseCount
			}
			response, err := http.ReadResponse(reader, nil)
			if err != nil {
				return responseCount
			}
			body, err := io.ReadAll(response.Body)
			if expected := strings.Repeat(tag, count); response.Header.Get("Tag") != tag || !strings.HasPrefix(expected, string(body)) || err == nil && len(body) != len(expected) {
				t.Errorf("the request with tag %s got the header %v and %d bytes that start with %.16q", tag, response.Header, len(body), body)
			}
			responseCount++
		}
	}
}

func TestConcurrentClientsGetOnlyTheirOwnAnswersAndLeaveNothingOpen(t *testing.T) {
	const clientCount = 32
	var store countingStore
	options := Options{GetMaxConnectionCount: func() int { return clientCount - 2 }, Checkpoints: CheckpointOptions{Stores: []checkpoint.Store{&store}}}
	address, _ := startServer(t, options, echoRequest)
	var group sync.WaitGroup
	for seed := range uint64(clientCount) {
		group.Go(func() {
			for random, responseCount := rand.New(rand.NewPCG(seed, 0)), 0; responseCount < 60; {
				responseCount += exchangeTags(t, address, random)
			}
		})
	}
	group.Wait()
	testutil.WaitUntil(t, "every checkpoint has been closed", func() bool { return store.Load() == 0 })
}
