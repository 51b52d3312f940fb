package dev.untaint.simulator.replay;

import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.EngineRun;
import dev.untaint.model.replay.CallRevision;
import dev.untaint.model.replay.KeyRevision;
import dev.untaint.oracle.replay.Key;
import dev.untaint.simulator.cluster.DurableRecord;
import dev.untaint.simulator.cluster.DurableState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Reads what the replay engine has reported. */
public final class ReportedRevisions {
    /** The last revision of a call on {@code key}. */
    public record Row(Key key, CallRevision call) {}

    private ReportedRevisions() {}

    /** Returns nothing if the tracer computed {@code closure}. */
    public static List<Row> listCalls(DurableState state, Closure closure) {
        EngineRun run = closure.engineRun();
        Map<List<Object>, Row> rows = new LinkedHashMap<>();
        for (DurableRecord durable : state.getRecords()) {
            if (run != null
                    && durable.record() instanceof StreamRecord.Revised revised
                    && revised.runId().equals(run.getRevisionRunId(revised.shardId()))) {
                Key key = new Key(durable.shard().service(), revised.key());
                for (CallRevision call : KeyRevision.decode(revised.revision()).calls()) {
                    rows.put(List.of(key, call.request().id(), call.path()), new Row(key, call));
                }
            }
        }
        return rows.values().stream()
                .filter(row -> row.call.kind() != CallRevision.Kind.UNCHANGED)
                .toList();
    }
}
