# After an outage, a pull took a repeated advertisement for its position

- **Found by** a model that tested pulls independently, with mock origins and real publishers.
- **Symptom.** Without dates, an outage from one break to the next with the same advertisement lost 12 segments without a mark, three of which were still listed. 293b9ee2 kept those.
- **Cause.** The timestamps, which jump at a splice, disproved the hole that the numbers showed. Equal bytes then decided.
- **Fix.** If the same server's playlist has or counts a discontinuity, and its numbers have advanced by the elapsed time, they decide.
- **Test.** `TestPullTakesNoRepeatedAdvertisementForItsPosition`.
