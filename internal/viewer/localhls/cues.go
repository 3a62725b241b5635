package localhls

import (
	"bytes"
	"path"
)

var blockSeparator = []byte("\n\n")

// omitRepeatedCues removes the WebVTT cues that last, the group before g, has omitted. With includesListed it also removes those that last has.
func (g *fileGroup) omitRepeatedCues(last *fileGroup, includesListed bool) {
	repeated := bytes.Clone(last.omittedCues)
	for _, listed := range last.files {
		if includesListed && listed.isClearWebVTT() {
			repeated = append(repeated, listed.data...)
		}
	}
	for index, next := range g.files {
		if len(repeated) == 0 || !next.isClearWebVTT() {
			continue
		}
		g.files[index].data = nil
		for block := range bytes.SplitAfterSeq(next.data, blockSeparator) {
			if bytes.Contains(block, []byte("-->")) && bytes.Contains(repeated, block) {
				g.omittedCues = append(g.omittedCues, block...)
			} else {
				g.files[index].data = append(g.files[index].data, block...)
			}
		}
	}
}

func (f *file) isClearWebVTT() bool { return path.Ext(f.name) == ".vtt" && f.Keys == "" }
