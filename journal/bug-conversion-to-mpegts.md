# Conversion to MPEG-TS failed, shifted times and dropped ID3 tags

- **Found by:** Two models that tested the clients independently.
- **Symptom:** A frame with 87 NAL units ended `watch --output`. Converted video was 1 s later than its subtitles, and had no `emsg` metadata.
- **Cause:** The library's NAL unit parser stops at 50. Its writer has no ID3 stream, and a 1 s offset kept its program clock positive.
- **Fix:** Conversion builds tracks for the MPEG-TS writer that multiplexing uses, with their presentation times and an ID3 stream.
- **Cost:** `emsg` boxes without an ID3 tag are still dropped.
- **Test:** `TestConversionKeepsManySlicesTimesAndID3Tags`.
