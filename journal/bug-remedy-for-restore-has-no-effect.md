# The remedy for a restore's gaps has no effect

**Found by** a model that followed the match-day page independently. Copying files from a newer backup left the gaps of a restore.

**Cause.** A mistake of wording: the page gave the remedy for lost files to lost entries too. The origin's page says that those become gaps. A second restore brought the entries back, but lost all 29 saved since.

**Fix.** The page separates the two cases. No code changed, so there is no test.
