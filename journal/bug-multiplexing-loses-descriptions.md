# Multiplexing dropped or damaged audio, colors and SCTE-35

- **Found by:** Two models that tested the clients independently.
- **Symptom:** Packed AC-3 and AAC in the layout 5.1(side) gave no audio, Opus 5.1 did not decode, VP9 lost its HDR description, and SCTE-35 became an unknown stream.
- **Cause:** Sample entries and program maps were rebuilt from the fields that the libraries parse. A failure was only logged.
- **Fix:** The encoder's `trak` boxes and program descriptors are copied. AC-3 and E-AC-3 are converted to fMP4, and fMP4 audio to MPEG-TS. If multiplexing still fails, the gateway lists the audio separately and `watch` fails.
- **Cost:** None.
- **Test:** `TestSurroundAudioDecodesAfterMultiplexingAndConversion`, `TestMultiplexingKeepsTheColorDescription`, `TestMultiplexingKeepsProgramDescriptors`, `TestAudioThatIsNotMultiplexedFailsTheRecording`.
