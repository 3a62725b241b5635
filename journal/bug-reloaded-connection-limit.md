# A reload of max_viewers kept the old connection limit

- **Found by** a model that tested the operator's procedures independently.
- **Symptom.** After a reload from 100 to 2,000, 1,700 viewers displaced each other from 1,425 connections.
- **Cause.** The HTTPS and WebTransport listeners computed their limits once.
- **Fix.** They read the limit at each new connection.
- **Cost.** None measured.
- **Test.** `TestReloadRaisesTheConnectionLimit`.
