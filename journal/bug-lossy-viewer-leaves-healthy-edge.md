# A viewer leaves a healthy edge after an outage of its own link

**Found by** a model that simulated lossy links.

**Symptom.** At 150 ms and 8% loss, with outages of 1 s on average, 6 of 298 simulated viewers changed their edge within 10 minutes.

**Cause.** In three cases the link returned, steering answered, and the edge's first answer was lost. Its next one arrived before the new edge's admission, but counted
as late because of the probes that the outage had dropped. In the other three the viewer had heard nothing for over 6 s, and the edge had ended the session.

**Fix.** If the home region's steering answers late while the edge is silent, any answer to the confirming probes keeps the session.

**Failed attempt.** The other three moved with their old ticket, so that admission was also made to wait for three probes of the old edge. All three still moved, because it had no session to
keep. An edge that held sessions longer would keep the slots of vanished viewers from others.

**Second fix.** At the first answer after 3 s without any, the viewer asks its own edge for a new session. Putting that edge first among the candidates was not built: the link can return while all
of them are being asked. One of 298 viewers still moved, because another region's steering had answered first. Its late answer now counts too.

**Cost.** If the edge has also died during the outage, the failover takes about half a second longer at a round trip of 40 ms.

**Tests.** `TestLostAnswerAfterAnOutageOfTheViewersOwnLinkCausesNoMove`, `TestViewerReturnsToItsEdgeAfterALongOutageOfItsOwnLink`, `TestLossyViewerStaysOnAHealthyEdge`.
