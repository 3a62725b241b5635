# Key rotation and strict configuration

## Problem

Keys and configuration change during a match, on thousands of machines that do not reload at the same instant. A mistake must be
refused before it reaches viewers.

## Three steps

With two steps (add the new key as the signer, then delete the old one), a steering node that has reloaded issues tickets that an edge
that has not cannot open, and a node presents a certificate that its peer does not trust yet. So a new key first only verifies (`add`),
then signs (`promote`), and last the old one is deleted (`retire`). Any two nodes that are at most one step apart understand each other.
`TestAdjacentStepsOfAnAuthorityRotationTrustEachOther` checks this, and `TestViewerPlaysThroughReloadAndKeyRotation` rotates all three
kinds of key under a playing viewer.

What was wrong at first:

- `promote` swapped the two lines of the key file. Running it twice, which a retried script does, silently swapped them back, and `retire`
  would then have deleted the key that the backend was using. The file now labels each key, and a second `promote` is refused.
- A publisher read its certificate once, so it would have been locked out at its first reconnection after `retire`. Clients now read
  the files again when they connect, at most once a second.

## Decoding YAML

The YAML library's strict mode rejects unknown keys, but an error from a value's own parser has no key path, and a semantic check that
runs afterwards has no line. `internal/config/strictyaml` walks the library's node tree instead, so both kinds of error get line, key and value.
The library still does all lexing.

Walking the tree bypasses the library's protection against aliases. An anchor that contains itself would recurse until the limit on the
number of values, at a depth of up to 2 million, so there is a depth limit too.

32 variants of the generated file were tried (line endings, byte-order marks, letter case, quoting, pasted characters). 19 gave the same
result and none was misread. Nine gave clear errors (seven node names outside ASCII, an empty value and an empty file), and one failed
in the shell wrapper of the experiment. Three (a tab, a non-breaking space, a Markdown fence) gave the library's "found character that
cannot start any token" or a similar message, so syntax errors now name those causes.
