# An encoder that started in a downtime got its predecessor's initialization section

- **Found by** a model that tested the core independently.
- **Symptom.** A new fMP4 stream with another resolution was saved undecodable, without an error.
- **Cause.** The publisher had missed the new section, and used the stored one with the same path.
- **Fix.** A stored section is not used for a playlist that has begun during the downtime, if the previous stream had ended or the playlist repeats a number with other bytes. Its segments wait 30 s for their own section, and are then discarded with an error.
- **Cost.** Such an encoder is not carried even if its encoding is unchanged, [unless it repeats its section](bug-init-section-never-received.md).
- **Not possible.** After a crash of the encoder, a successor that has already passed its last number sends what a backlog does, and still gets the stored section.
- **Test.** `TestEncoderThatStartsInADowntimeGetsNoEarlierInitSection`.
