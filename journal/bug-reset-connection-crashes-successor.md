# A reset connection crashed the successor

## How it showed

A model that worked on takeovers killed one of three edges with 1,200 modelled players each. Both successors panicked within 3 s, and their supervisors restarted them.

## Cause

The supervisor accepts the connections to an adopted address, and passes their descriptors to the edge. If the client resets one meanwhile, `getpeername` fails, and `net.FileConn` returns a
connection whose `RemoteAddr` is nil. `net/http` tolerates that. The edge's own request loop, which was an hour old, did not. No release had the crash.

## Fix

`rawsocket.DuplicateConnection` refuses such a socket, both for passed connections and for those that a new process inherits. So every server can rely on the address, as after `accept`.

## Test

`TestConnectionThatIsResetOnItsWayToTheNodeIsDropped` in `internal/node`.
