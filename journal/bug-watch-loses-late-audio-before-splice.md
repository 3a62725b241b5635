# Native clients lost trailing audio before each splice

- **Found by** a model that tested the fix for [late audio before a splice](bug-late-audio-before-splice.md) independently.
- **Symptom.** With all audio 1 s late, a recording lacked 2 s of audio at each splice. Players on the gateway and on WebTransport skipped 2 to 4 s there.
- **Cause.** That audio is saved in a remainder entry, whose renditions are gaps. An edge announced it as a gap, without its tracks.
- **Fix.** A viewer that asks for remainders gets a bundle of the tracks alone. It still reports a `Skip`, which now has a `Remainder`. `watch` writes it, and the gateway and the browser add its files to the previous segment's. Multiplexed audio becomes a segment of its own in the gateway.
- **Measured.** In one run of three splices each in MPEG-TS and fMP4, `watch` and ffmpeg on the gateway had all 480 video and 1,500 audio frames. The browser player had no skip.
- **Cost.** A flag in Announcement and a prefix of the selection, which older programs ignore. Older clients, and clients of older edges, still get a gap.
- **Not built.** Waiting for a lagging track at ingest would override `--rendition-deadline`, and would not cover one late file.
- **Test.** `TestSkipCarriesTheTracksOfARemainder`, `TestRemainderContinuesTheMultiplexedAudio`, `TestAudioOfARemainderPrecedesTheSplice`, `TestRemainderIsRecorded`.
