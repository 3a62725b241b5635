# Conversion to MPEG-TS dropped emsg boxes other than ID3

- **Found by:** The model that added the conversion of ID3, by reading.
- **Symptom:** SCTE-35 and application events in fMP4 were missing from `watch --output`, without an error.
- **Cause:** The conversion kept only boxes whose data is an ID3 tag.
- **Fix:** Any other box is wrapped whole in the PRIV frame of an ID3 tag at its time. Binary SCTE-35 is also written to a stream of type 0x86.
- **Cost:** None measured.
- **Test:** `TestConversionKeepsEveryEventScheme`.
