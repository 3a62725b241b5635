# An outage of the manifest's edge moved the viewers of healthy edges

**Found by** a model that checked a record of viewers' requests independently.

**Symptom.** An edge without viewers was cut off for 1 s, and its manifests then moved 5 to 7 of 30 viewers of another region to it.

**Cause.** One failed poll counted as the primary's death. The edge doubted its own link only if the origin's heartbeats were missing at the instant of the timeout.

**Fix.** Missing heartbeats at any time during the poll now count. A poll that is unanswered after 250 ms is also repeated through up to three other edges, and any status that they get counts. If none of those in the edge's own region answers, the silence must last three polls.

**Cost.** A failover takes about 4 s instead of 1 if the witnesses are silent too. An edge of the previous release answers a witness request with 404, which only shows that the link works.

**Tests.** `TestSilenceOfAPeerNeedsAWorkingLink`, `TestUnconfirmedSilenceMustRecur`.
