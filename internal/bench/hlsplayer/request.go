package hlsplayer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

const (
	firstRetryDelay = time.Second
	maxRetryDelay   = 8 * time.Second
	// connectionWaitTimeout bounds the wait for a request to take an idle connection, which
	// the next request must not take first. Without an idle one, the wait lasts this long.
	connectionWaitTimeout = time.Millisecond
	// maxBodyLength is above the limit for a segment.
	maxBodyLength = 64 << 20
)

// loadPolicy is one of the default load policies of hls.js.
type loadPolicy struct {
	firstByteTimeout, timeout          time.Duration
	timeoutRetryCount, errorRetryCount int
}

var (
	manifestPolicy = loadPolicy{20 * time.Second, 20 * time.Second, 2, 1}
	playlistPolicy = loadPolicy{10 * time.Second, 20 * time.Second, 2, 2}
	segmentPolicy  = loadPolicy{10 * time.Second, 120 * time.Second, 4, 6}
	steeringPolicy = loadPolicy{10 * time.Second, 20 * time.Second, 2, 1}
)

var (
	errTimeout    = errors.New("the request timed out")
	errSilentHost = errors.New("the first URL has not answered")
	errNoResponse = errors.New("the connection failed")
)

// browserHeader is what Chromium adds to a request of a page on another origin.
var browserHeader = http.Header{
	"User-Agent": {"Mozilla/5.0 (X11; Linux x86_64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/156.0.0.0 Safari/537.36"},
	"Sec-Ch-Ua":  {`"Chromium";v="156", "Not_A Brand";v="24"`}, "Sec-Ch-Ua-Mobile": {"?0"}, "Sec-Ch-Ua-Platform": {`"Linux"`},
	"Accept": {"*/*"}, "Accept-Language": {"en-US,en;q=0.9"}, "Origin": {"https://www.example.com"}, "Referer": {"https://www.example.com/"},
	"Sec-Fetch-Site": {"cross-site"}, "Sec-Fetch-Mode": {"cors"}, "Sec-Fetch-Dest": {"empty"},
}

// platformHeader is what Media3 sends.
var platformHeader = http.Header{"User-Agent": {"Dalvik/2.1.0 (Linux; U; Android 14; Television Build/UTT1.240305.001)"}}

var (
	preconnectLink = regexp.MustCompile(`<https://([^/>]+)[^>]*>[^,]*rel="?preconnect`)
	bodyBuffers    = sync.Pool{New: func() any { return new(bytes.Buffer) }}
)

// rangeKey is the context key of a request's Range field.
type rangeKey struct{}

// request is one HTTP request in progress.
type request struct {
	cancel    context.CancelCauseFunc
	startTime time.Time
	// firstByteDelay is 0 until the response's header has arrived.
	firstByteDelay, loadedLength, contentLength atomic.Int64
}

// response is the result of a request. A callback that retains its body sets that field to nil.
type response struct {
	*request
	// url is the last of any redirects.
	url    *url.URL
	status int
	header http.Header
	body   *bytes.Buffer
	err    error
}

// getRetry returns the limit and the delay of policy for a failed response that retryCount retries preceded.
// hls.js retries neither a status from 400 to 499 nor a failed connection. Media3 retries 429, and not 503.
func (p *player) getRetry(r *response, policy *loadPolicy, retryCount int) (isRetried, isBelowLimit bool, delay time.Duration) {
	if p.isMedia3() && policy == &steeringPolicy {
		return false, false, 0
	}
	if errors.Is(r.err, errTimeout) {
		return retryCount < policy.timeoutRetryCount, retryCount < policy.timeoutRetryCount, 0
	}
	isBelowLimit = retryCount < policy.errorRetryCount
	if isRetried = r.status >= http.StatusInternalServerError; p.IsPlatform {
		isRetried = r.status == http.StatusTooManyRequests
	}
	return isBelowLimit && isRetried, isBelowLimit, min(firstRetryDelay<<min(retryCount, 3), maxRetryDelay)
}

// fetch starts a request. Unless that is aborted, handle gets the response on the player's goroutine.
func (p *player) fetch(ctx context.Context, address string, policy *loadPolicy, handle func(*response)) *request {
	ctx, cancel := context.WithCancelCause(ctx)
	r := &request{cancel: cancel, startTime: time.Now()}
	hasConnection := make(chan struct{})
	reportConnection := sync.OnceFunc(func() { close(hasConnection) })
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { reportConnection() }})
	go func() {
		result := &response{request: r, body: bodyBuffers.Get().(*bytes.Buffer)}
		if p.isMedia3() && (policy == &playlistPolicy || policy == &segmentPolicy) {
			result.err = p.receiveWithMedia3Retries(ctx, address, policy, result)
		} else {
			result.err = p.receiveResponse(ctx, address, policy, result)
		}
		p.post(func() {
			if !errors.Is(context.Cause(ctx), context.Canceled) {
				p.reportRefusal(result)
				handle(result)
			}
			r.abort()
			releaseBody(result.body)
		})
	}()
	select {
	case <-hasConnection:
	case <-time.After(connectionWaitTimeout):
	}
	return r
}

