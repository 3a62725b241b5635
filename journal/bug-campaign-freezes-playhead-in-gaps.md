# The campaign reported lag for viewers that played through gaps

- **Found by** the long campaign, seed 13001.
- **Symptom.** Native viewers were said to be 6.6 to 6.7 s behind after a publisher had lost its disk. Their own play times put them at about 5.4 s.
- **Cause.** The check was wrong. Its playhead stopped at the last received segment, but a viewer's clock runs through gaps. The error showed when the first segment after three gaps took over 500 ms.
- **Fix.** A gap that the viewer has reported extends its buffer. The next segment's play time still decides the position.
- **Test.** `TestPlayheadPassesThroughGaps`.
