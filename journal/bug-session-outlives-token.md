# A session outlives its token by 4 hours

- **Found by** a model that audited the access checks.
- **How it shows.** Without `session_exp`, a session is open 3 hours after `exp`.
- **Why no server can do better.** A stock player presents its token once, and then only repeats the URLs of its join. Take two backends that mint the same bytes, with `exp` in five minutes and no `session_exp`.
  One means "join within five minutes, and watch the match", as 0.5.0 documents. The other means "watch for five minutes". Every later request is equal too, so a server ends both sessions at the same time.
  A time before the match's end cuts off the first backend's whole audience. The match's end is not known either: a stream ends at halftime, and the next follows. Four hours cover a build-up, extra time and penalties.
- **Rejected.** Ending only native sessions at `exp`: `RefreshToken` is optional, and a token service that is down must not stop the audience. Refusing tokens without `session_exp`: that is every released token that omits it.
- **Bound.** A session ends at `session_exp`, or else 4 hours after `exp`, within a second. `spillway revoke` ends it earlier, and `session_exp` equal to `exp` removes the extension.
- **Tests.** `TestSessionEndsAtItsRevocationOrWithinFourHoursOfItsToken`, and `TestSessionEndsSoonAfterItsTokenExpires`, which is expected to fail.
