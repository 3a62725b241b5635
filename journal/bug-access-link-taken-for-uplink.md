# One full access link made idle edges refuse viewers of other networks

- **Found by** a model that checked a record of viewers' sessions independently.
- **Symptom.** 60 viewers behind 24 Mbit/s made two edges of 1 Gbit/s cut their capacity to 19 and 8 Mbit/s. Six viewers on a clean link were refused, evicted and held at the lowest rendition.
- **Cause.** The estimate counted viewers and bytes, whatever their addresses, and a clean network was no counter-evidence.
- **Fix.** Address prefixes must agree (`admission/prefixes.go`). A cut that rests on few prefixes binds only those: a viewer from another one undoes it, and load reports keep offering its slots. Requiring recent congestion from nearly every prefix up to 32 prefixes was tried. It delayed true cuts, and raised the simulated stall ratio of a deep drop from under 0.005 to as much as 0.023.
- **Cost.** On an edge with under 8 prefixes a true cut waits until each has had a transfer, and with under 19 each new prefix makes the edge find its uplink again. An access link that carries 19 or more prefixes and nearly all of an edge's viewers still passes for the uplink.
- **Test.** `TestFullAccessLinkHarmsNoViewerOfAnotherPrefix`.
