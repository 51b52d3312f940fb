package dev.untaint.core.shard.call;

import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.shard.stream.RecoveredState;
import dev.untaint.core.shard.stream.SessionScope;
import dev.untaint.core.shard.stream.ShardContext;
import dev.untaint.core.store.Table;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Records which version of the service runs the stream's steps, whenever that changes. Owner thread only. */
final class CodeVersions {
    private static final int MAX_STORED_VERSIONS = 1_000;

    private final SessionScope session;
    private final ShardContext context;
    /** By timestamp, in ascending order. Null once the session has recorded a step. */
    private @Nullable Map<Long, String> storedVersions;

    CodeVersions(SessionScope session, ShardContext context) {
        this.session = session;
        this.context = context;
    }

    void restore(RecoveredState state) {
        storedVersions = state.codeVersions();
    }

    /** Call it before each step gets its timestamp. */
    void recordIfChanged() {
        if (storedVersions == null) {
            return;
        }
        List<Map.Entry<Long, String>> versions = List.copyOf(storedVersions.entrySet());
        storedVersions = null;
        String version = context.code.getVersion();
        if (!version.equals(versions.isEmpty() ? "" : versions.getLast().getValue())) {
            session.stream.append(
                    new StreamRecord.CodeDeployed(session.clock.createTimestamp(context.getClusterMillis()), version));
            if (versions.size() >= MAX_STORED_VERSIONS) {
                session.stream.appendAttached(new StreamRecord.EntriesDeleted(
                        List.of(Table.CODE_VERSION.createKey(versions.getFirst().getKey())), 0));
            }
        }
    }
}
