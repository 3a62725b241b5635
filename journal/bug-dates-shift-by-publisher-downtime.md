# A publisher's downtime shifted all later dates

- **Found by** a model that tested the core independently.
- **Symptom.** With an encoder that sends no dates, they were behind by the downtime after a clean restart of both, and ahead by it after a crash of the publisher alone.
- **Cause.** The last date was saved only at a shutdown, and then also continued for a new encoder. Without it, the first gap of the downtime was dated by its creation.
- **Fix.** The date is saved with each entry, and continues only if the encoder's playlist does. Otherwise it comes from when the segment has arrived or was due.
- **Cost.** None known.
- **Test.** `TestDatesFollowTheClockThroughADowntime`.
