# Placements per steering core

The target was 100,000 a second with tokens checked, and twice HAProxy. We reached 2.7 to 3.4 times HAProxy, and about 85,000 a second: a miss
in most runs. All figures are from `spillway bench peer steering`, on virtual machines whose speed varied by 30% between runs, so each step was
timed alternately with the one before.

## The roofline

A join is one datagram in and one out, to different addresses, so segmentation offload does not apply. With batches of 64 the kernel took
about 6.4 µs per join, of which 2 µs is loopback running the receiver's side on our core. That caps these machines near 155,000 a second.
The rest is four HMACs, one AES-GCM seal, the token's claims and the placement (0.75 µs for three candidates).

## Steps

| Step | Median of 9 runs, before and after | Gain | Allocations per join |
|---|---|---|---|
| Scan the claims with gjson instead of `encoding/json` | 48,000, 75,000 | 56% | 38 to 9 |
| One HMAC state for all tokens | 71,000, 85,000 | 20% | 9 to 2 |

**Claims.** Reflection, and the JWT library's decoding of string-or-array claims through `any`, took 33% of the profile. The payload is
authenticated before it is parsed, so the scanner need not validate JSON. A cache of verified tokens would not help, since every viewer has its own.

**Key derivation.** The first design used HKDF-Expand with the token's signature as the HMAC key, so each join keyed a new HMAC, which `crypto/hmac` cannot do
without allocating. Writing HMAC out over `sha256.Sum256` gained 20% (75,000 to 90,000), and we did not want to own that code. The one-step derivation of
NIST SP 800-56C has a constant HMAC key and takes the secret as input. It gains the same with the standard library alone.

What is left is flat: SHA-256 and placement are each about 8%, and nothing else of ours reaches that.

## Choices made beforehand

- The reply is authenticated and not encrypted. The ticket is already sealed and the session secret is derived, so encryption would only add a key schedule per join.
- Ticket nonces count up from a random value. Random 96-bit nonces limit a key to 2^32 tickets, 72 minutes at a million joins a second.
- A repeated request is verified again, and only its placement is cached. Caching whole replies would take about 8 MB per node.

## Being fair to HAProxy

Our first configuration gave it 6,000 requests a second. We had set `maxconn` low, which also shrinks its pool of idle connections. Without that it reached 28,000,
and with 64 client connections instead of 256, up to 45,000. Distinct URLs instead of one hot channel made no difference.

## Shedding everything places nobody

A node used to refuse every request while its queue was standing. With 40,000 requests in flight (`--concurrency 40000`) it then placed
none at all: a refusal still pays the kernel, so the queue never drained. It now refuses every second request, and in the same test
places 48,000 to 63,000 a second and refuses as many.
