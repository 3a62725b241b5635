# Eight tokens without `sub` can fill an edge

- **Found by** a model that audited the access checks.
- **How it shows.** While 8 such tokens hold 100 playing sessions each, a full edge refuses a new subject.
- **Cause.** Such a token keeps an eighth of the sessions, because a backend mints identical ones for all viewers of one second.
- **Why it is open.** Eight seconds of an ordinary kickoff give the ledger the same tokens and counts, so every rule on those that admits the newcomer evicts an honest, playing viewer. Counting by address too would evict the viewers behind a carrier's NAT. Requiring `sub` would invalidate released tokens. This is from reasoning; no fix was built.
- **Decision.** `sub` stays optional. Requiring it would refuse every viewer of a backend that omits it, to stop an attack that needs eight valid tokens and a full edge.
- **Remedy.** Put `sub` in every token.
- **Test.** `TestEightTokensWithoutSubjectLeaveRoomForAnotherViewer`, which is expected to fail.
