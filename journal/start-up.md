# Start-up time and memory of a node

The demo starts 15 JVMs on 2 cores within its 90 s, and the scale test starts 1,000 on one machine. With a plain class path,
`cluster up` alone took over 30 s.

## Method

`taskset -c 30,31 bin/untaint cluster up --app script --services 12` starts 3 log nodes and 12 shards on two cores. When it returns,
we read each node's CPU time and proportional set size (PSS) from `/proc`, and average them per role. The variants differ in
`build/runtime/jvm.options`. All have compact object headers, the serial collector for shards and G1 for log nodes; we did not measure
those three separately.

Other builds shared the 32-core machine, at a load average of 50 to 160. So wall times are noisy and too high, CPU times less so, and
memory is stable. The table has the ranges of three alternating runs, and each row adds to the one above.

| variant | wall, s | shard CPU, s | shard PSS, MiB | log node CPU, s | log node PSS, MiB |
|---|---|---|---|---|---|
| Plain class path | 33-63 | 3.4-4.5 | 85-86 | 7.2-10.7 | 181-185 |
| Native libraries extracted once, by the build | 39-83 | 3.9-4.2 | 76-79 | 8.3-10.5 | 185-189 |
| AOT cache, without method profiles | 15-25 | 1.5-1.9 | 94 | 3.1-4.1 | 128 |
| `-XX:ArchiveRelocationMode=0` (chosen) | 18-25 | 1.4-2.0 | 66-67 | 2.7-3.8 | 100-102 |

## What we learned

- The AOT cache halves the CPU time. One training run (`AotTraining`) covers all roles. It adds a cluster start and a repair to each
  build, and 71 MiB on disk.
- **Wrong guess: that the cache would be shared between processes.** It raised a shard's memory by 17 MiB. The JVM maps it at a random
  address and patches its pointers, which copies the pages. A fixed address saves 28 MiB per process. The price is that the JVM's class
  metadata, though not native code or the stack, is at a predictable address.
- **Wrong guess: that extracting RocksDB in each process costs noticeable time.** The difference is lost in the noise. Doing it once
  saves 8 MiB per shard, and a killed shard no longer leaves a copy in `/tmp`. That covered only processes of `bin/untaint`: tests and
  embedded shards left 13 GB, until `NativeLibrary` unlinked the copy after loading it. zstd and Netty already do, and LZ4 is inside RocksDB.
- **Method profiles in the cache hurt here.** Every process then compiles the training run's hot methods as it starts. In single runs, a
  shard took 2.16 s of CPU with profiles and 1.82 s without.
- `-XX:TieredStopAtLevel=1` lowered that from 2.16 s to 1.45 s in a single run. It gives up the optimizing compiler, so only the
  `cluster` and `repair` commands use it. A short run can pass it with `--service-jvm-option`.
- The cache does not help `untaint --version` (0.6-0.8 s either way): mapping 9,000 classes costs as much as it saves there. A cache per
  role should be smaller and faster, but needs three training runs per build. Not tried.
- The check whether the build is stale takes 26 ms.
