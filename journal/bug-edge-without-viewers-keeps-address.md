# An edge that loses only its viewers keeps its address (open)

The fault campaign's `cut_downstream` shows this, and its checks excuse the pinned players of that edge. A lost default route or a wrong firewall rule has that effect. The machine's carrier, voters and node are all healthy.

No option was built, because each fails on paper:

| Option | Why it fails |
|---|---|
| Give up the address when most viewers fall silent together | Without the address the edge has no viewers, so it cannot learn whether the fault has ended. It would take the address back after 10 s, and stop them again. An outage of one access network would also move every address of the region. |
| Let the successors probe the address | They are on the same link, which works. |
| Probe the gateway | It answers while the route or the filter is wrong. |

A fix needs a probe from the viewers' side, which is a new component. `spillway drain` moves the address. `edge-without-viewers-keeps-address` shows the bug.
