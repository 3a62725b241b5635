// Package bundle packs a rendition's segment with the tags, keys and tracks of its entry, so that
// the sender and the viewer's state machine move one run of bytes and know nothing of tracks.
//
// A bundle is signature, a version digit, the length of a JSON header as 4 big-endian bytes, the header, and the
// segments of the selected tracks and of the rendition. Version 1 has each segment whole. Version 2 interleaves
// audio and video in stripes and ends in padding, so that each quarter of it completes a quarter of both.
// An entry without tags, keys or tracks needs no bundle.
//
// # Format
//
// An entry of 1 ms whose renditions are all gaps carries late audio and cues. A viewer whose selection begins with r=1& gets them
// as a bundle without a rendition, under an Announcement with IsRemainder. Other viewers get a gap.
// The same holds for those files of a dropout's first entry that belong to the video before it.
//
// The viewer protocol moves one run of bytes per entry. With tracks, tags or keys, that is a bundle:
//
//   - 8 bytes: 00 00 00 01, SWB and a version digit.
//   - 4 bytes: the length of the header, big-endian.
//   - Header, as JSON.
//   - The selected tracks' segments and the rendition's. Version 2 interleaves audio and video in 512 stripes, and ends in
//     padding.
package bundle
