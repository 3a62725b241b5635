# `nft -f` refuses a saved ruleset (open)

The known issues listed this. The supervisor writes its rules as kernel expressions, and `nft list ruleset` prints three kinds in a form that `nft -f` refuses or misreads:

- The lookup of a constant in `leases`, printed as `0x23010000 [invalid type] @leases`.
- A raw address field in a concatenation, whose type then differs from that of its set.
- The saving and restoring of the Ethernet header in a second register, for which the language has no form.

The first two could be rewritten. That was rejected, because the loaded table would then be worse than the refusal. It would replace the live one with an old lease, an old
assignment and wrong mirror rules, and at boot it would fence an address for a supervisor that may never start. A real fix keeps these rules out of nftables, as in a BPF program.

Saving only one's own tables works. `nft-refuses-saved-ruleset` shows the bug.
