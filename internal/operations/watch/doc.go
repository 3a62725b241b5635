// Package watch implements the watch command: it prints a stream's events and writes its media.
//
// # Recordings
//
// The flag --output writes one MPEG-TS stream. Continuity counters are renumbered, and fMP4 is converted, because players use
// only the first initialization section. For codecs other than H.264, H.265, AAC, Opus, MP3 and AC-3, such as AV1, it writes one
// fragmented MP4 file instead. Players keep their first decoders, so a recording uses only the renditions with the codecs of the
// lowest that it decodes, and in an MP4 file with its AAC or Opus configuration. MPEG-TS can gain audio that the lowest rendition
// lacks. A segment that all those renditions lack is skipped as a gap. It fails if the encoder changes those, or if the selected
// audio cannot be multiplexed. An MP4 file that begins without sound gets its audio track when the sound arrives. A pipe cannot
// be rewritten, so there the track is declared as 48 kHz stereo, other AAC carries ADTS headers, and surround Opus or a codec
// that the encoder has not declared ends the recording. In MPEG-TS, an emsg box that is not ID3 becomes the PRIV frame of an ID3
// tag, whose owner is the box's scheme. SCTE-35 also gets a stream of its own. The WebVTT cues of --subtitles-output count from
// the first recorded segment, also across an encoder's restart. Subtitles in fMP4 or beside AES-128 video continue the first
// encoder's times. AES-128 hides the video's timestamps, so the step at a restart is estimated from the cues, and can be a
// segment off.
package watch
