# After a move to HTTPS, the edge waited for symbols that the old path had dropped

- **Found by** a model that tested the clients independently.
- **Symptom.** Twelve replays lost their large datagrams within a transfer and moved to HTTPS. In 7 of 10 runs, one waited 7 to 10 s for a segment of 2 MB. Once, one got nothing for 45 s.
- **Cause.** By the move, the edge had sent each missing symbol several times. The link meter credited the first arrivals over HTTPS to lost copies, and measured a round trip of 1.5 s and a link of 9 Mbit/s.
  The 3,400 later lost packets then counted as queued at that rate, so the window stayed full for 5 s. A packet's age wraps at 6.5 s, so a longer wait never ended, which would explain the 45 s.
- **Fix.** When a session changes its address or port, its packets in flight are discarded, and count neither as arrived nor as lost. Any packet is settled after 3 s.
- **Wrong guess.** A throttled status cancels the viewer's timeout, but the traces show the move in time.
- **Rejected.** Forgetting a symbol's earlier copies whenever it is sent again. After a stall of the link, a late copy would count for the new one and lower the base delay, which then looks like a queue for 15 to 30 s. This is from reasoning.
  So on an unchanged path an arrival can still count for a lost copy. In 144 simulated drops of 0.5 to 14 s, the longest wait after their end was 4.0 s.
- **Result.** With real processes, 3 of 3 runs had a wait of 7.7 to 9.8 s before. Afterwards 0 of 5 had one over 6.5 s. The viewers keep their rendition, so their usual wait rose from 3.8 to about 4.8 s.
- **Cost.** Symbols that were in flight at a change of port and still arrive may be sent again.
- **Tests.** `TestSymbolsLostOnThePreviousPathDoNotCountForTheNewOne` and `TestWindowOpensAfterALongFlightIsLost`.
