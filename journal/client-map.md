# Mapping addresses to regions and countries

## Problem

A site inside an access network took 18 of 45 outsiders once the public region was full. On an idle fleet it served an outsider's
reserve and steering manifest, and `region=` selected it. Prefixes were part of the YAML file: 500,000 took 2.7 s and 275 MiB on every node.

## Who enforces a rule

| Option | Result |
|---|---|
| Only steering, with the home region in the ticket | Not built. An HLS URL is a bearer credential and a UDP session follows its viewer, so a shared URL or a phone that leaves Wi-Fi stays on the site. A proxy for the join alone would defeat a country rule. |
| **Steering chooses, and each edge checks the real source** | Chosen. Edges then need the files. A reload also ends the sessions of former subscribers, without a sweep: each report or request is checked. |
| A condition in each of placement's fallbacks | Not built: there are over a dozen. `regionChoice` instead hides the regions that the viewer may not use. To an outsider, the local region has no edges. |

A region's clients are the addresses whose home it is, not all that its prefixes contain. A longer prefix of another region is then an exception, which serves no outsider in either reading.
The cost is that two sites of one network cannot back each other up.

A database is followed without a reload, because its metadata is last, so a partly written one is invalid. A partly written list is valid, and would evict viewers.
The reader's memory map was not used: a file that is truncated in place would end the process with SIGBUS.
