package hls

import (
	"math"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
)

// A viewer whose playlist cannot list its share is charged the lowest rendition that it can list as its floor, while
// all floors take under maxRaisedFloorFraction of their capacity. The rest stays for joins and for the others' shares.
// Beyond that a refusal makes it step down, so maxPinnedFloorFraction applies to a player that a refusal would stop.
const maxRaisedFloorFraction, maxPinnedFloorFraction = 0.5, 0.9

// listing remembers what one variant's live playlist has listed, because a listed URI must never change.
type listing struct {
	newestSequence uint64
	// substitutes and grants hold rendition indexes, by sequence number modulo their length.
	substitutes, grants [maxLiveWindowLength]uint8
}

// renewGrant sets grantedIndex for a player of the variant with variantIndex. It
// returns the rendition of the viewer's fair share, and whether that is below its demand.
func (s *session) renewGrant(entry *media.Entry, variantIndex int) (shareIndex int, isLimited bool) {
	ledger, wireRates := s.options.Ledger, make([]float64, 0, media.MaxRenditionCount)
	neededIndex := presentation.ClampRenditionIndex(entry, variantIndex)
	extraRate := math.Ceil(wireOverheadFactor * (8*float64(s.playlistTraffic.countExtraBytes())/entry.TargetDuration.Seconds() + float64(s.measureExtraAudio(entry, neededIndex))))
	for index := range presentation.ClampRenditionIndex(entry, max(s.playlistIndex, s.segmentIndex)) + 1 {
		wireRates = append(wireRates, getWireRate(entry, index)+extraRate)
	}
	// No player steps below the lowest rendition of its video codec, which is therefore its floor if that fits.
	lowestIndex := media.FindLowestOfCodec(entry.Renditions, neededIndex)
	if lowestIndex > 0 && !ledger.RaiseFloor(s.admission, wireRates[lowestIndex]) {
		lowestIndex = 0
	}
	for index := range lowestIndex {
		wireRates[index] = wireRates[lowestIndex]
	}
	shareIndex = max(lowestIndex, ledger.Grant(s.admission, wireRates))
	s.grantedIndex, s.path.goodput.assumedRate = shareIndex, hlsformat.GetSlowLinkRate(entry)
	raisedRate := getWireRate(entry, presentation.ClampRenditionIndex(entry, shareIndex+1))
	s.admission.IsLinkBusy.Store(s.path.isRadioLink() || s.path.goodput.totalLength > 0 && raisedRate > admission.BusyLinkFraction*s.path.goodput.getRate())
	if s.canSubstitute {
		neededIndex = hlsformat.ChooseSubstitute(entry, neededIndex, shareIndex)
	}
	if neededIndex > shareIndex {
		maxFraction := maxRaisedFloorFraction
		if s.isPinned {
			maxFraction = maxPinnedFloorFraction
		}
		if load := ledger.GetLoad(); load.Floor+wireRates[neededIndex]-wireRates[0] <= maxFraction*load.FloorCapacity {
			for index := range neededIndex {
				wireRates[index] = wireRates[neededIndex]
			}
			s.grantedIndex = max(neededIndex, ledger.Grant(s.admission, wireRates))
		}
	}
	isLimited = shareIndex < len(wireRates)-1
	s.updateWithheldDemand(entry, len(wireRates)-1, isLimited)
	return shareIndex, isLimited
}

// measureExtraAudio returns the bit/s that the group of the viewer's audio adds to the rendition of entry at renditionIndex.
func (s *session) measureExtraAudio(entry *media.Entry, renditionIndex int) int64 {
	rendition, requested := &entry.Renditions[renditionIndex], s.requestedAudio.Load()
	if requested == nil || len(rendition.ListAudioGroups()) == 1 {
		return 0
	}
	for index := range entry.Tracks {
		if track := &entry.Tracks[index]; presentation.FormatTrackID(track) == requested.TrackID {
			return rendition.WithAudioGroup(track.Group, entry.Tracks).Bitrate - rendition.Bitrate
		}
	}
	return 0
}

