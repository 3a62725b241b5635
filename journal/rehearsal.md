# Rehearsing against a running deployment

## Problem

`bench` starts its own cluster, so it knows every edge and every published byte. An operator has only steering's addresses and a token key.

## Choices

- **Edges.** The generator gets 4,096 anonymous edges without limits, and binds one to each address that steering names. Reading the deployment's configuration would give names and capacities, but each load machine would need it.
- **Links of HLS viewers.** Limiting the read rate of an ordinary socket needs no root, but the edge would see neither delay nor loss; it was not built. The emulated TCP path is kept, and the operator masquerades its addresses.
- **Verdict.** Only order and silent stalls can be judged without the publisher and the faults. A deployment that refuses half its audience violates neither, so the exit code also follows the quality targets.

## What the first runs showed

| Symptom | Cause | Change |
|---|---|---|
| Stall ratio 0.0056 on the dashboard, and 0.0002 in the report | The links stopped with the run, so edges never saw the last viewers close, and counted those with a running download as frozen for 7 s. | The links run for one more second: 0 against 0 to 0.0004. A real viewer can vanish in the same way, so the page no longer calls that figure a lower bound. |
| Exit code 1 in every run on a healthy deployment | One of 411 viewers left before its join had finished. | Up to 1% of such joins are printed, and do not fail the rehearsal. |

The dashboard's figure / the report's, on 8 cores. Bold cells differ by more than the 10% that the test allows.

| Figure | `kickoff.yaml` at 0.1 | `matchday.yaml` at 0.2, worse of 2 | Its rehearsal at 0.15, worst of 3 | `testdata/refusals.yaml` |
|---|---|---|---|---|
| Audience, in viewer seconds | 16,932 / 17,530 | 7,650 / 7,707 | 6,200 / 5,814 | 3,186 / 3,263 |
| Peak audience | 600 / 600 | **225 / 200** | 160 / 150 | 130 / 130 |
| Joins | 613 / 583 | 515 / 564 | 414 / 411 | **128 / 162** |
| Start time p50, ms | 49 / 50 | 151 / 138 | 133 / 130 | **80 / 259** |
| Start time p99, ms | 151 / 155 | 897 / 891 | **946 / 831** | **15,161 / never** |
| Stall ratio | 0 / 0 | **0 / 0.0005** | **0 / 0.0004** | 0 / 0 |
| Refusals | 0 / 0 | 0 / 0 | 0 / 0 | 918 / 900 |
