# An upgrade discarded the separate audio of an MPEG-TS channel

- **Found by** a model that tested the operator's tools independently.
- **Symptom.** After the upgrade from 0.3.0 or 0.4.0, three segments had 0 s of audio, live and in replay.
- **Cause.** `embedAudio` built its entry without a container, so multiplexing failed. It then dropped the track anyway, also for a stream that began after the upgrade.
- **Fix.** The entry has its container, an error leaves the track in place, and a stream that begins is not multiplexed.
- **Cost.** None.
- **Test.** `TestUpgradeKeepsSeparateAudio`.
