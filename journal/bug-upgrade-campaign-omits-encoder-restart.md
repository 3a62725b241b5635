# The campaign's upgrade reported its own restart of the encoders

- **Found by** a campaign with `-upgrade-from` (seed 40001).
- **Symptom.** Five entries had "a gap without a fault of its publisher".
- **Cause.** After the upgrade, the campaign stops its encoders for 4 s, and starts them with a further channel. It recorded no fault, and the check no longer excuses all filler at a session's start.
  The channel with subtitles had three entries of filler and the others one, [as documented](../docs/reference/timeline.md#one-clock) for a pause of over two target durations.
- **Fix.** The pause is recorded as `encoder_end`, from the stop to the start. No viewer plays in it. The check is unchanged, and still limits the filler to the pause's length.
- **Test.** That campaign.
