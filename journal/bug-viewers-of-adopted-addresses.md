# Nobody counted the viewers of adopted addresses

A model that tested service addresses independently found these, and another that tested the operator's tools.

| Trigger | Symptom | Fix | Test |
|---|---|---|---|
| A drained edge is removed from the file | Its former viewers stopped, because successors dropped an address without an owner at once. | The address stays while its owner holds it, and for 30 s after the last HLS request. | `TestRemovedEdgesKeepVotingAndKeepTheirViewers` |
| A successor takes over the target of its own redirect | Status 301 to the same host, without end | A request whose `moves` count exceeds the redirect's has come back, and deletes it. | `TestSuccessorServesAViewerThatItsRedirectHasLedBack` |
| An edge drains while its successors are full | Its viewers were refused after 4 s, and `drain` succeeded. | A handover needs the successors' headroom. | `TestDrainKeepsItsAddressIfTheSuccessorsAreFull` |
| A region is drained edge by edge | Steered players were never moved, because their address still answered the probe. | A server whose viewers must move says so in that answer. | `TestAddressOfALeavingServerDoesNotKeepItsViewers` |
| A restart changes `viewer_address` | Every HLS player was refused, and `restart` succeeded. | The command refuses, and such an edge drains. | `TestRestartRefusesToAbandonTheAddressOfHLSViewers` |
| New viewers fill a returned edge | Its former viewers got status 503. | It redirects them. | `TestReturnedEdgeRedirectsAFormerViewerThatItCannotAdmit` |
| A successor restarts | Connections to its adopted address ended in their handshake, because the exiting process got and closed them. | It returns them to the supervisor, which keeps them for the next. | `TestReturnedConnectionReachesTheNextProcess`, `TestExitingNodeReturnsAConnectionOnlyIfItsSupervisorAllowsIt` |

A model that tested these fixes found what they had missed or broken:

| Trigger | Symptom | Fix | Test |
|---|---|---|---|
| Two edges swap addresses | `restart` refused the second, whose address the first already held. | Another holder counts like a successor. | `TestRestartAbandonsAnAddressOnlyIfNobodyAnswersThere` |
| Only `viewer_listen_address` changes | `restart` refused it. | The check asks whether the viewers' URLs still answer. | The same |
| The last server of a removed address drains | Its viewer stopped, because machines without viewers had forgotten the address. | They remember it while another holds it. | `TestRemovedAddressStaysWhileAnyMachineServesIt` |
| The supervisors restart in turn | The removed address was lost. | Its owner is saved. | `TestStoreKeepsTheOwnerOfAnAddress` |
| Two edges drain together | Each counted the whole room. | They divide it, and room must last for the handover's delay. | `TestDrainingNodesShareTheHeadroomOfTheirSuccessors`, `TestHandoverReleasesTheAddressOnlyToASuccessor` |
| A successor drains | It lost its adopted viewers after 2 s, with or without room. | It keeps them until its handover. | `TestDrainingNodeKeepsOnlyItsPresentSharesUntilItsHandover` |

Another model tested those in turn. The first three rows were regressions:

| Trigger | Symptom and cause | Fix | Test |
|---|---|---|---|
| A successor drains while a machine is dead | Its adopted viewers got status 503 at the deadline. They waited for a handover, which had no quorum. | Without a handover, they leave once the others have room, or at the deadline. | `TestAdoptedViewersLeaveWithoutAHandover` |
| An edge is not ready | It halved the room of every drain, because a drain was inferred from readiness. | A lease reply states the drain in one more byte. The previous version ignores it, and counts as not draining. | `TestOnlyADrainingSuccessorDividesTheHeadroom`, `TestReplyOfThePreviousVersionStatesNoDrain` |
| An edge with a name gets its first service address | `restart` stranded the players with a cached record, because `viewer_address` was unchanged. | A first service address is a change of address. | `TestRestartAbandonsAnAddressOnlyIfNobodyAnswersThere` |
| Two edges drain, and one serves the other's address | 2 of 42 viewers stopped. That edge stated readiness to keep its share, so the other counted the whole room. | The same byte. | `TestOnlyADrainingSuccessorDividesTheHeadroom` |
| A steering node with DASH players is removed | Its address ended after 52 s, because their requests did not count as use. | They count. | `TestOnlyPlaybackKeepsARemovedAddress` |

## Options

- **Refusing the removal** would come too late, because SIGHUP precedes `spillway reload`, and a pinned player cannot be moved for good.
- **Any packet as proof of viewers** would let health checks and port scans keep a removed address.
- **Comparing hosts** finds only a redirect loop of one edge. The count rises in every loop.
- **Probing `/readyz`** would also move viewers away from a successor that is handing its share to another.
- **Reserving the former viewers' slots** on a returned edge would count them twice, and refuse joins while the region has room.

## Viewers did not return

`TestServiceAddressOutlivesItsMachine` found that no viewer returned to an owner. The HLS handler had begun to set `Connection: close` in advance and to delete it in each route, which also deleted the header that ends a returning viewer's connection. A route now removes only the handler's own value.

## A joint drain timed out although the room sufficed

A model that tested those fixes drained edges with 8 and 2 players together, beside 12 free slots. Each counted 6, so the larger one handed nothing over.
A lease reply now states how many viewers a draining node has, and a node counts what the others leave if that exceeds an equal part. A division in proportion would stop the small edge too when the total is short.
A peer that omits the count leaves only the equal part. `TestOnlyADrainingSuccessorDividesTheHeadroom` and `joint_drain_times_out_despite_room` show it.
