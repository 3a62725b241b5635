# The campaign expected a skipped segment's audio from a gateway

- **Found by** long fault campaigns, seeds 14002 and 40002. The checker was wrong.
- **Symptom.** After three entries of filler, two mobile sessions failed `audio`, `integrity`, `bystander` and `health` at one segment.
- **Cause.** The publisher's events show four audio files in that entry. The first was 64 ms of filler from -80 ms, and so belonged to the skipped entry. The gateway [omits such a file](gateway-audio-alignment.md), and multiplexes the segment again.
  The checker expected all four. The recorder paired output and callback by their digests, found no pair, and left the segment without an edge and a bitrate.
- **Fix.** After a join or a skip, a gateway's segment may have exactly the samples of its entry without the files that lie mostly before it. The recorder saves the digest of each suffix of an audio segment for that. Only such a segment is paired by its sequence number. Any other difference is still a violation.
- **Limit.** Those runs saved no suffix digests and no media, so their two segments could not be checked against the new rule.
- **Tests.** `TestGatewayOmitsOnlyTheAudioThatPrecedesItsFirstSegment`, `TestOutputDiffersFromItsCallbackOnlyAfterASkip` and `TestSamplesAreRecordedForEachSuffixOfAudio`.
