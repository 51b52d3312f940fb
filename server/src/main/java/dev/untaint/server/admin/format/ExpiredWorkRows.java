package dev.untaint.server.admin.format;

import dev.untaint.analysis.report.block.ReportRow;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.ChildSummary;
import dev.untaint.model.topology.ShardInfo;
import java.util.List;
import tools.jackson.databind.node.ObjectNode;

/** Builds the rows of the list {@code expired-work}. */
public final class ExpiredWorkRows {
    public static final List<String> COLUMNS = List.of(
            "kind", "decision", "request_id", "effect_id", "principal", "service", "key", "name", "due_at", "shard");
    public static final String STOP_DECISION = "stop";

    private ExpiredWorkRows() {}

    /** Returns a row whose other members are null. */
    public static ObjectNode createRow(ShardInfo shard, boolean isEffect, String decision) {
        ObjectNode row = Json.createObject();
        COLUMNS.forEach(row::putNull);
        return row.put("kind", isEffect ? "effect" : "child")
                .put("decision", decision)
                .put("shard", shard.getName());
    }

    static ObjectNode convertChild(ReportRow.StoppedChild stopped) {
        ChildSummary child = stopped.child();
        return createRow(stopped.shard(), false, STOP_DECISION)
                .put("request_id", Ids.formatRequestId(child.id()))
                .put("principal", child.principal())
                .put("service", child.service())
                .put("key", child.key())
                .put("name", child.handler())
                .put("due_at", Ids.isDerived(child.id()) ? null : Json.formatTime(child.dueMillis()));
    }

    static ObjectNode convertEffect(ReportRow.StoppedEffect effect) {
        return createRow(effect.shard(), true, STOP_DECISION)
                .put("request_id", Ids.formatRequestId(effect.requestId()))
                .put("effect_id", Ids.formatEffectId(effect.effectId()))
                .put("service", effect.shard().service())
                .put("key", effect.key())
                .put("name", effect.type());
    }
}
