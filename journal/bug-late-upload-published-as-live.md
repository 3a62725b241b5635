# An upload that was 11 s late became the live picture

- **Found by** a model that checked a record of viewers' sessions independently.
- **Symptom.** Viewers played a 12 s old picture, and then five false gaps.
- **Cause.** The switcher saw a slot that the aligner then expired, and the aligner took the earlier timestamps for a restart.
- **Fix.** Slots expire before the switcher decides, and only the switcher lets timestamps go back.
- **Cost.** None.
- **Test.** `TestFileThatIsTooLateBeginsNoEntry`.
