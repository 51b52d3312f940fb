package dev.untaint.benchmarks.breakdown;

import dev.untaint.config.NodeConfig;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Samples this machine and the threads of its nodes, on a thread of its own, until it is stopped. */
final class Sampler {
    private static final long INTERVAL_MILLIS = 100;
    private static final int MAX_SAMPLES = 18_000;

    /** A node that is down is looked for at every tenth sample. */
    private static final int SEARCH_INTERVAL = 10;

    private final MachineCounters machine;
    private final List<NodeConfig> nodes;
    private final Function<String, Optional<ProcessHandle>> findProcess;
    private final CountDownLatch stopped = new CountDownLatch(1);
    private final FutureTask<Samples> task = new FutureTask<>(this::sampleUntilStopped);
    private final Map<String, ProcessThreads> processes = new HashMap<>();
    private final Map<String, Long> threadTotals = new HashMap<>();
    private final LongArrayList timesMicros = new LongArrayList();
    private final Map<String, LongArrayList> series = new HashMap<>();

    private Sampler(
            MachineCounters machine, List<NodeConfig> nodes, Function<String, Optional<ProcessHandle>> findProcess) {
        this.machine = machine;
        this.nodes = nodes;
        this.findProcess = findProcess;
    }

    static Sampler start(
            MachineCounters machine, List<NodeConfig> nodes, Function<String, Optional<ProcessHandle>> findProcess) {
        var sampler = new Sampler(machine, nodes, findProcess);
        Thread.ofPlatform().name("sampler").daemon().start(sampler.task);
        return sampler;
    }

    /** Takes a last sample, and returns all. Their times are those of {@link System#nanoTime}. */
    Samples stop() throws IOException, InterruptedException {
        stopped.countDown();
        try {
            return task.get();
        } catch (ExecutionException e) {
            throw new IOException("sampling failed: " + e.getCause(), e);
        }
    }

    private Samples sampleUntilStopped() throws IOException, InterruptedException {
        try {
            takeSample();
            boolean isLast = false;
            while (!isLast && timesMicros.size() < MAX_SAMPLES) {
                isLast = stopped.await(INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
                takeSample();
            }
        } finally {
            processes.values().forEach(ProcessThreads::close);
        }
        Map<String, long[]> counters = new TreeMap<>();
        series.forEach((name, values) -> counters.put(name, values.toLongArray()));
        return new Samples(machine.cores().cardinality(), timesMicros.toLongArray(), counters);
    }

    private void takeSample() throws IOException {
        if (timesMicros.size() % SEARCH_INTERVAL == 0) {
            findProcesses();
        }
        long nowMicros = System.nanoTime() / 1_000;
        long intervalMicros = timesMicros.isEmpty() ? 0 : nowMicros - timesMicros.getLong(timesMicros.size() - 1);
        Map<String, Long> values = machine.readCounters();
        Map<String, Long> busiestLoops = new HashMap<>();
        for (ProcessThreads process : processes.values()) {
            busiestLoops.merge(process.getOwner(), process.sampleThreads(intervalMicros, this::addGrowth), Math::max);
        }
        busiestLoops.forEach((owner, micros) -> addGrowth(Counters.getBusiestLoopName(owner), micros));
        values.putAll(threadTotals);
        values.put(Counters.SAMPLER, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1_000);
        values.forEach((name, value) -> series.computeIfAbsent(
                        name, _ -> new LongArrayList(new long[timesMicros.size()]))
                .add(value.longValue()));
        timesMicros.add(nowMicros);
    }

    private void addGrowth(String name, long growth) {
        threadTotals.merge(name, growth, Long::sum);
    }

    private void findProcesses() {
        processes.values().removeIf(process -> !process.isAlive());
        for (NodeConfig node : nodes) {
            processes.computeIfAbsent(
                    node.name(),
                    name -> findProcess
                            .apply(name)
                            .map(process -> new ProcessThreads(
                                    name, node.isLogNodeOrSpare(), Path.of("/proc", Long.toString(process.pid()))))
                            .orElse(null));
        }
    }
}
