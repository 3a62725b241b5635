# A client that half-closed its connection got no answer

A model that tested the edge's request loop independently found this.

**Symptom.** A client that sent its request and then `close_notify` or a FIN, as `nc` does, usually saw the connection end without a response.

**Cause.** The edge drops a request whose client has left, which saves CPU time behind a backlog. The end of the client's stream looks the same in both cases.
net/http had usually started the handler before it read that end, whereas the [loop](request-loop.md) reads it first.

**Fix.** The edge drops such a request only while requests wait over 100 ms. A request that has to wait in its handler, such as a blocking reload, still ends with its client's stream, as with net/http.

**Test.** `TestClientThatHalfClosesAfterItsRequestGetsTheResponse`.
