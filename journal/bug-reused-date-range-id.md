# A reused ID brought back a date range that had passed

**Found by** a model that tested the fix independently.

**Symptom.** A restarted encoder used the `ID` of an earlier break. The live playlist then had two `EXT-X-DATERANGE` tags with that `ID` and different start dates.

**Cause.** [Earlier tags stay while their range lasts](bug-date-range-leaves-playlist.md), and all tags with one `ID` counted as one range.

**Fix.** A tag with another `START-DATE` replaces the earlier tags of its `ID`.

**Test.** `TestReusedDateRangeIDReplacesTheEarlierRange`.
