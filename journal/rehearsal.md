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
