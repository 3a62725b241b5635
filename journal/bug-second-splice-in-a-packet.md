# A second SCTE-35 section in a packet kept its old time

- **Found by** a model that followed up the leads of other testers.
- **Symptom.** After an encoder's restart, all 10 second sections were 12 s early, with a valid checksum.
- **Cause.** Only the section at a packet's pointer field was shifted. One that ended before the pointer was missed too.
- **Fix.** `spliceShifter` follows all sections of a packet ID.
- **Test.** `TestShiftMovesEachSpliceOfAPacket`.
