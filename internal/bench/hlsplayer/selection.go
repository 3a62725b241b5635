package hlsplayer

import (
	"math"
	"slices"
	"time"
)

const (
	// The first bandwidth estimate, in bit/s, is the bitrate of the playlist's first variant within these bounds.
	minFirstEstimate, maxFirstEstimate = 500e3, 5e6
	// The share of the estimate that a level may need, if it is above the latest one and otherwise.
	upSwitchFactor, keepFactor = 0.7, 0.95
	// Half-lives of the estimates, in seconds of download.
	fastHalfLife, slowHalfLife = 3, 9
	defaultFirstByteSeconds    = 0.1
	// maxReplacementSegmentCount is the longest download, in segment durations, for which a slow one is abandoned.
	maxReplacementSegmentCount = 10
	noLevel                    = -1
)

// selectionState is the adaptive choice of a level.
type selectionState struct {
	bandwidth bandwidthEstimator
	// firstIndex is that of the playlist's first variant, and lastIndex that of the latest segment or noLevel.
	firstIndex, lastIndex int
	// forcedIndex replaces the choice until a segment of that level arrives.
	forcedIndex int
}

func newSelectionState() selectionState {
	return selectionState{lastIndex: noLevel, forcedIndex: noLevel}
}

func (s *selectionState) setFirstLevel(levels, variants []*level) {
	s.firstIndex = max(0, slices.Index(levels, variants[0]))
	s.bandwidth = newBandwidthEstimator(min(max(levels[s.firstIndex].peakBitrate, minFirstEstimate), maxFirstEstimate))
}

func (s *selectionState) recordSegment(index int, download *request) {
	s.bandwidth.addFirstByteSample(time.Duration(download.firstByteDelay.Load()))
	s.bandwidth.addDownloadSample(download)
	if s.lastIndex = index; s.forcedIndex == index {
		s.forcedIndex = noLevel
	}
}

func (s *selectionState) recordInterruption(download *request) {
	if download.loadedLength.Load() > 0 {
		s.bandwidth.addDownloadSample(download)
	} else {
		s.bandwidth.addFirstByteSample(time.Since(download.startTime))
	}
}

func (p *player) chooseLevel() int {
	levels, forcedIndex := p.levels.list, min(p.selection.forcedIndex, len(p.levels.list)-1)
	index := p.findBestLevel()
	if forcedIndex != noLevel && (p.selection.lastIndex == noLevel || levels[forcedIndex].loadErrorCount <= levels[index].loadErrorCount) {
		return forcedIndex
	}
	return index
}

// findBestLevel returns the highest level without errors that the estimate covers, or else the lowest.
func (p *player) findBestLevel() int {
	selection := &p.selection
	for index, level := range slices.Backward(p.levels.list) {
		factor, bitrate := keepFactor, max(level.peakBitrate, level.averageBitrate)
		if selection.lastIndex == noLevel {
			factor = 1
		} else if index > selection.lastIndex {
			factor = upSwitchFactor
		}
		if p.stream.hasStarted && p.stream.getBufferDuration() >= 2*p.stream.segment.duration {
			bitrate = level.averageBitrate
		}
		if factor*selection.bandwidth.getEstimate() >= bitrate && (index == selection.lastIndex || level.loadErrorCount+level.segmentErrorCount == 0) {
			return index
		}
	}
	return 0
}

