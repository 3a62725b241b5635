# An edge needed twice the documented memory

- **Found by** a model that tested delivery independently.
- **Symptom.** With 12 replay viewers an edge grew by 543 MiB, against a documented 288 MiB.
- **Cause.** The relay's cache of segments and the catalog's cache of their datagrams each had the whole configured size.
- **Fix.** Each gets half, but room for the largest segment. The same case grew by 287 MiB.
- **Cost.** With unchanged settings an edge caches half as many segments, so scattered replays need more fetches from shields.
- **Test.** `TestSegmentsAndTheirEncodingsShareReplaySize`.
