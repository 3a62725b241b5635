package localhls

import "fmt"

// Form selects the files that a playlist lists.
type Form uint8

const (
	// FormSaved lists the segments as they were saved.
	FormSaved Form = iota
	// FormConverted lists each segment's name with ConvertedSuffix. The caller serves those files, which need no initialization section.
	FormConverted
	// FormSubtitles lists the subtitles.
	FormSubtitles
)

// ConvertedSuffix ends the file names of FormConverted.
const ConvertedSuffix = ".joined.ts"

// RenderPlaylist returns a media playlist. The window must have a segment.
func (w *Window) RenderPlaylist(form Form) []byte {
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
		if entry.InitName != previous.InitName && entry.InitName != "" && form == FormSaved {
			text = fmt.Appendf(text, "#EXT-X-MAP:URI=%q\n", entry.InitName)
		}
		text = appendEntry(text, entry, form)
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

func appendEntry(text []byte, entry *Entry, form Form) []byte {
	if !entry.ProgramTime.IsZero() {
		text = fmt.Appendf(text, "#EXT-X-PROGRAM-DATE-TIME:%s\n", entry.ProgramTime.UTC().Format("2006-01-02T15:04:05.000Z"))
	}
	if form != FormSubtitles {
		for _, tag := range entry.Tags {
			text = append(append(text, tag...), '\n')
		}
	}
	name := [...]string{FormSaved: entry.GetName(), FormConverted: entry.GetName() + ConvertedSuffix, FormSubtitles: entry.GetSubtitleName()}[form]
	return fmt.Appendf(text, "#EXTINF:%.3f,\n%s\n", entry.Duration.Seconds(), name)
}
