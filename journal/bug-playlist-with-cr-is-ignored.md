# A playlist with CR line endings is ignored

**Found by** a model that sent ingest variants of ordinary files. The playlist got status 200, and no channel started.

**Cause.** The whole file was read as one line, which lists no segment. RFC 8216 permits only LF and CRLF.

**Fix.** The upload is refused with an error that names the line endings. It has no cost.

**Test.** `TestPlaylistWithCRLineEndingsIsRefused`.
