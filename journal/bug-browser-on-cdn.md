# A browser on the CDN could neither rewind nor get the second half

**Found by** a model that tested the browser player independently.

**Symptom.** Every seek landed near the live point, and an ended stream stayed ended.

**Cause.** The player edited playlist URLs as if they had a query, which a CDN's lack.

**Fix.** It handles both forms.

**Cost.** A waiting browser polls the CDN, whose reloads do not block.

**Tests.** `web/test/source.test.js`.
