# A stall of both encoders lost segments

**Found by** a model that tested the core independently, by stopping two ffmpeg processes of one publisher for 1.2 to 6 s.

**Symptom.** The replay lacked up to 4 s of video without a gap, or an audio file. One entry could have tracks without languages, so English viewers heard Spanish.
It was a regression: the script passes on 69f8337, and fails from 54ef0b0e, which gave each track its own period.

**Cause.** The backup takes over during the stall with its last segment, and is then overdue itself. Three rules assumed that an encoder which takes over keeps sending:

1. The primary's first audio file took over again. Until a video followed, any encoder's video went on air, in the wrong period.
2. A slot of the replaced encoder that still waited was judged by the new encoder's multivariant playlist, so its ladder was inferred.
3. The first takeover discarded the primary's audio that was ahead of its video, as the backup's would replace it.

**Fix.** A running encoder of a channel with separate audio takes over only with video. A waiting slot keeps its encoder's ladder. The replaced encoder's early audio is kept until the next video goes on air.

**Attempts.** The first two changes left audio losses in 64 of the test's 240 cases, all with a stall between an audio file and its video.
Refusing a takeover by an overdue backup was not built: a backup that is over 0.5 s behind does not look overdue at the deadline.

**Cost.** The backup's last segment is still repeated, between two discontinuities.

**Test.** `TestStallOfBothEncodersLosesNothing`. The original script passed 6 of 7 runs. The first, beside other tests, read one playlist without its last file; a late save is inferred, not traced.
