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

A database is followed without a reload, because its metadata is last, so a partly written one is invalid. A [partly written list](bug-partly-written-prefix-file.md) is valid, and would evict viewers.
The reader's memory map was not used: a file that is truncated in place would end the process with SIGBUS.

## The table

Prefixes and databases are compiled to sorted arrays of 12 bytes an entry, or 24 for IPv6. These are medians of
`spillway bench peer steering --prefixes --database FILE`: 2^20 prefixes, joins from random ones, and a generated database with a random country and ASN for each.
The other cores were busy, and single rounds varied by over 10%.

| Design | Joins per core with prefixes | With the database too | Added memory, MiB |
|---|---|---|---|
| In the heap; binary search within a /16 | 0.88 | 0.77, without a country rule | 26 and 100 |
| Outside the heap on huge pages; the searches of a batch prefetched together | 0.85, on a saturated machine | 0.75 | 14 and 40 |
| **Also slots within each /16, and one lookup for a region's own viewer** | 0.96 in 9 rounds; 1.08 in 15 | 0.91; 0.97 | 19 and 50 |

**Wrong guess: the cost is cache misses alone.** After the prefetch, the profile still had 2.6 times as much in the lookups, which took 12 steps twice for each join.
The prefetch was not measured by itself.
