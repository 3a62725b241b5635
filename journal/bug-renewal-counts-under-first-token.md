# A renewal ended honest viewers whose tokens had no `sub`

- **Found by** a model that tested [the fix of renewed limits](bug-renewal-keeps-old-limit.md) independently.
- **Symptom.** Three viewers started with one shared token without a limit, and each renewed with its own token with `max_sessions: 1`. Two were ended after 7 s. In the reverse case, three that renewed with one such token all played on.
- **Cause.** The session had the new token's limit, but counted under the first token's subject.
- **Fix.** The end, the limit and the counted subject come from one ticket. A new subject begins a new interval of activity. Otherwise the time under the previous token would overlap a session of the new one that has already ended.
- **Cost.** A viewer without `sub` that changes its token every few seconds is not counted, like one that [keeps joining again](bug-session-limit-is-evaded.md).
- **Test.** `TestRenewedSessionCountsUnderTheSubjectOfItsLimit`.
