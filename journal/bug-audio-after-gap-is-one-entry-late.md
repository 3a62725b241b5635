# After a gap, punctual audio came one entry late

- **Found by** a model that tested the clients independently.
- **Symptom.** At a gap of 4 s with separate audio, the browser player froze for 6.6 s.
- **Cause.** The gap's entry deferred its audio, which could still arrive. The next entry then had to hold the audio's gap, and postponed its own file to keep that fillable.
- **Fix.** If the following file has already arrived, the audio's gap is in the entry of its time. The freeze is 3.5 s.
- **Test.** `TestPunctualAudioAfterAGapIsInTheEntryOfItsVideo`.
