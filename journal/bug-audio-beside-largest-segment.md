# Clients got no audio beside the largest segments

- **Found by** a model that checked the clients' fixes independently.
- **Symptom.** A recording had 240 of 300 audio frames if one video segment had 15.49 MiB.
- **Cause.** A bundle had the limit of one segment, and left out a track that exceeded it.
- **Fix.** A bundle can have 21 MiB, which leaves at least 5 MiB for the selected tracks. With 32 MiB, the longest feedback had 1,354 bytes and did not fit a datagram.
- **Cost.** An older client ignores the announcement of a bundle over 16 MiB, where it got the video alone.
- **Test.** `TestLargestRenditionKeepsItsAudio`. The limit has since been [raised](bug-largest-bundle-omits-tracks.md).
