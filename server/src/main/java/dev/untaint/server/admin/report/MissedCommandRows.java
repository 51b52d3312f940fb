package dev.untaint.server.admin.report;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.report.block.ReportRow;
import dev.untaint.analysis.report.worklist.MissingBookings;
import dev.untaint.analysis.report.worklist.MissingConsequences;
import dev.untaint.analysis.report.worklist.Worklist;
import dev.untaint.control.group.LogGroup;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import dev.untaint.server.admin.cache.ConsequenceJoin;
import dev.untaint.server.admin.cache.WorklistBuilder;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.routing.AdminServices;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.ObjIntConsumer;
import tools.jackson.databind.node.ObjectNode;

/** A group's worklist rows for the commands that have not made their booking. */
record MissedCommandRows(AdminServices services, RecordSource records, ConsequenceWatcher watcher) {
    /** Visits the records of the repairs in a range of epochs, also those that have expired. */
    interface RecordSource {
        void forEachRecord(int firstEpoch, int lastEpoch, BiConsumer<ShardInfo, StreamRecord> action);
    }

    /** Passes on the descendants of reconcilers that have failed in {@code epoch}, or that its repair has undone. */
    void forEachFailedChild(int epoch, int lastEpoch, Consumer<ObjectNode> sink) {
        // A row is retained before its request expires, so this order omits none.
        History history = services.local().readGroup(LogGroup::getHistory);
        Topology topology = services.local().readGroup(LogGroup::getTopology);
        new MissingBookings(history, topology, listClosures(lastEpoch)).visitRows(0, history.getEndOffset(), row -> {
            if (row.failure().epoch() == epoch) {
                sink.accept(convertFailure(topology.getShard(row.shardId()), row.failure())
                        .set(WorklistBuilder.EVENTS_MEMBER, Json.MAPPER.valueToTree(row.events())));
            }
        });
        records.forEachRecord(epoch, epoch, (shard, record) -> {
            if (record instanceof StreamRecord.ReconcilerChildFailed failed) {
                sink.accept(convertFailure(shard, failed));
            }
        });
    }

    private static ObjectNode convertFailure(ShardInfo shard, StreamRecord.ReconcilerChildFailed failed) {
        String id = Ids.formatRequestId(failed.requestId());
        return createRow(id, shard.service(), failed.key(), failed.handler(), failed.input())
                .put("request_id", id)
                .put("status", ReportRow.Pairing.RECONCILIATION_FAILED)
                .put("error", failed.error());
    }

    private List<Closure> listClosures(int lastEpoch) {
        return services.openHistory().getClosures().stream()
                .filter(closure -> closure.epoch() <= lastEpoch)
                .toList();
    }

    /** Passes on the consequences that are missing after the repair of {@code epoch}. */
    void forEachConsequence(int epoch, int lastEpoch, Consumer<ObjectNode> sink) {
        var consequences = new MissingConsequences(
                services.local().readGroup(LogGroup::getHistory), services.getTopology(), listClosures(lastEpoch));
        LongConsumer watchRequest = requestId -> watcher.watchRequest(requestId, consequences.getEndOffset());
        int group = services.local().getGroup();
        consequences.visitAll(
                group, epoch, createConsequenceRecords(lastEpoch), watchRequest, (message, state, digest) -> {
                    boolean isRestored = state == MissingConsequences.State.RESTORED;
                    String status = state == MissingConsequences.State.UNCERTAIN
                            ? Worklist.UNCERTAIN_CONSEQUENCE_STATUS
                            : Worklist.MISSING_CONSEQUENCE_STATUS;
                    if (!isRestored) {
                        watcher.watchRow(message.deriveRowId(), consequences.getEndOffset());
                    }
                    ObjectNode row = createRow(
                                    Ids.formatEffectId(message.deriveRowId()),
                                    message.service(),
                                    message.key(),
                                    message.handler(),
                                    message.input())
                            .put("request_id", Json.formatRequestId(message.requestId()))
                            .put("status", status)
                            .put(ConsequenceJoin.CAUSE_MEMBER, Ids.formatEffectId(message.effectId()));
                    if (isRestored) {
                        row.put(ConsequenceJoin.RESTORED_MEMBER, true);
                    } else if (digest != 0) {
                        row.put(ConsequenceJoin.DELIVERY_DIGEST_MEMBER, Long.toHexString(digest));
                    }
                    sink.accept(row);
                });
    }

    private MissingConsequences.Records createConsequenceRecords(int lastEpoch) {
        return new MissingConsequences.Records() {
            @Override
            public void forEachRefusal(Consumer<MissingConsequences.Message> action) {
                records.forEachRecord(1, lastEpoch, (shard, record) -> {
                    if (record instanceof StreamRecord.ConsequenceRefused refused) {
                        action.accept(MissingConsequences.Message.convertRecord(shard.service(), refused));
                    }
                });
            }

            @Override
            public void forEachExpired(ObjIntConsumer<StreamRecord.ConsequenceExpired> action) {
                services.local()
                        .readGroup(LogGroup::getRetainedWorklists)
                        .forEachRecord(StreamRecord.ConsequenceExpired.class, action);
            }
        };
    }

    private static ObjectNode createRow(String id, String service, String key, String handler, byte[] input) {
        return Json.createObject()
                .put("effect_id", id)
                .put("service", service)
                .put("key", key)
                .put("type", handler)
                .set("payload", Json.parseDocument(input));
    }
}
