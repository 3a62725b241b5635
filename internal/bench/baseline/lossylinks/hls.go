package lossylinks

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/system/wait"
)

// The player's values are the best that journal/peer-lossy-links.md found for nginx.
const (
	// playDelay is the time from a segment's publication to its play, as in Spillway's client.
	playDelay = segmentDuration * 39 / 20
	// minStartAge is the age of the newest segment that a joining player takes.
	minStartAge = segmentDuration * 17 / 10
	// bandwidthFactor and bufferFactor are the shares of the estimated throughput
	// and of the buffer that a rendition's predicted download may take.
	bandwidthFactor = 0.95
	bufferFactor    = 0.9
	// fastHalfLife and slowHalfLife weight the throughput samples, as in hls.js.
	fastHalfLife = 3 * time.Second
	slowHalfLife = 9 * time.Second
	// abandonInterval separates the checks of whether a download will be late.
	abandonInterval = 100 * time.Millisecond
	playlistLength  = 600
)

func getSegmentLength(rendition int) int64 {
	return bitrates[rendition] * int64(segmentDuration/time.Second) / 8
}

func formatSegmentPath(rendition int) string { return fmt.Sprintf("/%d.ts", rendition) }

// createHLSFiles returns files of realistic lengths. The player does not parse them.
func createHLSFiles() map[string][]byte {
	playlist := bytes.Repeat([]byte{'#'}, playlistLength)
	files := map[string][]byte{"/main.m3u8": playlist, "/media.m3u8": playlist}
	for rendition := range bitrates {
		files[formatSegmentPath(rendition)] = make([]byte, getSegmentLength(rendition))
	}
	return files
}

// hlsPlayer is an adaptive live player on one kept connection. It knows from the
// clock when each segment exists, so it pays for playlists only when it joins.
type hlsPlayer struct {
	*benchmark
	plan   viewerPlan
	server netip.AddrPort
	// epoch is the publication time of segment 0.
	epoch     time.Time
	transport *http.Transport
	estimates [2]movingAverage
	// firstByteDelay is the shortest time from a request to its response.
	firstByteDelay time.Duration
}

// movingAverage weights each sample by its duration.
type movingAverage struct{ sum, weight float64 }

func (p *hlsPlayer) addThroughputSample(length int64, duration time.Duration) {
	for index, halfLife := range [...]time.Duration{fastHalfLife, slowHalfLife} {
		average, decay := &p.estimates[index], math.Exp2(-duration.Seconds()/halfLife.Seconds())
		average.sum = average.sum*decay + (1-decay)*float64(length)/duration.Seconds()
		average.weight = average.weight*decay + 1 - decay
	}
}

// chooseRendition returns the highest rendition that the link sustains and that arrives well before buffered has played.
func (p *hlsPlayer) chooseRendition(buffered time.Duration) int {
	byteRate := min(p.estimates[0].sum/p.estimates[0].weight, p.estimates[1].sum/p.estimates[1].weight)
	for rendition := len(bitrates) - 1; rendition > 0; rendition-- {
		seconds := float64(getSegmentLength(rendition)) / byteRate
		if seconds <= bandwidthFactor*segmentDuration.Seconds() && seconds+p.firstByteDelay.Seconds() <= bufferFactor*buffered.Seconds() {
			return rendition
		}
	}
	return 0
}

func (p *hlsPlayer) getPublishTime(sequence int) time.Time {
	return p.epoch.Add(time.Duration(sequence) * segmentDuration)
}

