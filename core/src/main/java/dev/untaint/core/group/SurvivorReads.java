package dev.untaint.core.group;

import dev.untaint.core.cluster.Topology;
import dev.untaint.core.history.History;
import dev.untaint.core.repair.Closure;
import dev.untaint.core.resubmission.SurvivorHistory;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs reads of the group's {@link SurvivorHistory} in the background, one at a time. Each has a name, and a read whose
 * name is already queued is dropped, so the questions that others have open bound the queue. It lasts for one term.
 */
final class SurvivorReads {
    /** The cache is freed after this long without a read. */
    private static final long IDLE_MILLIS = 60_000;

    private final GroupTerm term;
    private final LinkedHashMap<Object, Runnable> queue = new LinkedHashMap<>();
    private @Nullable SurvivorHistory history;
    private List<Object> historyVersion = List.of();
    private long usedMillis;

    SurvivorReads(GroupTerm term) {
        this.term = term;
    }

    /** {@code read} sees the closures that are committed when it starts. */
    <T> void submit(Object name, Function<SurvivorHistory, T> read, Consumer<T> onResult) {
        if (queue.putIfAbsent(name, () -> startRead(read, onResult)) == null && queue.size() == 1) {
            queue.firstEntry().getValue().run();
        }
    }

    void freeIdleCache() {
        if (queue.isEmpty() && term.node.getMonotonicMillis() - usedMillis > IDLE_MILLIS) {
            history = null;
        }
    }

    private <T> void startRead(Function<SurvivorHistory, T> read, Consumer<T> onResult) {
        History records = term.state.getHistory();
        Topology topology = term.state.getLayout().getTopology();
        // The history is replaced whenever the group gains or loses keys.
        List<Object> version = List.of(records, term.state.getEpoch());
        SurvivorHistory cached = version.equals(historyVersion) ? history : null;
        List<Closure> closures = term.state.getSavedClosures().stream()
                .map(term.state.getLayout().getRanges()::widenClosure)
                .toList();
        historyVersion = version;
        term.submitRead(
                () -> {
                    SurvivorHistory current =
                            cached != null ? cached : new SurvivorHistory(records, topology, closures);
                    return Map.entry(current, read.apply(current));
                },
                result -> {
                    history = result.getKey();
                    usedMillis = term.node.getMonotonicMillis();
                    queue.pollFirstEntry();
                    if (!queue.isEmpty()) {
                        queue.firstEntry().getValue().run();
                    }
                    onResult.accept(result.getValue());
                },
                error -> {
                    throw error;
                });
    }
}