func releaseBody(body *bytes.Buffer) {
	if body != nil {
		body.Reset()
		bodyBuffers.Put(body)
	}
}

func (p *player) fetchWithRetries(address string, policy *loadPolicy, retryCount int, handle func(*response)) {
	p.fetch(p.ctx, address, policy, func(result *response) {
		if isRetried, _, delay := p.getRetry(result, policy, retryCount); result.err != nil && isRetried {
			p.callAfter(delay, func() { p.fetchWithRetries(address, policy, retryCount+1, handle) })
		} else {
			handle(result)
		}
	})
}

// abort ends the request, if there is one. That closes an HTTP/1.1 connection, as in a browser.
func (r *request) abort() {
	if r != nil {
		r.cancel(context.Canceled)
	}
}

// receiveResponse makes one attempt. It requests only what follows the bytes that result.body already has.
func (p *player) receiveResponse(ctx context.Context, address string, policy *loadPolicy, result *response) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(policy.firstByteTimeout, func() { cancel(errTimeout) })
	defer timer.Stop()
	recordProgress := func(length int) {
		if result.loadedLength.Add(int64(length)); p.isMedia3() {
			timer.Reset(media3ReadTimeout)
		}
	}
	recordProgress(0)
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return err
	}
	if httpRequest.Header = browserHeader; p.IsPlatform {
		httpRequest.Header = platformHeader
	}
	byteRange, _ := ctx.Value(rangeKey{}).(string)
	if result.body.Len() > 0 {
		byteRange = fmt.Sprintf("bytes=%d-", result.body.Len())
	}
	if byteRange != "" {
		httpRequest.Header = httpRequest.Header.Clone()
		httpRequest.Header.Set("Range", byteRange)
	}
	httpResponse, err := (&http.Client{Transport: p.Transport}).Do(httpRequest)
	if err == nil {
		defer httpResponse.Body.Close()
		result.firstByteDelay.Store(max(1, int64(time.Since(result.startTime))))
		result.contentLength.Store(httpResponse.ContentLength)
		timer.Reset(policy.timeout - time.Since(result.startTime))
		recordProgress(0)
		if httpResponse.StatusCode == http.StatusOK {
			result.body.Reset()
		}
		header, keptLength := httpResponse.Header, result.body.Len()
		p.followPreconnectLinks(header)
		result.body.Grow(int(min(max(0, httpResponse.ContentLength), maxBodyLength)) + bytes.MinRead)
		_, err = result.body.ReadFrom(&progressReader{io.LimitReader(httpResponse.Body, maxBodyLength), func(length int) {
			recordProgress(length)
			p.reportAge(header)
		}})
		// A retry would continue after the text of the error.
		if httpResponse.StatusCode/100 != 2 && (err != nil || errors.Is(context.Cause(ctx), errTimeout)) {
			result.body.Truncate(keptLength)
		}
	}
	switch {
	case errors.Is(context.Cause(ctx), errTimeout):
		return errTimeout
	case err != nil:
		// The error of Do would repeat the URL, which holds the viewer's token.
		return fmt.Errorf("%w: %s", errNoResponse, httpRequest.URL.Host)
	}
	result.url, result.status, result.header = httpResponse.Request.URL, httpResponse.StatusCode, httpResponse.Header
	if result.status/100 != 2 {
		return fmt.Errorf("%s answered %s: %.100s", result.url.Host, httpResponse.Status, bytes.TrimSpace(result.body.Bytes()))
	}
	return nil
}

func (p *player) followPreconnectLinks(header http.Header) {
	transport, canPreconnect := p.Transport.(interface{ Preconnect(host string) })
	for _, links := range header.Values("Link") {
		for _, match := range preconnectLink.FindAllStringSubmatch(links, -1) {
			if canPreconnect && !p.IsPlatform {
				transport.Preconnect(match[1])
			}
		}
	}
}

func (p *player) reportRefusal(result *response) {
	if seconds, err := strconv.Atoi(result.header.Get("Retry-After")); err == nil && result.err != nil {
		p.retryAfter = time.Duration(seconds) * time.Second
		p.HandleEvent(Event{Kind: EventRefusal})
	}
}

// reportAge is the guide's listener for the progress of a response.
func (p *player) reportAge(header http.Header) {
	const noticeAgeMilliseconds = 3000
	if age := header["Spillway-Age"]; age != nil && parseNumber(age[0]) > noticeAgeMilliseconds {
		p.post(func() { p.HandleEvent(Event{Kind: EventStreamLate}) })
	}
}

type progressReader struct {
	source         io.Reader
	recordProgress func(length int)
}

func (r *progressReader) Read(buffer []byte) (int, error) {
	length, err := r.source.Read(buffer)
	r.recordProgress(length)
	return length, err
}
