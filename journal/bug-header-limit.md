# Headers above the stated limit were accepted

- **Found by** a model that tested the access checks and limits independently.
- **Symptom.** Headers of 19 KiB (viewer) and 67 KiB (node) got status 200. HTTP/2 closed the connection without a status.
- **Cause.** net/http adds 4 KiB to `MaxHeaderBytes`, and its HPACK decoder fails on one field above it.
- **Fix.** `httplimit.LimitHeaderLength` measures the parsed header. HTTP/2 decodes up to twice the limit, so that it can answer.
- **Cost.** A steering node may buffer 32 KiB of header per connection.
- **Test.** `TestHeaderAboveTheLimitGetsStatus431`.
