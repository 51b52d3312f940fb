package dev.untaint.shard.call;

import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.store.Table;
import dev.untaint.shard.stream.RecoveredState;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Records which version of the service runs the stream's steps, whenever that changes. Owner thread only, except {@link
 * #getVersionAt}.
 */
final class CodeVersions {
    private static final int MAX_STORED_VERSIONS = 1_000;

    private final SessionScope session;
    private final ShardContext context;
    /** By the timestamp of their deployment. */
    private final NavigableMap<Long, String> versions = new ConcurrentSkipListMap<>();

    private boolean isRecordDue;

    CodeVersions(SessionScope session, ShardContext context) {
        this.session = session;
        this.context = context;
    }

    void restore(RecoveredState state) {
        versions.putAll(state.codeVersions());
        isRecordDue = true;
    }

    /** Returns the version that ran the steps at {@code timestamp}, or an empty string if that is not known. */
    String getVersionAt(long timestamp) {
        Map.Entry<Long, String> deployment = versions.floorEntry(timestamp);
        return deployment == null ? "" : deployment.getValue();
    }

    /** Call it before each step gets its timestamp. */
    void recordIfChanged() {
        if (!isRecordDue) {
            return;
        }
        isRecordDue = false;
        String version = context.code.getVersion();
        if (!version.equals(getVersionAt(Long.MAX_VALUE))) {
            long timestamp = session.clock.createTimestamp(context.getClusterMillis());
            session.stream.append(new StreamRecord.CodeDeployed(timestamp, version));
            if (versions.size() >= MAX_STORED_VERSIONS) {
                session.stream.appendAttached(
                        new StreamRecord.EntriesDeleted(List.of(Table.CODE_VERSION.createKey(versions.firstKey())), 0));
            }
            versions.put(timestamp, version);
        }
    }
}
