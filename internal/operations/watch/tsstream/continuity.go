package tsstream

// WriteMPEGTS writes whole MPEG-TS packets, after changing their continuity counters in
// place to follow those already written. Each rendition counts its own packets,
// and a player treats a break in the count as a corrupt frame.
func (w *Writer) WriteMPEGTS(segment []byte) error {
	w.counters.Renumber(segment)
	_, err := w.output.Write(segment)
	return err
}
