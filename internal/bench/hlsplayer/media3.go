package hlsplayer

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

// These are Media3's defaults. journal/built-in-player-models.md names the classes that the rules of this file describe.
const (
	media3ReadTimeout   = 8 * time.Second
	media3MaxRetryDelay = 5 * time.Second
	// media3RetryCount is the number of retries after which a request's error ends playback, once the buffer is empty.
	media3RetryCount = 3
)

// media3FallbackStatuses are the only errors after which Media3 tries another rendition or pathway.
var media3FallbackStatuses = []int{
	http.StatusForbidden, http.StatusNotFound, http.StatusGone, http.StatusRequestedRangeNotSatisfiable,
	http.StatusInternalServerError, http.StatusServiceUnavailable,
}

var errUnequalPathways = errors.New("the pathways have different variants")

func (c *Config) isMedia3() bool { return c.PlatformKind != scenario.PlatformSpecification }

// applyMedia3Parser keeps the first variant with each URL. With Content Steering, all pathways must then have the same variants.
func (p *player) applyMedia3Parser() error {
	isListed := map[string]bool{}
	p.manifest.variants = slices.DeleteFunc(p.manifest.variants, func(variant *level) bool {
		isRepeated := isListed[variant.url.String()]
		isListed[variant.url.String()] = true
		return isRepeated
	})
	if p.PlatformKind == scenario.PlatformUnsteered {
		p.manifest.steeringURL = nil
	}
	isSameVariant := func(a, b *level) bool { return a.stableID == b.stableID && a.peakBitrate == b.peakBitrate }
	expected := p.listLevels(p.manifest.variants[0].pathway)
	for _, variant := range p.manifest.variants {
		if p.manifest.steeringURL != nil && !slices.EqualFunc(p.listLevels(variant.pathway), expected, isSameVariant) {
			return errUnequalPathways
		}
	}
	return nil
}

// receiveWithMedia3Retries repeats a failed request at its URL, whatever the pathway is by then. A segment continues at its offset.
func (p *player) receiveWithMedia3Retries(ctx context.Context, address string, policy *loadPolicy, result *response) error {
	for errorCount := 1; ; errorCount++ {
		keptLength := result.body.Len()
		result.status, result.header = 0, nil
		err := p.receiveResponse(ctx, address, policy, result)
		if err == nil || ctx.Err() != nil || slices.Contains(media3FallbackStatuses, result.status) {
			return err
		}
		if policy != &segmentPolicy || ctx.Value(rangeKey{}) != nil {
			result.body.Reset()
		} else if result.status != 0 {
			result.body.Truncate(keptLength)
		}
		failure, count := &response{header: result.header, err: err}, errorCount
		p.post(func() { p.handleMedia3Failure(ctx, failure, count) })
		if wait.Sleep(ctx, min(time.Duration(errorCount-1)*firstRetryDelay, media3MaxRetryDelay)) != nil {
			return err
		}
	}
}

// handleMedia3Failure ends playback if the request of ctx has used its retries and is still incomplete when the buffer is empty.
func (p *player) handleMedia3Failure(ctx context.Context, failure *response, errorCount int) {
	p.reportRefusal(failure)
	if errorCount <= media3RetryCount {
		return
	}
	p.callAfter(time.Until(p.stream.bufferEndTime), func() {
		if ctx.Err() == nil && !time.Now().Before(p.stream.bufferEndTime) {
			p.fatalErr = fmt.Errorf("a request failed %d times: %w", errorCount, failure.err)
		}
	})
}
