# An edge with a slow link took viewers again after 10 s

- **Found by** a fault campaign.
- **Symptom.** It sent its viewers away, got new ones, and sent those away.
- **Cause.** Without viewers it fetched only small segments, and forgot its slow transfers.
- **Fix.** While it reports slow fetches, it repeats the last slow transfer of each shield after 5 s without one.
- **Cost.** One transfer per shield in 6 s, which can make that shield fetch the segment again.
- **Test.** `TestEdgeWithoutViewersStillDetectsItsSlowLink`.
