package viewerhttp

import (
	"net/http"
	"net/netip"
	"strconv"
	"time"
)

// allowCrossOrigin lets any page read every response, including redirects and
// errors. Credentials are in the URL, so the origin grants nothing. It also makes
// no-store the default, so that only a handler that says so is cached.
func allowCrossOrigin(handler http.Handler) http.Handler {
	wildcard, noStore, noSniff := []string{"*"}, []string{"no-store"}, []string{"nosniff"}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header["Access-Control-Allow-Origin"] = wildcard
		header["Access-Control-Expose-Headers"] = wildcard
		header["Cache-Control"] = noStore
		header["X-Content-Type-Options"] = noSniff
		if request.Method != http.MethodOptions {
			handler.ServeHTTP(writer, request)
			return
		}
		header["Access-Control-Allow-Headers"] = wildcard
		header.Set("Access-Control-Max-Age", "7200")
		writer.WriteHeader(http.StatusNoContent)
	})
}

// WriteRefusal sends status with a Retry-After header of retryAfter, rounded up to whole seconds.
func WriteRefusal(writer http.ResponseWriter, status int, retryAfter time.Duration, reason string) {
	seconds := max(1, int((retryAfter+time.Second-1)/time.Second))
	writer.Header().Set("Retry-After", strconv.Itoa(seconds))
	http.Error(writer, reason, status)
}

// GetRemoteAddress returns the peer of a request that Serve received, with IPv4 never in mapped form.
func GetRemoteAddress(request *http.Request) netip.AddrPort {
	address, _ := netip.ParseAddrPort(request.RemoteAddr) // a TCP listener always yields a valid one
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}
