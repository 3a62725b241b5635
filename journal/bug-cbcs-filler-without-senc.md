# Filler for `cbcs` audio without a `senc` box was decrypted

- **Found by** a model that compared Spillway's assumptions with other software's source.
- **Symptom.** Silence of 16 bytes or more per frame, as for 5.1, AC-3 and E-AC-3, did not decode.
- **Cause.** A fragment without `senc` counted as clear. With a constant IV, CMAF needs no such box, so players decrypted the clear silence.
- **Fix.** If the sample entry declares a constant IV, the filler gets a `senc` box that marks each sample as clear, as it does after a fragment that has one.
- **Test.** `TestFillerMarksAudioWithAConstantIVAsClear`.
- **Limit.** ffmpeg 5.1 refuses subsamples in `cbcs` audio, so its `-decryption_key` still decodes no such filler (`TestFFmpegDecryptsFillerOfSurroundAudio`). A clear sample entry would need another initialization section.
  Both forms of a fragment have been tried, and ffmpeg has no third: it decrypts a sample without subsamples as a whole, and refuses subsamples unless the encoder's `tenc` has a pattern, which audio never has.
  Only a frame under 16 bytes is left as it is, which no AC-3 frame is. Encrypting the silence needs the content key.
