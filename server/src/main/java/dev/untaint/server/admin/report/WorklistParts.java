package dev.untaint.server.admin.report;

import dev.untaint.core.cluster.ClusterClock;
import dev.untaint.core.cluster.ShardInfo;
import dev.untaint.core.cluster.Topology;
import dev.untaint.core.group.LogGroup;
import dev.untaint.core.group.RetainedWorklists;
import dev.untaint.core.group.StepTimes;
import dev.untaint.core.history.History;
import dev.untaint.core.history.Index;
import dev.untaint.core.history.Terms;
import dev.untaint.core.record.EffectPairing;
import dev.untaint.core.record.EffectStatus;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.WithheldKind;
import dev.untaint.core.repair.EffectBatch;
import dev.untaint.core.repair.FeedItem;
import dev.untaint.core.report.block.ReportRow;
import dev.untaint.core.report.worklist.LaterStatuses;
import dev.untaint.core.selection.GroupHistory;
import dev.untaint.server.admin.cache.WorklistSection;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.RequestRows;
import dev.untaint.server.admin.format.RowJson;
import dev.untaint.server.admin.routing.AccessControl;
import dev.untaint.server.admin.routing.AdminServices;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** A group's parts of a worklist. They need no closure of the repair, and also have the records that have expired. */
final class WorklistParts {
    private interface RecordVisitor {
        /** {@code retained} is null for a record of the history. */
        void visitRecord(ShardInfo shard, StreamRecord record, long offset, RetainedWorklists.@Nullable Entry retained);
    }

    private final AdminServices services;

    WorklistParts(AdminServices services) {
        this.services = services;
    }

    void register(RoutesConfig routes) {
        registerWithheld(routes, WorklistSection.RESUBMISSION_PART, false, WithheldKind::needsSignOff);
        registerWithheld(routes, WorklistSection.REPEATED_PART, true, WithheldKind.UNCHANGED_EFFECT::equals);
        routes.get(getPath(WorklistSection.LATER_PART), services.routing().asGroupList(context -> {
            int epoch = getEpoch(context);
            int lastEpoch = services.local().readGroup(LogGroup::getEpoch);
            return json -> forEachRecord(
                    epoch,
                    lastEpoch,
                    (_, record, _, _) -> streamLaterRows(record, epoch).forEach(row -> Json.writeLine(json, row)));
        }));
        routes.get(getPath(WorklistSection.EXPIRED_PART), services.routing().asGroupList(context -> {
            int epoch = getEpoch(context);
            return json -> {
                forEachRecord(
                        epoch,
                        epoch,
                        (shard, record, _, _) -> forEachRow(shard, record, row -> Json.writeLine(json, row)));
                if (services.local().readGroup(group -> group.mayLackWorklistRecords(epoch))) {
                    Json.writeLine(json, Json.createObject().put(WorklistSection.INCOMPLETE_MEMBER, true));
                }
            };
        }));
    }

    private void registerWithheld(
            RoutesConfig routes, String name, boolean listsRepetitions, Predicate<WithheldKind> kindFilter) {
        routes.get(getPath(name), services.routing().asGroupList(context -> {
            int lastEpoch = listsRepetitions ? services.local().readGroup(LogGroup::getEpoch) : getEpoch(context);
            GroupHistory repairs = services.openHistory();
            StepTimes times = new StepTimes(services.local().readGroup(LogGroup::getHistory));
            return json -> forEachRecord(1, lastEpoch, (shard, record, offset, retained) -> {
                if (!(record instanceof StreamRecord.Withheld withheld)) {
                    return;
                }
                if (kindFilter.test(withheld.kind())) {
                    long timeMillis = retained != null
                            ? retained.timeMillis()
                            : listsRepetitions ? times.findTimeMillis(withheld, offset) : 0;
                    ObjectNode row = convertWithheld(shard, withheld)
                            .put("status", Json.formatConstant(withheld.kind()))
                            .put(WorklistSection.EPOCH_MEMBER, withheld.epoch())
                            .put(WorklistSection.TIME_MEMBER, timeMillis);
                    if (listsRepetitions && mayHaveAlias(withheld)) {
                        addEarlierRequests(row, withheld, retained == null ? times.getLastRerun() : null);
                    }
                    long repairId = retained != null && retained.undoingRepairId() != 0
                            ? retained.undoingRepairId()
                            : repairs.findUndoingRepairId(withheld.requestId());
                    Json.writeLine(json, RequestRows.addUndoingRepair(row, repairId));
                }
            });
        }));
    }