// playStream plays until ctx is done. With hasSteering, the multivariant playlist comes
// from another connection, as from a steering host that names the edge in it.
func (p *hlsPlayer) playStream(ctx context.Context, hasSteering bool) (result playback) {
	p.transport = &http.Transport{
		TLSClientConfig: p.tlsConfig.Clone(), DisableCompression: true,
		DialContext: func(_ context.Context, _, address string) (net.Conn, error) {
			return p.dialTCP(ctx, p.plan.address, address)
		},
	}
	defer p.transport.CloseIdleConnections()
	p.firstByteDelay = joinTimeout
	p.downloadUntilDone(ctx, "/main.m3u8")
	if hasSteering {
		p.transport.CloseIdleConnections()
	}
	p.downloadUntilDone(ctx, "/media.m3u8")
	sequence := int(math.Floor((time.Since(p.epoch) - minStartAge).Seconds() / segmentDuration.Seconds()))
	p.downloadUntilDone(ctx, formatSegmentPath(0))
	if ctx.Err() == nil {
		result.joinTime = time.Since(p.plan.startTime)
	}
	for !p.plan.isJoinOnly {
		sequence++
		dueTime := p.getPublishTime(sequence).Add(playDelay)
		if end, _ := ctx.Deadline(); dueTime.After(end) && time.Now().After(end) {
			break
		}
		rendition, isDelivered := p.downloadSegment(ctx, sequence, dueTime)
		if dueTime.Before(p.plan.measureTime) {
			continue
		}
		// A late segment is entered at the position that is due, so the delay stays constant.
		result.stall += min(max(0, time.Since(dueTime)), segmentDuration)
		if isDelivered {
			result.addSegment(bitrates[rendition])
		}
	}
	return result
}

func (p *hlsPlayer) downloadUntilDone(ctx context.Context, path string) {
	for ctx.Err() == nil && p.downloadFile(ctx, path, func(int64, time.Duration) bool { return false }) != nil {
		_ = wait.Sleep(ctx, abandonInterval) // The loop's condition sees the same error.
	}
}

// downloadSegment steps down while downloads will be late. It does not close a
// connection for the lowest rendition, because a new one would be slower still.
func (p *hlsPlayer) downloadSegment(ctx context.Context, sequence int, dueTime time.Time) (rendition int, isDelivered bool) {
	if wait.SleepUntil(ctx, p.getPublishTime(sequence)) != nil {
		return 0, false
	}
	for limit := len(bitrates) - 1; ctx.Err() == nil && time.Since(dueTime) < segmentDuration; limit = max(0, rendition-1) {
		rendition = min(limit, p.chooseRendition(time.Until(dueTime)))
		err := p.downloadFile(ctx, formatSegmentPath(rendition), func(length int64, elapsed time.Duration) bool {
			byteRate := float64(max(length, 1)) / elapsed.Seconds()
			remainingSeconds := float64(getSegmentLength(rendition)-length) / byteRate
			// A new connection costs two more round trips than a request.
			replacementSeconds := 3*p.firstByteDelay.Seconds() + float64(getSegmentLength(0))/byteRate
			return rendition > 0 && elapsed > segmentDuration/2 && remainingSeconds > max(replacementSeconds, time.Until(dueTime).Seconds())
		})
		if err == nil {
			return rendition, time.Since(dueTime) < segmentDuration
		}
	}
	return 0, false
}

// downloadFile reads one file, and asks isLate at intervals whether to abandon it.
func (p *hlsPlayer) downloadFile(ctx context.Context, path string, isLate func(length int64, elapsed time.Duration) bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+p.server.String()+path, nil)
	if err != nil {
		return err
	}
	startTime := time.Now()
	response, err := p.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body := response.Body
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: status %s", path, response.Status)
	}
	bodyTime := time.Now()
	p.firstByteDelay = min(p.firstByteDelay, bodyTime.Sub(startTime))
	var counter byteCounter
	result := make(chan error, 1)
	go func() {
		_, err := io.Copy(&counter, body)
		result <- err
	}()
	for ticks, isDone := time.Tick(abandonInterval), false; !isDone; {
		select {
		case err = <-result:
			isDone = true
		case <-ticks:
			if isLate(counter.Load(), time.Since(bodyTime)) {
				cancel()
			}
		}
	}
	if response.ContentLength > playlistLength {
		p.addThroughputSample(counter.Load(), time.Since(bodyTime))
	}
	return err
}

// byteCounter is an io.Writer that counts and discards.
type byteCounter struct{ atomic.Int64 }

func (c *byteCounter) Write(data []byte) (int, error) {
	c.Add(int64(len(data)))
	return len(data), nil
}
