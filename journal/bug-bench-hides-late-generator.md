# A benchmark was valid although one generator was 17 s late

- **Found by** a model that reviewed the checks independently.
- **How it showed.** A run on many machines was valid with that delay, and another with 16 million dropped packets.
- **Cause.** The limits applied to the totals of all machines, and only joins were timed.
- **Fix.** Each machine must keep the limits, and no join, delivery or packet may be over 500 ms late.
- **Cost.** A run on a busy machine is invalid more often.
- **Test.** `TestOneUnhealthyGeneratorInvalidatesTheRun`
