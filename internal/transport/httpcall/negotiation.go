package httpcall

import (
	"net/http"
	"strconv"
	"strings"
)

// AllowCrossOrigin lets any page read every response, including redirects and
// errors. Credentials are in the URL, so the origin grants nothing. It also makes
// no-store the default, so that only a handler that says so is cached.
// An OPTIONS request that is no preflight, such as a health check, reaches handler.
func AllowCrossOrigin(handler http.Handler) http.Handler {
	wildcard, noStore, noSniff := []string{"*"}, []string{"no-store"}, []string{"nosniff"}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header["Access-Control-Allow-Origin"] = wildcard
		header["Access-Control-Expose-Headers"] = wildcard
		header["Cache-Control"] = noStore
		header["X-Content-Type-Options"] = noSniff
		if request.Method != http.MethodOptions || request.Header.Get("Access-Control-Request-Method") == "" {
			handler.ServeHTTP(writer, request)
			return
		}
		header["Access-Control-Allow-Headers"] = wildcard
		header.Set("Access-Control-Max-Age", "7200")
		writer.WriteHeader(http.StatusNoContent)
	})
}

// SelectEncoding returns the one of codings to which Accept-Encoding gives the highest weight, and the first
// of equals. It returns "" if none is acceptable, or if identity has a higher weight (RFC 9110, section 12.5.3).
func SelectEncoding(header http.Header, codings ...string) (selected string) {
	var bestWeight float64
	for _, coding := range codings {
		if weight := getEncodingWeight(header, coding); weight > bestWeight {
			selected, bestWeight = coding, weight
		}
	}
	if bestWeight < 1 && getEncodingWeight(header, "identity") > bestWeight {
		return ""
	}
	return selected
}

// getEncodingWeight returns 0 for a coding that is not listed, or has an invalid weight.
func getEncodingWeight(header http.Header, coding string) (wildcardWeight float64) {
	for _, line := range header["Accept-Encoding"] {
		for element := range strings.SplitSeq(strings.ToLower(line), ",") {
			name, parameter, _ := strings.Cut(element, ";")
			weight := 1.0
			if text, hasWeight := strings.CutPrefix(strings.TrimSpace(parameter), "q="); hasWeight {
				weight, _ = strconv.ParseFloat(text, 64)
			}
			switch strings.TrimPrefix(strings.TrimSpace(name), "x-") {
			case coding:
				return weight
			case "*":
				wildcardWeight = weight
			}
		}
	}
	return wildcardWeight
}
