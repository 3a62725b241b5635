# A trailing slash in the channel's URL dropped every upload

- **Found by** a model that tested ingest independently.
- **Symptom.** There was no entry, error or refused request.
- **Cause.** `http.ServeMux` redirects a path with `//`, and ffmpeg ignores the status.
- **Fix.** Empty path segments are removed before routing.
- **Cost.** None.
- **Test.** `TestEmptyPathSegmentIsNoRedirect`.
