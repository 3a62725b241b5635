# Four rules decided whether a key encrypts whole files

- **Found by** a model that reviewed the design for copies of one rule.
- **Symptom.** Ingest and the pull compared the attribute `METHOD`. Playlists and the filler searched the whole tag, the filler in any letter case and for any key length.
  So a `SAMPLE-AES` key whose URI has `method=aes-128` counted as a key for whole files in the filler, and `METHOD="AES-128"` only in ingest. A playlist with `AES-256` or `aes-128` got status 200, although its segments cannot be read.
- **Fix.** All call `hlstag.EncryptsWholeFile`, which parses the attribute. Ingest refuses any other method that begins with `AES-`, and names it.
- **Cost.** A key tag that contains `AES-128` is parsed at each `EXT-X-MAP` and filler file.
- **Tests.** `TestOnlyTheMethodAttributeShowsWholeFileEncryption`, and two cases of `TestUnusableKeysAndByteRangesAreRefused`.
