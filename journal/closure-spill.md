# Closures beyond the heap

## Problem

A closure that exceeded the tracers' budget was refused. A week of spreading taint gives an estimated 118 million members, and every replica
also kept 16 bytes for each member of each retained closure, outside any budget, and encoded each closure into one array for its checkpoint.

## Options

| option | verdict, by reasoning |
|---|---|
| A second tracer on RocksDB | Two implementations, and microseconds per lookup. |
| Swapping whole partitions | Each batch of members touches all 32. |
| Mapped files always | Every small repair would reserve disk space and take page faults. |
| **Pages that are arrays within the budget, and mapped beyond it** | Built. One branch per access; the kernel decides what stays in memory. |

Files are filled with zeros before they are mapped, so a full disk is an exception and not a fault. They are unlinked at once.

With the pages on the heap, one group's part of 625,000 members took 1.04 to 1.26 CPU s in a JVM's third to fifth trace, against 1.00 to 1.20 s
before, on a busy machine. A spill that exceeds the page cache was not timed.

## What failed

- Evicting events was not enough for a budget of 2 MiB. A hot field's blocks that were loaded ahead of the fold were never evicted.
- The refusal had also protected code outside the budget. A containment kept a second set of all members, and now uses the tracer's.
  A resubmission needs several, so it is refused beyond its heap.
