# One entry's encrypted audio stopped a whole backlog

**Found by** a model that tested the core independently, with AES-128 audio that is cut at other times than the video.

**Symptom.** After a takeover by a late standby, all 8 reserved gaps stayed empty.

**Cause.** A reserved gap has one file number per track. Two encrypted files cannot be joined, so the origin refused the entry, and the publisher discarded all later ones.

**Fix.** That track stays a gap, and the rest is saved. The case "encrypted files" of `TestReservedGapTakesOnlyAFittingSegment` had demanded the refusal, and now demands the video.

**Open.** The audio of such an entry is lost, with a gap (`encrypted_backlog_loses_audio`). Each file has its own padding and IV, the origin has no key, and later entries already use the next number.

**Failed attempt.** CBC lets two files with one key be chained without it, with the second's IV between them. The plaintext then has the first's padding and one random block in its middle.
ffmpeg decoded 75 of 150 frames of such fMP4. It decoded all of such MPEG-TS, but by its source hls.js reports a parsing error for misaligned packets.
Saving only the first file would hide the second's loss, as no gap would be listed. More numbers per reserved gap would add gaps to every backlog that does not need them.
