# Eight tokens without `sub` can fill an edge

- **Found by** a model that audited the access checks.
- **How it shows.** While 8 such tokens hold 100 playing sessions each, a full edge refuses a new subject.
- **Cause.** Such a token keeps an eighth of the sessions, because a backend mints identical ones for all viewers of one second.
- **Why no server can do better.** Take 800 honest viewers who got their tokens within eight seconds, and 800 viewers who share eight tokens that their backend gave to eight people. The tokens, addresses, requests and times can all be equal.
  A server therefore treats both alike. The newcomer fits only if a playing session ends, so any rule that admits it also evicts honest viewers of a full edge for later arrivals.
  A share of 1/N instead of 1/8 only changes the numbers: N tokens then fill the edge, and a kickoff of under N seconds loses viewers.
- **Rejected.** Counting by address too evicts the viewers behind a carrier's NAT, and does not stop a token that is really shared. Requiring `sub` refuses every released token that omits it.
- **Bound.** On a full edge, one such token keeps an eighth of the playing sessions against viewers with a subject, so it takes eight to refuse one. The refusal has a retry time.
  The backend knows which case it is, and says so with `sub` or `max_sessions`. An operator sees such a token in the list of subjects with the most sessions, and can revoke it.
- **Tests.** `TestSevenTokensWithoutSubjectLeaveRoomForAnotherViewer`, and `TestEightTokensWithoutSubjectLeaveRoomForAnotherViewer`, which is expected to fail.
