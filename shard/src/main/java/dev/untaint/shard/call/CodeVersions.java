package dev.untaint.shard.call;

import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.lineage.Branch;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.step.DeploymentHistory;
import dev.untaint.model.store.Table;
import dev.untaint.model.topology.LayoutChange;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.shard.stream.RecoveredState;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Records which version of the service the shard runs, before a session serves. Owner thread only. */
public final class CodeVersions {
    private static final int MAX_STORED_VERSIONS = 1_000;

    private final SessionScope session;
    private final ShardContext context;

    /** By the timestamp of their deployment. It does not change once the session has recovered. */
    private final NavigableMap<Long, String> versions = new TreeMap<>();

    private long completeFromTimestamp;
    private long deploymentTimestamp;
    private boolean isFirstOwner;
    private @Nullable DeploymentHistory history;

    CodeVersions(SessionScope session, ShardContext context) {
        this.session = session;
        this.context = context;
    }

    public void onStreamOpened(StreamMessage.StreamOpened opened) {
        isFirstOwner = opened.lineage().branches().stream()
                .allMatch(branch -> branch.equals(Branch.INITIAL) || branch.id() == opened.processId());
    }

    /** Runs {@code onRecorded} once the stream durably has the present version. */
    public void recordVersion(RecoveredState state, Runnable onRecorded) {
        var started = new TreeMap<>(state.startedVersions());
        String version = context.code.getVersion();
        String lastVersion = started.isEmpty()
                ? DeploymentHistory.UNKNOWN_VERSION
                : started.lastEntry().getValue();
        long position = 0;
        if (!version.equals(lastVersion)
                || (started.isEmpty() && !state.codeVersions().isEmpty())) {
            long timestamp =
                    isFirstDeployment() ? Timestamps.NONE : session.clock.createTimestamp(context.getClusterMillis());
            position = session.stream.append(new StreamRecord.CodeStarted(timestamp, version));
            started.put(timestamp, version);
            if (started.size() > MAX_STORED_VERSIONS) {
                byte[] oldestKey =
                        Table.STARTED_VERSION.createKey(started.pollFirstEntry().getKey());
                session.stream.appendAttached(new StreamRecord.EntriesDeleted(List.of(oldestKey), 0));
            }
        }
        versions.putAll(state.codeVersions());
        versions.putAll(started);
        completeFromTimestamp = started.isEmpty() ? 0 : started.firstKey();
        deploymentTimestamp = started.isEmpty() ? 0 : started.lastKey();
        session.stream.awaitDurable(position, onRecorded);
    }

    /**
     * The first version of an initial service also covers the calls that have waited for its start. An empty stream
     * alone does not show that it is the first, since a process of an earlier release could serve without a record.
     */
    private boolean isFirstDeployment() {
        return isFirstOwner
                && session.stream.getLastPosition() == 0
                && context.topology.getChanges().stream()
                        .noneMatch(change -> change instanceof LayoutChange.AddService added
                                && added.service().equals(context.info.service()));
    }

    /** See {@link DeploymentHistory#needsRecord}. */
    boolean needsRecord(Call call) {
        return DeploymentHistory.needsRecord(Ids.getTimeMillis(call.request.id()), deploymentTimestamp);
    }

    public void onLayoutChanged() {
        history = null;
    }

    /** Only once the session has recovered. */
    public DeploymentHistory getHistory() {
        if (history == null) {
            List<LayoutChange.SetRetired> retirements = context.topology.getChanges().stream()
                    .filter(LayoutChange.SetRetired.class::isInstance)
                    .map(LayoutChange.SetRetired.class::cast)
                    .toList();
            history = new DeploymentHistory(
                    Collections.unmodifiableNavigableMap(versions), completeFromTimestamp, retirements);
        }
        return history;
    }
}
