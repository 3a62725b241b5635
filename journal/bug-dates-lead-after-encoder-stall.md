# Dates lead after a stall of both encoders

- **Found by** a model that tested the fixes of takeovers independently.
- **Symptom.** If the encoders send no dates, every entry after the stall has a date 3.8 s ahead of its upload.
- **Cause.** The backup takes over with a segment that repeats the primary's last. It is dated by the takeover instead of its arrival, and later dates continue from it.
- **Failed attempt.** Dating it by its arrival, but not before the previous entry's end, left a lead of 1.8 s. The repeated segment adds its duration, so exact dates would have to step back.
  A [seek by date](bug-replay-has-wrong-tracks-if-dates-overlap.md) is ambiguous where they overlap.
- **Test.** `dates-lead-after-encoder-stall` in `TestRedundantEncodersWithCloseTimestamps`, which is expected to fail.
- **Fix.** Each encoder process is [assembled alone](encoder-sessions.md).
