package dev.untaint.server.admin;

import dev.untaint.core.cluster.LogNodeContext;
import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.cluster.Topology;
import dev.untaint.core.history.History;
import dev.untaint.core.history.Index;
import dev.untaint.core.history.Terms;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.repair.Closure;
import dev.untaint.core.repair.MemberBatch;
import java.util.List;
import java.util.function.BiConsumer;
import tools.jackson.core.JsonGenerator;

/** Writes one log group's lines of a repair's lists. It reads only immutable data, so any thread may use it. */
record RepairLists(
        LogNodeContext node, History history, Closure closure, List<Closure> earlierClosures, boolean committed) {

    /** Every group holds all members, so only the first lists them. */
    void writeRequests(JsonGenerator json) {
        if (node.getGroup() != 0) {
            return;
        }
        for (MemberBatch batch : closure.batches()) {
            for (int index = 0; index < batch.size(); index++) {
                json.writeStartObject();
                json.writeStringProperty("request_id", Ids.formatRequestId(batch.ids()[index]));
                json.writeBooleanProperty("marked", batch.causes()[index] == MemberBatch.MARKED);
                Json.endLine(json);
            }
        }
    }

    void writeChanges(JsonGenerator json) {
        forEachRecord(StreamRecord.Compensated.class, (shard, record) -> {
            for (StreamRecord.FieldChange change : record.changes()) {
                if (!change.before().equals(change.after())) {
                    json.writeStartObject();
                    json.writeStringProperty("service", shard.service());
                    json.writeStringProperty("key", record.key());
                    json.writeStringProperty("field", change.field());
                    Json.writeValue(json, "before", change.before());
                    Json.writeValue(json, "after", change.after());
                    Json.endLine(json);
                }
            }
        });
    }

    void writeEffects(JsonGenerator json) {
        forEachRecord(StreamRecord.EffectResolved.class, (shard, effect) -> {
            json.writeStartObject();
            json.writeStringProperty("effect_id", Ids.formatEffectId(effect.effectId()));
            json.writeStringProperty("request_id", Ids.formatRequestId(effect.requestId()));
            json.writeStringProperty("service", shard.service());
            json.writeStringProperty("type", effect.type());
            Json.writeDocument(json, "payload", effect.payload());
            json.writeStringProperty("status", Json.formatConstant(effect.status()));
            Json.endLine(json);
        });
    }

    void writeTimedOut(JsonGenerator json) {
        forEachRecord(StreamRecord.RepairFinished.class, (shard, record) -> {
            for (long requestId : record.timedOutRequestIds()) {
                json.writeStartObject();
                json.writeStringProperty("request_id", Ids.formatRequestId(requestId));
                json.writeStringProperty("service", shard.service());
                Json.endLine(json);
            }
        });
    }

    private <T extends StreamRecord.RepairRecord> void forEachRecord(Class<T> type, BiConsumer<ShardInfo, T> action) {
        Topology topology = node.topology().get();
        history.find(
                Index.REPAIR,
                Terms.ofRepair(closure.epoch()),
                closure.firstOffset(),
                history.getEndOffset(),
                stored -> {
                    if (committed
                            && type.isInstance(stored.record())
                            && type.cast(stored.record()).epoch() == closure.epoch()) {
                        action.accept(topology.getShard(stored.shardId()), type.cast(stored.record()));
                    }
                    return true;
                });
    }
}
