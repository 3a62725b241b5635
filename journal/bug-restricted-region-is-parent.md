# Restricted regions fed other regions

- **Found by** a model that checked its record of requests against the promises.
- **Symptom.** With 44 regions, of which 41 were restricted, the shields of restricted regions sent segments and timelines to other regions.
- **Cause.** Restricted regions were only ranked last. With fewer than 40 others they filled the roots, and every root was a parent.
- **Fix.** Parents are chosen among the unrestricted regions. A tree without restricted parents is unchanged.
- **Cost.** Few unrestricted regions can get more than 24 children each, and a region has fewer than three parents if there are no more. Without any unrestricted region, the origin serves all.
- **Tests.** `TestRestrictedRegionsAreNoParents`, and the script `restricted_region_feeds_other_regions`.