// grantPlaylist renews the grant and returns the results of renewGrant. It sets the Substitutes of a live playlist,
// in which the entries that the variant has not listed yet are limited to the grant and to maxIndex, as far as player can decode that.
func (s *session) grantPlaylist(playlist *hlsformat.MediaPlaylist, maxIndex int, player hlsformat.Player) (shareIndex int, isLimited bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	window, variantIndex := playlist.Entries, playlist.Track.RenditionIndex
	s.playlistIndex, s.isPinned = variantIndex, player.IsPinned()
	// A replay or rewind playlist is shared and lists everything at once. hls.js fails if a substitute changes later (journal/pause-and-rewind.md).
	s.canSubstitute = playlist.Kind == hlsformat.LivePlaylist && player.CanSubstitute(window[len(window)-1].Container)
	if !slices.ContainsFunc(window, func(entry *media.Entry) bool {
		return entry.Sequence > s.requestedSequence && !entry.Renditions[presentation.ClampRenditionIndex(entry, variantIndex)].IsGap()
	}) {
		s.recordPlay()
	}
	shareIndex, isLimited = s.renewGrant(window[len(window)-1], variantIndex)
	if playlist.Kind != hlsformat.LivePlaylist {
		return shareIndex, isLimited
	}
	if isLimited {
		maxIndex = min(maxIndex, shareIndex)
	}
	plan := s.planDownloads(window[len(window)-1])
	if s.listings[variantIndex] == nil {
		s.listings[variantIndex] = &listing{}
	}
	l := s.listings[variantIndex]
	playlist.Substitutes = make([]uint8, len(window))
	for index, entry := range window {
		slot := entry.Sequence % maxLiveWindowLength
		if entry.Sequence > l.newestSequence {
			l.newestSequence, l.substitutes[slot], l.grants[slot] = entry.Sequence, uint8(variantIndex), uint8(s.grantedIndex)
			maxIndex := maxIndex
			if entry.Sequence > s.requestedSequence {
				maxIndex = plan.addEntry(entry, maxIndex)
			} else if entry.Sequence == s.requestedSequence { // The player requests it only if it has abandoned its download.
				maxIndex = new(plan).addEntry(entry, maxIndex)
			}
			if s.canSubstitute && player == hlsformat.PlayerScript {
				// hls.js takes a gap for an error of its variant, and never returns to that.
				l.substitutes[slot] = uint8(hlsformat.ChooseGapSubstitute(window[:index+1], variantIndex, maxIndex))
			} else if s.canSubstitute {
				l.substitutes[slot] = uint8(hlsformat.ChooseSubstitute(entry, variantIndex, maxIndex))
			}
		}
		playlist.Substitutes[index] = l.substitutes[slot]
	}
	return shareIndex, isLimited
}

// grantSegment returns a rendition index that is at least renditionIndex if the viewer may have that segment of entry,
// and otherwise the highest that it may have. A live playlist is a grant for the segments that it lists.
func (s *session) grantSegment(entry *media.Entry, renditionIndex int, newestSequence uint64) (grantedIndex int, isFirst bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.reportQuality()
	s.followRewind(entry.Sequence, newestSequence)
	s.recordPlay()
	s.recordSegmentRequest(time.Now())
	if s.requestedSequence == 0 {
		s.startReplayClock(entry)
	}
	s.requestedSequence = entry.Sequence
	isFirst = s.segmentBitrate == 0
	s.segmentIndex, s.segmentBitrate = renditionIndex, entry.Renditions[renditionIndex].Bitrate
	s.path.pendingLength = entry.Renditions[renditionIndex].Length
	if renditionIndex > s.grantedIndex {
		s.renewGrant(entry, renditionIndex)
	}
	grantedIndex = s.grantedIndex
	for _, l := range &s.listings {
		// A listing expires with its entry, so that a viewer cannot use one old grant for ever.
		if l != nil && l.newestSequence-entry.Sequence < feed.WindowLength && entry.Sequence+feed.WindowLength > newestSequence {
			grantedIndex = max(grantedIndex, int(l.grants[entry.Sequence%maxLiveWindowLength]))
		}
	}
	// Shaka Player needs 2 s for each step down, so one step per segment must be enough.
	if grantedIndex < renditionIndex {
		if s.refusedSequence != entry.Sequence || max(s.playlistIndex, renditionIndex) >= s.servedIndex {
			s.refusedSequence = entry.Sequence
			return grantedIndex, isFirst
		}
		grantedIndex = renditionIndex
	}
	s.servedIndex = max(s.playlistIndex, renditionIndex)
	return grantedIndex, isFirst
}

// recordSegmentRequest ends the idleness that closeIfIdle may have recorded. The caller holds s.mutex.
func (s *session) recordSegmentRequest(now time.Time) {
	if now.Sub(s.lastSegmentTime) > s.idleTimeout {
		s.options.Ledger.SetIdle(s.admission, false)
	}
	s.options.Ledger.RecordMediaRequest(s.admission)
	s.lastSegmentTime = now
}

// getWireRate returns a whole number, so that sums of rates are exact.
func getWireRate(entry *media.Entry, renditionIndex int) float64 {
	return math.Ceil(float64(entry.Renditions[renditionIndex].Bitrate)*wireOverheadFactor + 8*controlBytesPerSegment/entry.TargetDuration.Seconds())
}
