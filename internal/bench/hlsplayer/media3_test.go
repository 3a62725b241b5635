package hlsplayer

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/scenario"
)

// playEachKind is playFor with each kind of built-in player. observe must return the kind's element of expected.
func playEachKind[T comparable](t *testing.T, duration time.Duration, configure func(*testNetwork), observe func(*testNetwork) T, expected [3]T) {
	for kind, name := range scenario.PlatformKindNames {
		playFor(t, duration, func(n *testNetwork) {
			n.isPlatform, n.platformKind = true, scenario.PlatformKind(kind)
			configure(n)
		}, func(n *testNetwork) {
			if actual := observe(n); actual != expected[kind] {
				t.Errorf("%s: got %v, expected %v", name, actual, expected[kind])
			}
			n.expectConsecutiveSequences(t)
		})
	}
}

func replaceInBodies(old, replacement string) func(*testNetwork) {
	return func(n *testNetwork) {
		n.editBody = func(_ *http.Response, body string) io.Reader {
			return strings.NewReader(strings.Replace(body, old, replacement, 1))
		}
	}
}

// formatHosts lists the hosts that have sent segments in turn, followed by "failed" after a fatal error.
func (n *testNetwork) formatHosts() string {
	var hosts []string
	for _, event := range n.listEvents(EventSegment) {
		hosts = append(hosts, event.Host)
	}
	if len(n.listEvents(EventFailed)) > 0 {
		hosts = append(hosts, "failed")
	}
	return strings.Join(slices.Compact(hosts), " ")
}

func TestMedia3IgnoresTheInitialPathway(t *testing.T) {
	playEachKind(t, 5*time.Second, func(n *testNetwork) {
		replaceInBodies(`json",PATHWAY-ID="a"`, `json",PATHWAY-ID="b"`)(n)
		n.priority = func() string { return `"PATHWAY-PRIORITY": ["b", "a"]` }
	}, (*testNetwork).formatHosts, [3]string{"b", "a", "a"})
}

func TestMedia3RejectsOneURLInTwoPathways(t *testing.T) {
	playEachKind(t, 5*time.Second, replaceInBodies("https://b/2/", "https://a/2/"), (*testNetwork).formatHosts, [3]string{"a", "", "a"})
}

// steerAfter gives pathway b the priority from moveTime.
func (n *testNetwork) steerAfter(moveTime time.Duration) {
	n.priority = func() string {
		if n.getTime() >= moveTime {
			return `"PATHWAY-PRIORITY": ["b", "a"]`
		}
		return `"PATHWAY-PRIORITY": ["a", "b"]`
	}
}

func TestUnsteeredPlayerIgnoresContentSteering(t *testing.T) {
	playEachKind(t, 12*time.Second, func(n *testNetwork) { n.steerAfter(5 * time.Second) }, (*testNetwork).formatHosts, [3]string{"a b", "a b", "a"})
}

func TestMedia3LeavesAnEdgeOnlyAfterAStatus(t *testing.T) {
	failEdge := func(status int, err error) func(*testNetwork) {
		return func(n *testNetwork) {
			n.audioLanguage = "en"
			n.intercept = func(request *http.Request) (int, error) {
				if request.URL.Host == "a" && n.getTime() > 5*time.Second {
					return status, err
				}
				return 0, nil
			}
		}
	}
	playEachKind(t, 20*time.Second, failEdge(http.StatusServiceUnavailable, nil), (*testNetwork).formatHosts, [3]string{"a b", "a b", "a b"})
	playEachKind(t, 20*time.Second, failEdge(0, errConnectionRefused), (*testNetwork).formatHosts, [3]string{"a b", "a failed", "a failed"})
}

func TestMedia3RetriesASegmentOnASilentEdgeDespiteContentSteering(t *testing.T) {
	const requestTime = 6 * time.Second
	// Four read timeouts, with delays of 0, 1 and 2 s between them.
	const failureTime = requestTime + 4*media3ReadTimeout + 3*time.Second
	playEachKind(t, time.Minute, func(n *testNetwork) {
		n.steerAfter(requestTime + time.Second)
		n.intercept = func(request *http.Request) (int, error) {
			if request.URL.Host == "a" && n.getTime() > requestTime {
				<-request.Context().Done()
			}
			return 0, request.Context().Err()
		}
	}, func(n *testNetwork) time.Duration {
		if failures := n.listEvents(EventFailed); len(failures) > 0 {
			return failures[0].time.Truncate(time.Second)
		}
		return 0
	}, [3]time.Duration{0, failureTime, failureTime})
}

func TestMedia3ContinuesAnInterruptedSegmentAtItsOffset(t *testing.T) {
	var ranges []string
	playEachKind(t, 3*time.Second, func(n *testNetwork) {
		n.audioLanguage, ranges = "en", nil
		n.editBody = func(response *http.Response, body string) io.Reader {
			if body != "a/en/99.ts" {
				return strings.NewReader(body)
			}
			if ranges = append(ranges, response.Request.Header.Get("Range")); len(ranges) == 1 {
				return io.MultiReader(strings.NewReader(body[:4]), iotest.ErrReader(io.ErrUnexpectedEOF))
			}
			response.StatusCode = http.StatusPartialContent
			return strings.NewReader(body[4:])
		}
	}, func(n *testNetwork) string {
		return strings.Join(ranges, "") + " " + string(n.listEvents(EventSegment)[1].Audio)
	}, [3]string{" b/en/99.ts", "bytes=4- a/en/99.ts", "bytes=4- a/en/99.ts"})
}

func TestMedia3DoesNotContinueAfterTheTextOfAnInterruptedError(t *testing.T) {
	hasFailed := false
	playFor(t, 3*time.Second, func(n *testNetwork) {
		n.audioLanguage, n.isPlatform, n.platformKind = "en", true, scenario.PlatformMedia3
		n.editBody = func(response *http.Response, body string) io.Reader {
			if body == "a/en/99.ts" && !hasFailed {
				response.StatusCode, hasFailed = http.StatusServiceUnavailable, true
				return io.MultiReader(strings.NewReader("full"), iotest.ErrReader(io.ErrUnexpectedEOF))
			}
			if response.Request.Header.Get("Range") == "bytes=4-" {
				response.StatusCode, body = http.StatusPartialContent, body[4:]
			}
			return strings.NewReader(body)
		}
	}, func(n *testNetwork) {
		if audio := string(n.listEvents(EventSegment)[1].Audio); audio != "a/en/99.ts" {
			t.Errorf("the audio segment is %q, expected a/en/99.ts", audio)
		}
	})
}
