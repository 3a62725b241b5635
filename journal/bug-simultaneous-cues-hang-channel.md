# One subtitle file hung its channel

- **Found by** a model that tested ingest independently.
- **Symptom.** After a file with 20,000 cues of equal times, uploads got no response for over 60 s, and the publisher ignored SIGTERM.
- **Cause.** Each cue was compared with every queued one by regular expressions, under the channel's mutex.
- **Fix.** `remux.CueIndex` finds a repeat by its text and rounded times.
- **Test.** `TestManySimultaneousCuesAreCarriedOnce`.
