package viewerhttp

import (
	"net/http"
	"net/netip"
	"strconv"
	"time"

	"github.com/bolero-sports/spillway/internal/transport/httpsconn"
)

// WriteRefusal sends status with a Retry-After header of retryAfter, rounded up to whole seconds.
func WriteRefusal(writer http.ResponseWriter, status int, retryAfter time.Duration, reason string) {
	seconds := max(1, int((retryAfter+time.Second-1)/time.Second))
	writer.Header().Set("Retry-After", strconv.Itoa(seconds))
	http.Error(writer, reason, status)
}

// GetRemoteAddress returns the peer of a request that Serve received, with IPv4 never in mapped form.
func GetRemoteAddress(request *http.Request) netip.AddrPort {
	return httpsconn.GetRemoteAddress(request)
}
