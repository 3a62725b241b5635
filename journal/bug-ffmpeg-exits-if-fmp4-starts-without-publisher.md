# ffmpeg with fMP4 exits if it starts while the publisher is down (a limit)

- **Found by** a model that tested the system independently.
- **Symptom.** ffmpeg prints `Failed to open segment 'init.mp4'` and exits with status 1.
- **Cause.** It opens that upload while it writes its header, where `-ignore_io_errors` does not apply. No process of Spillway runs at that address, so none can prevent it.
- **Failed attempt.** `-hls_fmp4_init_resend 1` changes nothing. The guide asks for a supervisor.
- **Limit.** The [guide](../docs/guides/ingest.md) names the remedy.
