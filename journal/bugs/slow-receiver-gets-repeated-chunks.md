# A slow receiver got each chunk many times

**Found by** a model's review of the design.

**How it showed.** A shard or leader that needed over 300 ms for one chunk of a feed, of revisions or of members got its whole window again every 300 ms, which slowed it further. Payloads of 8 MB staged slowly.

**Cause.** `SendWindow` had a fixed timeout.

**Fix.** The timeout doubles with each retransmission, and otherwise follows the time between acknowledgements, from 300 to 2,400 ms. A shard's new owner starts at 300 ms. The large payloads were not timed again.

**Test.** `SendWindowTest.slowReceiverGetsHardlyAnyItemTwice`.
