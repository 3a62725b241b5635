# A slow TLS handshake that failed had no readable alert

The model that [shortened the repairs of a join](hls-join-losses.md) noted this cost of its change.

**Symptom.** On a path of 30 ms or more, a client whose ClientHello was slow, and which steering then refused, reported a malformed record instead of the reason.

**Cause.** Steering acknowledges such a hello with the first byte of a handshake record, and omitted that byte from its next write. If that was an alert, the client read it as a handshake message.

**Fix.** Before an alert, steering completes the record with one byte of a ServerHello. An empty record would be shorter, but RFC 8446 forbids that, and `crypto/tls` rejects it.
The rule of TLS 1.3 against records between the fragments of a message applies only once that version is negotiated.

**Test.** `TestClientReadsTheReplyToAHelloThatWasAcknowledgedEarly`.
