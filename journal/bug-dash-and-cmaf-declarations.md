# DASH push and CMAF ingest misread valid encoders

- **Found by** models that compared ingest with DASH-IF's specifications, and tried other operators' published faults.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Captions and audio description reached no viewer, and nothing named them. | Only the DASH role scheme was read. | CEA-608, CEA-708 and `AudioPurposeCS` are mapped, and any other `Accessibility` is named as not carried. | `TestMPDDeclaresCaptionsAudioDescriptionAndBitrates` |
| Two bitrates of one audio set were two default tracks, one named after an internal file. | Each Representation took the role of its set. | A group has one default, and numbers a repeated name. | The same |
| `audio=es` matched no track, and roles and names were lost. | Only `mdhd` was read, which has three letters. | Languages get two letters, and `elng`, `kind` and `labl` are read. The name keeps the encoder's code, so `audio=spa` still matches. | `TestCMAFHeaderDeclaresLanguageLabelAndRole` |
| The last 2 s became 0.52 s, filler, and 1.48 s without a keyframe. | `lmsg` ended the track after one chunk. | The track ends with the request. | `TestBrandLmsgMarksAllChunksOfItsSegment` |
| An encoder that sent one MPD with empty timelines got status 200, and its channel never started. | Only an MPD listed segments. | Their names list them, and those playlists are saved. | `TestMPDWithAnEmptyTimelineNeedsNoFurtherVersion` |
| DASH viewers got no `pssh` box that only the encoder's MPD had. | The output took them only from the initialization section. | It also takes those of the default key's `EXT-X-KEY` lines. | `TestMPDHasTheSystemHeadersThatOnlyTheDefaultKeysLinesHave` |

- **Options.** An empty timeline cannot be refused, because a packager's first MPD can have one too. So uploads count only once two of a track lack a later MPD, which delays the start by one segment.
- **Undone.** Each lower audio bitrate first had its own group. A model that tested the fix found that Shaka Player then stopped with error 3014, in 4 of 4 runs: an edge never lowers `BANDWIDTH` for a further group, and with Content Steering the player merges variants that differ only in `AUDIO`. The low group also lacked each language with one bitrate. All bitrates of a codec are in one group again, so HLS players don't adapt among them (`TestAudioBitratesOfAnMPDShareOneGroupWithAllLanguages`).
- **Wrong guess.** Numbers derived from the decode times were expected to survive a restart of the publisher. Its first playlist then had one segment, which ingest took for another encoder without an initialization section.
