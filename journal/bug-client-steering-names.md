# A native viewer depended on one lookup of steering's names

- **Found by** a model that tested the clients independently.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One failed lookup at the start removed a region for good, so the viewer got nothing after its own region died. | Names were resolved once. | Failed names are resolved again after the start, and all at each `Unreachable` and change of network. | `TestRegionWhoseNameFailsAtFirstIsUsedLater` |
| An unanswered lookup of another region delayed each join by 10 s, and ffmpeg behind the gateway exited. | The start waited for every name. | It waits 300 ms after the first address. Without that wait, the choice by round-trip time would follow the resolver's cache. | The same |
| Without UDP, one hung node stopped every join through a shared name. | Each node's tunnel dialled the name, and so its first address. | It dials the node's address, and verifies the name. A proxy still gets the name. | `TestTunnelReachesTheAddressOfItsSteeringNode` |
| With 18 regions and no UDP, a start took 6.6 s instead of 1.0. | The tunnels to steering used up the limit of 16. | The limit does not apply to an edge. | `TestEdgeGetsATunnelBesideThoseOfManyRegions` |