// checkSlowDownload abandons a segment that will not arrive before the buffer is empty, if a lower level would arrive sooner.
func (p *player) checkSlowDownload() {
	stream, estimator := &p.stream, &p.selection.bandwidth
	if stream.request == nil || !stream.isMonitored || !stream.hasStarted || stream.levelIndex == 0 || p.isMedia3() {
		return
	}
	elapsed, duration := time.Since(stream.request.startTime).Seconds(), stream.segment.duration.Seconds()
	firstByteSeconds, bufferSeconds := estimator.getFirstByteSeconds(), stream.getBufferDuration().Seconds()
	bandwidth, bitCount := estimator.getEstimate(), duration*p.levels.list[stream.levelIndex].averageBitrate
	remainingSeconds := firstByteSeconds + bitCount/bandwidth
	if loadedBits := 8 * float64(stream.request.loadedLength.Load()); loadedBits > 0 {
		if length := stream.request.contentLength.Load(); length > 0 { // Fragment.bitrate has it from the first progress event.
			bitCount = 8 * float64(length)
		}
		bandwidth = loadedBits / max(elapsed-time.Duration(stream.request.firstByteDelay.Load()).Seconds(), 1e-3)
		remainingSeconds = max(0, bitCount-loadedBits) / bandwidth
	}
	if elapsed <= max(firstByteSeconds, duration/2) || remainingSeconds <= bufferSeconds {
		return
	}
	index, replacementSeconds := stream.levelIndex-1, math.Inf(1)
	for ; index > 0; index-- {
		replacementSeconds = 2*firstByteSeconds + p.levels.lastLoadDuration.Seconds() + duration*p.levels.list[index].peakBitrate/bandwidth
		if replacementSeconds < min(bufferSeconds, duration+firstByteSeconds) {
			break
		}
	}
	if replacementSeconds < remainingSeconds && replacementSeconds <= maxReplacementSegmentCount*duration {
		p.abandonDownload(index, remainingSeconds > 2*replacementSeconds)
	}
}

// abandonDownload continues at the level with index or, if isUrgent is set, at the lowest.
func (p *player) abandonDownload(index int, isUrgent bool) {
	p.selection.recordInterruption(p.stream.request)
	p.stream.abortDownload()
	isRestarted := isUrgent && index > 0
	if isRestarted {
		index = 0
	}
	if bitrate := p.levels.list[index].peakBitrate; isRestarted || upSwitchFactor*p.selection.bandwidth.getEstimate() > bitrate {
		p.selection.bandwidth = newBandwidthEstimator(bitrate)
	}
	p.forceLevel(index)
}

// bandwidthEstimator is the lower of a fast and a slow moving average, in bit/s.
type bandwidthEstimator struct {
	defaultEstimate       float64
	fast, slow, firstByte movingAverage
}

func newBandwidthEstimator(defaultEstimate float64) bandwidthEstimator {
	return bandwidthEstimator{defaultEstimate, movingAverage{halfLife: fastHalfLife}, movingAverage{halfLife: slowHalfLife}, movingAverage{halfLife: slowHalfLife}}
}

func (e *bandwidthEstimator) getEstimate() float64 {
	return min(e.fast.getAverage(e.defaultEstimate), e.slow.getAverage(e.defaultEstimate))
}

func (e *bandwidthEstimator) getFirstByteSeconds() float64 {
	return e.firstByte.getAverage(defaultFirstByteSeconds)
}

// addFirstByteSample gives a long delay little weight.
func (e *bandwidthEstimator) addFirstByteSample(delay time.Duration) {
	seconds := delay.Seconds()
	e.firstByte.addSample(math.Sqrt2*math.Exp(-seconds*seconds/2), max(seconds, 0.005))
}

// addDownloadSample leaves out the usual delay of the first byte, and takes no download as faster than 800 Mbit/s.
func (e *bandwidthEstimator) addDownloadSample(download *request) {
	bitCount := 8 * float64(download.loadedLength.Load())
	seconds := time.Since(download.startTime).Seconds() - min(time.Duration(download.firstByteDelay.Load()).Seconds(), e.getFirstByteSeconds())
	if seconds = max(seconds, min(0.05, bitCount/800e6)); seconds > 0 {
		e.fast.addSample(seconds, bitCount/seconds)
		e.slow.addSample(seconds, bitCount/seconds)
	}
}

// movingAverage decays exponentially with the samples' weights.
type movingAverage struct{ halfLife, sum, totalWeight float64 }

func (a *movingAverage) addSample(weight, value float64) {
	decay := math.Exp2(-weight / a.halfLife)
	a.sum, a.totalWeight = decay*a.sum+(1-decay)*value, a.totalWeight+weight
}

func (a *movingAverage) getAverage(defaultValue float64) float64 {
	if a.totalWeight < 1e-3 {
		return defaultValue
	}
	return a.sum / (1 - math.Exp2(-a.totalWeight/a.halfLife))
}
