package dev.untaint.benchmarks.breakdown;

import java.util.List;
import java.util.Locale;

/** What a thread of a node does, as its name shows. */
enum ThreadKind {
    EVENT_LOOP(),
    /** On a log node the tracer, the replay engine and reports; on a shard its feeds and its store's reads. */
    BACKGROUND("background-"),
    REPLAYED_HANDLERS("replay-"),
    COMPILER("C1 Compiler", "C2 Compiler"),
    GC("GC Thread", "G1 ", "VM Thread", "ZWorker", "ZDriver", "Shenandoah"),
    STORAGE("history-", "rocksdb"),
    /** On a log node, Raft and the admin API. */
    OTHER();

    @SuppressWarnings("ImmutableEnumChecker") // List.of returns an immutable list.
    private final List<String> prefixes;

    ThreadKind(String... prefixes) {
        this.prefixes = List.of(prefixes);
    }

    /** The kernel has cut {@code threadName} to 15 bytes. */
    static ThreadKind classify(String nodeName, String threadName) {
        String loopPrefix = nodeName + "-loop-";
        if (threadName.startsWith(loopPrefix) || (!threadName.isEmpty() && loopPrefix.startsWith(threadName))) {
            return EVENT_LOOP;
        }
        for (ThreadKind kind : values()) {
            if (kind.prefixes.stream().anyMatch(threadName::startsWith)) {
                return kind;
            }
        }
        return OTHER;
    }

    String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
