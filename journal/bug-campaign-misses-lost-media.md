# The campaign could not see some lost or misfiled media

- **Found by** a model that audited the checks.
- **How it showed.** By reading. In one long run, 4 s of a channel were missing without a gap, and only a browser's picture showed it.
- **Cause.** Uploads were known only from the publisher's events. A readback repeated a denial or wrong bytes for 60 s, and omitted the oldest tenth of the window. A synthetic publisher would have replaced a lost entry by equal bytes.
- **Fix.** The check `ingest` compares the timestamps within the saved video segments, and allows a gap only after a fault of the publisher. A readback covers the whole window, and status 404 or 410, other bytes or a playlist that begins too late are final. A repeated upload without a restart violates `durability`.
- **Cost.** None. The timestamps of encrypted segments and of separate tracks are still not read.
- **Test.** `TestIngest`, `TestRepeatedUploadShowsALostEntry`, `TestReplacedUploadHidesNoWrongSamples`
