package localhls

import "fmt"

// RenderPlaylist returns the media playlist. The window must have a segment. If convertedSuffix is not
// empty, it ends every segment's name, and the caller serves such files with their initialization section included.
func (w *Window) RenderPlaylist(convertedSuffix string) []byte {
	listed := w.entries[max(0, len(w.entries)-w.listedCount):]
	text := fmt.Appendf(nil, "#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-TARGETDURATION:%d\n#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES\n"+
		"#EXT-X-MEDIA-SEQUENCE:%d\n#EXT-X-DISCONTINUITY-SEQUENCE:%d\n",
		int(w.targetDuration.Seconds()), listed[0].Index, listed[0].discontinuitySequence)
	if listed[0].Index == 0 {
		// The viewer has chosen its first segment, so a player must not look for a live position of its own.
		text = append(text, "#EXT-X-START:TIME-OFFSET=0\n"...)
	}
	previous := &Entry{discontinuitySequence: listed[0].discontinuitySequence}
	for _, entry := range listed {
		text = appendSkips(text, entry.skips)
		if entry.discontinuitySequence != previous.discontinuitySequence {
			text = append(text, "#EXT-X-DISCONTINUITY\n"...)
		}
		if entry.InitName != previous.InitName && entry.InitName != "" && convertedSuffix == "" {
			text = fmt.Appendf(text, "#EXT-X-MAP:URI=%q\n", entry.InitName)
		}
		text = fmt.Appendf(text, "#EXTINF:%.3f,\n%s%s\n", entry.Duration.Seconds(), entry.GetName(), convertedSuffix)
		previous = entry
	}
	if w.hasEnded {
		text = append(appendSkips(text, w.pendingSkips), "#EXT-X-ENDLIST\n"...)
	}
	return text
}

func appendSkips(text []byte, skips []Skip) []byte {
	for _, skip := range skips {
		text = fmt.Appendf(text, "#EXT-X-SPILLWAY-SKIP:FIRST=%d,LAST=%d,REASON=%q\n", skip.First, skip.Last, skip.Reason)
	}
	return text
}
