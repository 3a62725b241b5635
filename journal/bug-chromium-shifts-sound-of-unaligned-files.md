# Chromium's own player shifts separate audio that is cut at other times than the video

This bug is open.

- **Found by** a model that tested the clients independently.
- **Symptom.** With the guide's CMAF command, whose audio fragments last 0.512 s, three players had the sound -1.6, +0.44 and +0.56 s from the picture, and stayed so. hls.js had +0.2 s, which is the measurement's bias.
  With keyframes every 4 s, the offsets were +4.4, +4.3 and -3.5 s. An HLS push with video files of 2 s and audio files of 1 s had +3 s.
- **Cause.** It is inferred from these results. The player starts three files from the end of each playlist, and aligns their first samples whatever their timestamps.
- **Plain server.** ffmpeg's own HLS output, with video files of 2 s and audio files of 1.536 s, gave +1.44, +1.0 and +0.6 s without Spillway in the path.
- **Options.** Neither was built.
  - The edge could end this player's first audio playlist three files after the one that begins nearest to its first video segment. That leaves up to half a file of offset, and changes the start and the reloads of every such player.
  - CMAF ingest could cut audio inside a fragment, at the video's cuts. That rewrites the encoder's bytes, is impossible with encryption, and does not help an HLS push.
- **Workaround.** Give audio and video files equal durations. With CMAF ingest, use audio fragments of one frame (`-frag_duration 20000`).
- **Test.** The script `chromium_shifts_sound_of_cmaf_ingest`, also with `--plain-server`.
