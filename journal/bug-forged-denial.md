# A forged denial ended a join for good

- **Found by** a model that audited the security of the protocol.
- **How it showed.** An observer that echoed a request with "invalid token" stopped a viewer whose token was valid. So did one steering node that lacked a new key.
- **Cause.** Steering cannot authenticate that reply, and the viewer took the first one as final.
- **Fix.** The viewer keeps asking, also other nodes, for 750 ms, and any authenticated reply overrules the denial. A renewal is repeated after one. The Announcement of a join reply no longer passes as an edge's answer.
- **Cost.** An invalid token is reported 750 ms later, after more requests.
- **Test.** `TestForgedRefusalDoesNotEndAJoin`, `TestJoinSucceedsIfOnlyOneSteeringNodeKnowsTheKey`, `TestAnnouncementOfAJoinReplyOpensNoSession`
