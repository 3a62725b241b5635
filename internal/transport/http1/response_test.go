package http1

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

type bufferSink struct{ strings.Builder }

func (s *bufferSink) Collect(data []byte) { s.Write(data) }

func (s *bufferSink) SendBody(data []byte, _ int) error {
	s.Write(data)
	return nil
}

// runRandomHandler returns the errors of its writes.
func runRandomHandler(writer http.ResponseWriter, seed uint64) (results []error) {
	random := rand.New(rand.NewPCG(seed, 0))
	lengths := []int{0, 1, 600, maxBufferedLength, 5000}
	fields := [][2]string{
		{"Content-Length", strconv.Itoa(lengths[random.IntN(len(lengths))])}, {"Content-Type", "a/b"}, {"Content-Encoding", "gzip"}, {"Date", "today"},
		{"Connection", "close"}, {"Connection", "Upgrade"}, {"A", " b\r\nC: d "}, {"A", ""}, {"invalid name", "b"}, {"Z", "\xff"},
	}
	for range random.IntN(8) {
		switch choice := random.IntN(10); {
		case choice < 5:
			field := fields[random.IntN(len(fields))]
			writer.Header().Set(field[0], field[1])
			writer.Header().Add("Repeated", field[0])
		case choice == 5:
			writer.WriteHeader([]int{200, 204, 206, 304, 404, 599}[random.IntN(6)])
		case choice == 6:
			results = append(results, http.NewResponseController(writer).Flush())
		default:
			_, err := writer.Write([]byte(strings.Repeat("<html>text", 500)[:lengths[random.IntN(len(lengths))]]))
			results = append(results, err)
		}
	}
	return results
}

var datePattern = regexp.MustCompile(`Date: \w{3}, \d\d \w{3} \d{4} [\d:]{8} GMT\r\n`)

// describeResponse omits the time, the order of different fields and the lengths of chunks.
func describeResponse(t *testing.T, output, method string) string {
	header, _, _ := strings.Cut(output, "\r\n\r\n")
	reader := bufio.NewReader(strings.NewReader(output))
	response, err := http.ReadResponse(reader, &http.Request{Method: method})
	if err != nil {
		t.Fatalf("%q: %v", output, err)
	}
	body, err := io.ReadAll(response.Body)
	rest, _ := io.ReadAll(reader)
	lines := strings.Split(datePattern.ReplaceAllString(header+"\r\n", "Date\r\n"), "\r\n")
	slices.Sort(lines[1:])
	return fmt.Sprintf("%q %q %q %v %q", lines, response.Header["Repeated"], body, err, rest)
}

func TestResponseEqualsThatOfNetHTTP(t *testing.T) {
	const nextResponse = "HTTP/1.1 204 No Content\r\n\r\n"
	var response Response
	for seed := range uint64(6000) {
		request := &http.Request{Method: []string{http.MethodGet, http.MethodGet, http.MethodHead}[seed%3], Close: seed%5 == 0}
		input := request.Method + " / HTTP/1.1\r\nHost: a\r\n" + map[bool]string{true: "Connection: close\r\n"}[request.Close] + "\r\nGET /next HTTP/1.1\r\nHost: a\r\n\r\n"
		var expectedResults []error
		expected, expectsReuse := strings.CutSuffix(runStandardServer(input, func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/" {
				expectedResults = runRandomHandler(writer, seed)
				return
			}
			writer.Header()["Date"] = nil
			writer.WriteHeader(http.StatusNoContent)
		}), nextResponse)
		var sink bufferSink
		response.Begin(request, &sink)
		results := runRandomHandler(&response, seed)
		isReusable := response.Finish()
		actual := fmt.Sprint(isReusable, results, describeResponse(t, sink.String(), request.Method))
		if expected := fmt.Sprint(expectsReuse, expectedResults, describeResponse(t, expected, request.Method)); actual != expected {
			t.Fatalf("seed %d: got\n%.600s\nexpected\n%.600s", seed, actual, expected)
		}
	}
}
