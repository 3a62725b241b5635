# One request took the CDN down

**Found by** models that tested the CDN and the guards independently.

**Symptom.** One request for a late segment, or a rolling restart, gave every viewer of the supplied nginx file status 502 for about 7 s.

**Cause.** nginx avoids a server for 10 s after one failure, and the request failed on each. Our test listed one edge, for which nginx counts no failures.

**Fix.** Each edge is also listed as a backup with `max_fails=0`.

**Rejected or wrong.** With `max_fails=0` alone, a silent edge would delay its share of all pulls for as long as it is silent.

**Cost.** Operators must install the new file.

**Tests.** `TestFailedPullLeavesCDNWorking`.
