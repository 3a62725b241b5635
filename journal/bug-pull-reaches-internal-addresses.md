# A public origin could make a pull request internal addresses

- **Found by** models that reviewed the security manual and the code.
- **Symptom.** A pull requested any URL that its origin listed or redirected to, and published what was media. A panic while it parsed a playlist would also have ended all channels.
- **Cause.** One client sent all requests, and the pull's goroutines recovered from nothing.
- **Fix.** Each URL records whether a public server has named it. Such a request, and any redirect from a public server, uses a transport that checks the address when it connects.
  A check of the name beforehand could be evaded by a second DNS answer, and a shared connection pool would skip the check. A panic becomes an error of the channel.
- **Limit.** Behind a proxy, the publisher can check only literal addresses and what its own resolver returns within 200 ms.
- **Tests.** `TestPublicServerCannotLeadToAnInternalAddress`, `TestInternalAddresses` and `TestPanicBecomesAnError`.
