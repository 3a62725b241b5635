# After a restore, a delayed locked standby repeated what viewers had played

- **Found by** a model that tested the operator's tools independently, on real processes.
- **Symptom.** Two locked encoders run, the standby 1, 5 or 13 s behind, and all replicas are restored from backups. The standby went on air, and live viewers played 2, 6 and 14 s twice.
- **Cause.** The lost entries became gaps, but the selection kept the backup's end. The standby's segments of the lost time lay beyond it, and resumed earlier than the primary's.
- **Fix.** A channel's status, which shields and spools remember, has the timestamp at which its last entry ends. After a loss, the first candidates with shared timestamps move the selection's end there,
  unless their encoder [reaches it over 30 s after its save](bug-restore-holds-restarted-encoder-off-air.md). Earlier segments become missed media, which is their only copy. If no encoder is on air and two resume at the same frame, the one with less delay wins.
  In the first form the primary still waited for the standby to reach that end, and a native viewer skipped 6 s on real processes.
- **Rejected.** Advancing the end by the lost media time needs no new field. It fails if the backup precedes the stream, or if the source has paused since.
- **Cost.** Two optional fields in a shield's answer, an upload and the spool. Programs of 0.6.0 omit them, and the rule has command version 8.
- **Tests.** `TestDelayedLockedStandbyRepeatsNoLostEntryAfterARestore`, `TestLockedEncoderWithTheLeastDelayContinuesAChannelWithoutAnActiveOne`.
