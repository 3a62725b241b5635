# A session outlives its token by 4 hours

- **Found by** a model that audited the access checks.
- **How it shows.** Without `session_exp`, a session is open 3 hours after `exp`.
- **Cause.** `exp` limits joins. The default end of a session outlasts a match, because a stock player cannot renew its token.
- **Why it is open.** Released backends may rely on that documented default, and mint tokens that last minutes. A shorter one would cut their HLS viewers off during a match. This is from reasoning; no fix was built.
- **Decision.** The default stays. Every token that 0.5.0 documents must keep working, and a stock player has no other way to outlast a short `exp`.
- **Remedy.** Set `session_exp`, for example to `exp`.
- **Test.** `TestSessionEndsSoonAfterItsTokenExpires`, which is expected to fail.
