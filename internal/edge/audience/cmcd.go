package audience

import (
	"net/http"
	"strconv"
	"strings"
	"time"
)

// maxCMCDLength bounds the work for one request. Players send about 300 bytes.
const maxCMCDLength = 2048

// maxSessionIDLength is the limit of CTA-5004.
const maxSessionIDLength = 64

var (
	cmcdHeaders     = [...]string{"Cmcd-Request", "Cmcd-Session", "Cmcd-Status"}
	stringUnescaper = strings.NewReplacer(`\\`, `\`, `\"`, `"`)
)

// CMCD is what a stock player says about itself in Common Media Client Data (CTA-5004).
type CMCD struct {
	// Version is the key v, and 0 if absent.
	Version int
	// BufferLength is bl, StartDelay msd and Latency ltc. The last two are 0 if absent.
	BufferLength, StartDelay, Latency time.Duration
	HasBufferLength                   bool
	// WasStarved is bs: the buffer ran empty since the previous request.
	WasStarved bool
	// IsPaused and IsRebuffering come from sta.
	IsPaused, IsRebuffering bool
	// SessionID is sid.
	SessionID string
}

// ParseCMCD reads the query and the header of request.
func ParseCMCD(request *http.Request) (data CMCD) {
	if strings.Contains(request.URL.RawQuery, "CMCD=") {
		data.Parse(request.URL.Query().Get("CMCD"))
	}
	for _, name := range cmcdHeaders {
		if values := request.Header[name]; len(values) > 0 {
			data.Parse(values[0])
		}
	}
	return data
}

// Parse adds the keys of one CMCD header or query parameter to c. It ignores those that are unknown or invalid.
func (c *CMCD) Parse(text string) {
	if len(text) > maxCMCDLength {
		return
	}
	isQuoted, isEscaped, start := false, false, 0
	for index, character := range text + "," {
		switch {
		case isEscaped:
			isEscaped = false
		case character == '\\':
			isEscaped = isQuoted
		case character == '"':
			isQuoted = !isQuoted
		case character == ',' && !isQuoted:
			key, value, _ := strings.Cut(strings.TrimSpace(text[start:index]), "=")
			c.setKey(key, value)
			start = index + 1
		}
	}
}

func (c *CMCD) setKey(key, value string) {
	// Version 2 writes some numbers as a list with one member per media type, such as (2100;v 2300;a).
	digits := strings.TrimPrefix(value, "(")
	if end := strings.IndexAny(digits, "; )"); end >= 0 {
		digits = digits[:end]
	}
	number, err := strconv.ParseUint(digits, 10, 32)
	duration := time.Duration(number) * time.Millisecond
	switch {
	case key == "bs":
		c.WasStarved = value == "" || value == "?1"
	case key == "sta":
		c.IsPaused, c.IsRebuffering = value == "a", value == "r"
	case key == "sid":
		id := stringUnescaper.Replace(strings.TrimSuffix(strings.TrimPrefix(value, `"`), `"`))
		c.SessionID = id[:min(len(id), maxSessionIDLength)]
	case err != nil:
	case key == "v":
		c.Version = int(number)
	case key == "bl":
		c.BufferLength, c.HasBufferLength = duration, true
	case key == "msd":
		c.StartDelay = duration
	case key == "ltc":
		c.Latency = duration
	}
}
