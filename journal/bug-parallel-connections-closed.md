# Idle connections of many addresses closed the encoder's connections

- **Found by** a model that tested the fix independently.
- **Symptom.** With one idle connection from each of 2,048 addresses, a publisher closed four of every five connections that an encoder opened together.
- **Cause.** Before their first request, the encoder's connections were the largest group of one address.
- **Fix.** An address yields first only if it holds over a sixteenth of the unauthenticated connections. Otherwise the oldest of all is closed.
- **Cost.** A client with 16 or more addresses can close a new connection if it replaces the whole table during that connection's handshake.
- **Test.** `TestParallelConnectionsOutlastIdleOnesOfManyAddresses`.
