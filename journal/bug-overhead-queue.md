# Requests without a token stalled new HTTPS viewers

- **Found by** a model that tested the access checks and limits independently.
- **Symptom.** 1,000 connections that asked for long redirects delayed every join at an idle edge by 8 s and more.
- **Cause.** All handshakes, headers and errors waited in one unbounded first-in, first-out queue.
- **Fix.** Each subject or unauthenticated address has one write in that queue at a time. Connections that were sent over 4 KiB without a credential count as one client, whatever their addresses. A write that would wait over 3 s closes its connection.
- **Cost.** A client that keeps opening connections still delays the handshakes of its own address.
- **Test.** `TestNewViewerDoesNotQueueBehindLongAnonymousResponses`.