    /** An alias is an id that the repeating request has created. An earlier run's effect precedes that request. */
    private static boolean mayHaveAlias(StreamRecord.Withheld withheld) {
        return Ids.getTimeMillis(withheld.effectId()) + ClusterClock.MAX_SKEW_MILLIS
                >= Ids.getTimeMillis(withheld.requestId());
    }

    private static ObjectNode convertWithheld(ShardInfo shard, StreamRecord.Withheld record) {
        boolean effect = record.kind().isEffect();
        return Json.createObject()
                .put("original_request_id", Json.formatRequestId(record.originalId()))
                .put("request_id", Json.formatRequestId(record.requestId()))
                .put("service", shard.service())
                .put("key", record.key())
                .put("kind", Json.formatConstant(record.kind()))
                .put("field", effect ? null : record.name())
                .put("effect_id", effect ? Ids.formatEffectId(record.effectId()) : null)
                .put("type", effect ? record.name() : null)
                .set("payload", Json.parseDocument(record.payload()));
    }

    private static void addEarlierRequests(ObjectNode row, StreamRecord.Withheld withheld, @Nullable Rerun rerun) {
        ArrayNode ids = row.putArray(WorklistSection.EARLIER_REQUESTS_MEMBER).add(withheld.originalId());
        if (rerun != null) {
            rerun.earlierIds().forEach(ids::add);
            rerun.descendantIds().forEach(ids::add);
        }
    }

    /** A record is retained before it expires, so this order omits none. It may visit one twice. */
    private void forEachRecord(int firstEpoch, int lastEpoch, RecordVisitor visitor) {
        History history = services.local().readGroup(LogGroup::getHistory);
        Topology topology = services.local().readGroup(LogGroup::getTopology);
        for (int epoch = firstEpoch; epoch <= lastEpoch; epoch++) {
            history.find(Index.REPAIR, Terms.ofRepair(epoch), 0, history.getEndOffset(), stored -> {
                visitor.visitRecord(topology.getShard(stored.shardId()), stored.record(), stored.offset(), null);
                return true;
            });
        }
        for (RetainedWorklists.Entry entry :
                services.local().readGroup(LogGroup::getRetainedWorklists).entries()) {
            if (firstEpoch <= entry.epoch() && entry.epoch() <= lastEpoch) {
                visitor.visitRecord(topology.getShard(entry.shardId()), entry.decodeRecord(), entry.offset(), entry);
            }
        }
    }

    private static void forEachRow(ShardInfo shard, StreamRecord record, Consumer<ObjectNode> sink) {
        if (record instanceof StreamRecord.EffectsPaired paired) {
            paired.pairings().stream()
                    .filter(EffectPairing::isReported)
                    .forEach(pairing -> sink.accept(
                            RowJson.convertPairing(ReportRow.Pairing.createFinalRow(shard.service(), pairing))));
        } else {
            EffectBatch.forEachStatus(record, resolved -> sink.accept(convertResolved(shard, resolved)));
        }
    }

    private static Stream<ObjectNode> streamLaterRows(StreamRecord record, int epoch) {
        return switch (record) {
            case StreamRecord.EffectReleased released ->
                Stream.of(createLaterRow(released.epoch(), released.pairing(), LaterStatuses.RELEASED, false));
            case StreamRecord.EffectsPaired paired
            when paired.epoch() > epoch ->
                paired.pairings().stream()
                        .filter(EffectPairing::isReported)
                        .map(pairing -> createLaterRow(
                                paired.epoch(),
                                pairing,
                                Json.formatConstant(pairing.status()),
                                pairing.status() == EffectStatus.UNCHANGED
                                        || pairing.status() == EffectStatus.CHANGED));
            default -> Stream.empty();
        };
    }

    private static ObjectNode createLaterRow(int epoch, EffectPairing pairing, String status, boolean isPaired) {
        return Json.createObject()
                .put("effect_id", Ids.formatEffectId(pairing.getEffectId()))
                .put("status", status)
                .put(WorklistSection.EPOCH_MEMBER, epoch)
                .put(WorklistSection.PAIRED_MEMBER, isPaired)
                .put(WorklistSection.TIME_MEMBER, pairing.source().timeMillis());
    }

    private static ObjectNode convertResolved(ShardInfo shard, StreamRecord.EffectResolved resolved) {
        var effect = new FeedItem.MemberEffect(
                resolved.effectId(), resolved.requestId(), resolved.type(), resolved.payload());
        return Json.parseRow(RowJson.encodeRow(
                new ReportRow.Effect(shard.service(), effect, ReportRow.Effect.formatStatus(resolved.status()))));
    }

    private static String getPath(String name) {
        return AccessControl.INTERNAL_PATH + "repairs/{id}/" + name;
    }

    private static int getEpoch(Context context) {
        return context.queryParamAsClass("epoch", Integer.class).get();
    }
}
