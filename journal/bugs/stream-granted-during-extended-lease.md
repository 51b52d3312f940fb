# A new leader granted a stream while its old owner had a lease

**Found by** the simulator: `--all-repairs --causes --scale zones`, seed 844060172, on `5f41f219`. It was one of 500 seeds of that scale, and `OwnershipInvariant` reported it.

**Symptom.** A zone with the owner of a shard and its log leader was cut off at 7,097 ms. The owner's last acknowledged append was from 7,091 ms, with a lease of 1,000 ms and an extension of 1,052 ms.
The new leader granted the stream at 9,155 ms, when the owner's clock, which may drift by 5%, still showed that lease. So they overlapped for at most about 0.1 s.

**Harm,** by reading. The old owner cannot append, so it acknowledges no write. In the overlap it could answer a query with a stale value, or attempt an effect.

**Cause.** Unknown. The grant came 2,058 ms after the partition, which is less than the expiry of 1,300 ms plus that extension. So the new leader has counted a smaller extension, or from an earlier time.

**Open.** No fix was attempted, and no directed test shows it. We did not check which commit introduced it.
