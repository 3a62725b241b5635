# WebVTT cues become the header

**Found by** a model that sent ingest variants of ordinary files. With CR line endings, or without an empty line after the header, cues were lost or went into other segments, without an error.

**Cause.** `ParseWebVTT` normalized only CRLF, and split blocks only at empty lines. Such cues became part of the header, which each file replaces and each segment repeats.

**Fix.** CR ends a line too, and a timing line begins a block unless it follows a cue's identifier. Cues of such files are saved with LF and empty lines.

**Failed attempt.** Read as two line endings, the CR CR LF of a file that was converted twice parted each cue from its text. It counts as one.

**Test.** `TestParseWebVTTFindsCuesInEveryLayout`.
