package dev.untaint.protocol.environment;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * The repairs and containments that were being computed when nodes of one log group ran out of heap. They are durable,
 * so each next leader would start them again, until the group has no majority. Thread-safe.
 */
public final class CrashHistory {
    /** One crash may have had another cause. */
    private static final int MAX_CRASH_COUNT = 2;

    private final Map<Integer, List<String>> crashedWorkByNodeId = new ConcurrentHashMap<>();
    private volatile Set<String> activeWork = Set.of();
    private volatile Consumer<Set<String>> listener = _ -> {};

    /** {@code workNames} has one element for each crash of that node during that work. */
    public void setCrashes(int nodeId, List<String> workNames) {
        crashedWorkByNodeId.put(nodeId, List.copyOf(workNames));
    }

    /** Returns why the work must not run, or an empty string. */
    public String findRefusal(String workName) {
        int crashCount = 0;
        for (List<String> workNames : crashedWorkByNodeId.values()) {
            crashCount += Collections.frequency(workNames, workName);
        }
        return crashCount < MAX_CRASH_COUNT
                ? ""
                : "log nodes have run out of heap " + crashCount
                        + " times while they computed this, so it is not started again; restart them with more heap";
    }

    /** Sets the work that this node computes now. Only the owner thread may call it. */
    public void setActiveWork(Set<String> workNames) {
        if (!workNames.equals(activeWork)) {
            activeWork = Set.copyOf(workNames);
            listener.accept(activeWork);
        }
    }

    /** {@code onChange} gets the active work, and must not block. */
    public void setListener(Consumer<Set<String>> onChange) {
        listener = onChange;
    }
}
