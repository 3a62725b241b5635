# Requests without a ticket made an edge evict its viewers

A model that tested the [fix for an edge's CPU limit](bug-edge-collapses-at-cpu-limit.md) independently found this regression. One client sent requests with an invalid ticket on
3,000 connections, and an edge with 30 viewers evicted 7 of them within 20 s.

**Cause.** Refusals now kept their connections, so these requests stood in the viewers' queue. A standing queue sheds viewers, whoever has caused it.

**Fix.** A request without a valid ticket ends its connection, so its sender is limited to a share of the handshakes. And an edge sheds nobody while its viewers need
under half of its CPU time, which also covers a client with a ticket.

**Tests.** `TestOnlyARequestWithAValidTicketKeepsItsConnection` and `TestFloodShedsNobodyFromAnEdgeThatItsViewersHardlyLoad`.

The same model read that a CDN's additional connections would count as a player's surplus ones, just when overflow begins. An address that has pulled with a CDN's key now has no surplus
(`TestOnlyFirstConnectionsAndReplacementsAreNeeded`).
