package dev.untaint.server.admin.report;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.analysis.history.Index;
import dev.untaint.analysis.report.block.ReportRow;
import dev.untaint.analysis.report.worklist.RowEvent;
import dev.untaint.analysis.report.worklist.Worklist;
import dev.untaint.analysis.selection.GroupHistory;
import dev.untaint.config.RestoreSource;
import dev.untaint.control.group.LogGroup;
import dev.untaint.control.group.RetainedWorklists;
import dev.untaint.control.group.RetainedWorklists.Verdict;
import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.KeyedRun;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Terms;
import dev.untaint.model.record.WithheldKind;
import dev.untaint.model.repair.EffectBatch;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.repair.Fork;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import dev.untaint.server.admin.cache.WorklistBuilder;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.RowJson;
import dev.untaint.server.admin.routing.AccessControl;
import dev.untaint.server.admin.routing.AdminServices;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tools.jackson.databind.node.ObjectNode;

/** A group's parts of a worklist. They need no closure of the repair, and also have the records that have expired. */
final class WorklistParts {
    /** Returns a text that changes with the group's parts of the worklists up to {@code last_epoch}. */
    static final String VERSION_PATH = AccessControl.INTERNAL_PATH + "worklist-version";

    private interface RecordVisitor {
        /** {@code verdicts} are those of the expired closures on the request of a withheld effect. */
        void visitRecord(ShardInfo shard, StreamRecord record, List<Verdict> verdicts);
    }

    private final AdminServices services;
    private final HeldChildRows heldChildren;
    private final MissedCommandRows missedCommands;
    private final ConsequenceWatcher consequenceWatcher = new ConsequenceWatcher();

    WorklistParts(AdminServices services) {
        this.services = services;
        heldChildren = new HeldChildRows(services);
        missedCommands = new MissedCommandRows(
                services,
                (firstEpoch, lastEpoch, action) ->
                        forEachRecord(firstEpoch, lastEpoch, (shard, record, _) -> action.accept(shard, record)),
                consequenceWatcher);
    }

    void register(RoutesConfig routes) {
        routes.get(
                VERSION_PATH,
                services.routing().onGroup(context -> Json.respond(context, computeVersion(getLastEpoch(context)))));
        routes.get(getPath(WorklistBuilder.CHANGES_PART), services.routing().asGroupList(context -> {
            int epoch = getEpoch(context);
            int lastEpoch = getLastEpoch(context);
            GroupHistory repairs = services.openHistory();
            Predicate<StreamRecord.HeldChildResolved> mayHaveRun = createOriginalRunCheck();
            return json -> {
                forEachRecord(1, lastEpoch, (shard, record, expiredVerdicts) -> {
                    if (record instanceof StreamRecord.Withheld withheld
                            && withheld.kind().isEffect()) {
                        List<Verdict> verdicts = new ArrayList<>(expiredVerdicts);
                        verdicts.addAll(Verdict.listAll(repairs.getClosures(), withheld.requestId()));
                        Json.writeLine(
                                json,
                                convertWithheld(shard, withheld).putPOJO(WorklistBuilder.VERDICTS_MEMBER, verdicts));
                    }
                    streamEvents(record, epoch, mayHaveRun).forEach(row -> Json.writeLine(json, row));
                });

                long lossMillis = services.local().readGroup(LogGroup::getLossMillis);
                Json.writeLine(json, Json.createObject().put(WorklistBuilder.LOSS_MEMBER, lossMillis));
            };
        }));
        routes.get(getPath(WorklistBuilder.HELD_PART), services.routing().asGroupList(context -> {
            int epoch = getEpoch(context);
            return json -> {
                // A child gets its record when it leaves the shard's table, so this order omits none.
                heldChildren.forEachRow(epoch, row -> Json.writeLine(json, row));
                forEachRecord(
                        epoch,
                        epoch,
                        (shard, record, _) -> streamHeldRows(shard, record).forEach(row -> Json.writeLine(json, row)));
            };
        }));
        routes.get(
                getPath(WorklistBuilder.FAILED_CHILDREN_PART),
                services.routing().asGroupList(context -> {
                    int epoch = getEpoch(context);
                    int lastEpoch = getLastEpoch(context);
                    return json ->
                            missedCommands.forEachFailedChild(epoch, lastEpoch, row -> Json.writeLine(json, row));
                }));
        routes.get(
                getPath(WorklistBuilder.CONSEQUENCES_PART), services.routing().asGroupList(context -> {
                    int epoch = getEpoch(context);
                    int lastEpoch = getLastEpoch(context);
                    return json ->
                            missedCommands.forEachConsequence(epoch, lastEpoch, row -> Json.writeLine(json, row));
                }));
        routes.get(getPath(WorklistBuilder.EXPIRED_PART), services.routing().asGroupList(context -> {
            int epoch = getEpoch(context);
            return json -> {
                forEachRecord(
                        epoch,
                        epoch,
                        (shard, record, _) -> forEachRow(shard, record, row -> Json.writeLine(json, row)));
                if (services.local().readGroup(group -> group.mayLackWorklistRecords(epoch))) {
                    Json.writeLine(json, Json.createObject().put(WorklistBuilder.INCOMPLETE_MEMBER, true));
                }
            };
        }));
    }

    /** A shard can add a record to any earlier epoch. After an accepted loss, offsets are used again. */
    private String computeVersion(int lastEpoch) {
        History history = services.local().readGroup(LogGroup::getHistory);
        HistoryReader reader = history.createReader();
        long lastOffset = HistoryReader.NONE;
        for (int epoch = lastEpoch; epoch >= 1; epoch--) {
            lastOffset = findLastOffset(reader, Terms.ofRepair(epoch), lastOffset, history.getEndOffset());
        }
        List<Object> parts = new ArrayList<>(heldChildren.listCounts());
        parts.add(lastOffset);
        // The watcher knows only the rows that this node has listed.
        parts.add(services.local().readGroup(LogGroup::getLeaderTerm));
        parts.add(consequenceWatcher.updateVersion(history, services.getTopology()));
        parts.add(services.local().readGroup(LogGroup::getLossMillis));
        parts.add(services.local().readGroup(LogGroup::getForks));
        return parts.toString();
    }

    /** Matches the held children that were dropped after a restore, and that the original may have released and run. */
    private Predicate<StreamRecord.HeldChildResolved> createOriginalRunCheck() {
        List<RestoreSource> sources = services.cluster().get().restoredFrom();
        Predicate<StreamRecord.HeldChildResolved> check = _ -> false;
        for (Fork fork : services.local().readGroup(LogGroup::getForks)) {
            int backupEpoch = sources.stream()
                    .filter(source -> source.idLimitMillis() <= fork.restoreMillis())
                    .mapToInt(RestoreSource::epoch)
                    .max()
                    .orElse(0);
            check = check.or(dropped -> dropped.shardEpoch() > backupEpoch
                    && fork.precedesRelease(dropped.child().dueMillis()));
        }
        return check;
    }

    /** Bisects the offsets after {@code knownOffset}, which it returns if {@code term} has none. */
    private static long findLastOffset(HistoryReader reader, long term, long knownOffset, long endOffset) {
        long lastOffset = knownOffset;
        long toOffset = endOffset;
        LongArrayList offsets = new LongArrayList();
        for (long fromOffset = lastOffset + 1; fromOffset < toOffset; fromOffset = (lastOffset + 1 + toOffset) >>> 1) {
            offsets.clear();
            reader.findOffsets(Index.REPAIR, term, false, fromOffset, toOffset, 1, offsets);
            lastOffset = offsets.isEmpty() ? lastOffset : offsets.getLong(0);
            toOffset = offsets.isEmpty() ? fromOffset : toOffset;
        }
        return lastOffset;
    }

    private static ObjectNode convertWithheld(ShardInfo shard, StreamRecord.Withheld record) {
        // An alias is an id that the repeating request has created. An earlier run's effect precedes that request.
        boolean mayHaveAlias = record.kind() == WithheldKind.UNCHANGED_EFFECT
                && Ids.getTimeMillis(record.effectId()) + Timestamps.MAX_SKEW_MILLIS
                        >= Ids.getTimeMillis(record.requestId());
        return Json.createObject()
                .put(WorklistBuilder.EPOCH_MEMBER, record.epoch())
                .put(WorklistBuilder.ALIAS_MEMBER, mayHaveAlias)
                .put("effect_id", Ids.formatEffectId(record.effectId()))
                .put("original_request_id", Json.formatRequestId(record.originalId()))
                .put("request_id", Json.formatRequestId(record.requestId()))
                .put("service", shard.service())
                .put("key", record.key())
                .put("type", record.name())
                .put("status", Json.formatConstant(record.kind()))
                .set("payload", Json.parseDocument(record.payload()));
    }

    /** A record is retained before it expires, so this order omits none. It may visit one twice. */
    private void forEachRecord(int firstEpoch, int lastEpoch, RecordVisitor visitor) {
        History history = services.local().readGroup(LogGroup::getHistory);
        Topology topology = services.local().readGroup(LogGroup::getTopology);
        for (int epoch = firstEpoch; epoch <= lastEpoch; epoch++) {
            history.find(Index.REPAIR, Terms.ofRepair(epoch), 0, history.getEndOffset(), stored -> {
                visitor.visitRecord(topology.getShard(stored.shardId()), stored.record(), List.of());
                return true;
            });
        }
        for (RetainedWorklists.Entry entry :
                services.local().readGroup(LogGroup::getRetainedWorklists).entries()) {
            if (firstEpoch <= entry.epoch() && entry.epoch() <= lastEpoch) {
                visitor.visitRecord(topology.getShard(entry.shardId()), entry.decodeRecord(), entry.listVerdicts());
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

    /** Returns the rows of held work that are neither in a repair's report nor in a shard's table. */
    private static Stream<ObjectNode> streamHeldRows(ShardInfo shard, StreamRecord record) {
        return switch (record) {
            case StreamRecord.HeldChildResolved resolved ->
                Stream.of(HeldChildRows.convertChild(shard, resolved.child()));
            case StreamRecord.EffectsPaired paired ->
                paired.pairings().stream()
                        .filter(pairing -> isUndoneListing(pairing)
                                || (pairing.source().isLate() && pairing.status() == EffectStatus.HELD))
                        .map(pairing -> convertHeldEmit(
                                shard,
                                pairing,
                                isUndoneListing(pairing) ? Worklist.UNDONE_STATUS : Worklist.HELD_STATUS));
            case StreamRecord.EmitHeld(EffectPairing pairing) ->
                Stream.of(convertHeldEmit(shard, pairing, Json.formatConstant(WithheldKind.CHANGED_EFFECT)));
            default -> Stream.empty();
        };
    }

    private static ObjectNode convertHeldEmit(ShardInfo shard, EffectPairing pairing, String status) {
        KeyedRun run = Objects.requireNonNull(pairing.emit()).keyedRun();
        ObjectNode row = RowJson.convertPairing(new ReportRow.Pairing(shard.service(), pairing, status));
        return run == null ? row : row.put("original_request_id", Json.formatRequestId(run.firstRequestId()));
    }

    /** Returns whether a repair has cancelled a new run's listed emit, which a person may have executed. */
    private static boolean isUndoneListing(EffectPairing pairing) {
        return pairing.isReported()
                && pairing.status() == EffectStatus.CANCELLED
                && pairing.emit() != null
                && pairing.emit().isListedByNewRun();
    }

    /** Returns the events and outcomes of {@code record} that follow the repair of {@code epoch}. */
    private static Stream<ObjectNode> streamEvents(
            StreamRecord record, int epoch, Predicate<StreamRecord.HeldChildResolved> mayHaveRun) {
        return switch (record) {
            case StreamRecord.EffectReleased released
            when released.pairing().source().epoch() >= epoch ->
                Stream.of(convertEvent(released.pairing(), RowEvent.Kind.RESOLVED, WorklistBuilder.RELEASED_STATUS));
            case StreamRecord.EmitReleased released ->
                Stream.of(convertEvent(
                                released.effectId(),
                                new RowEvent(
                                        released.epoch(),
                                        true,
                                        RowEvent.Kind.RESOLVED,
                                        WorklistBuilder.RELEASED_STATUS))
                        .put(WorklistBuilder.WITHHELD_MEMBER, true));
            case StreamRecord.EffectsPaired paired
            when paired.epoch() >= epoch ->
                paired.pairings().stream().mapMulti((pairing, sink) -> forEachChange(pairing, epoch, sink));
            case StreamRecord.EffectOutcomeRecorded outcome
            when outcome.epoch() >= epoch ->
                Stream.of(createChange(outcome.effectId())
                        .put(WorklistBuilder.EPOCH_MEMBER, outcome.epoch())
                        .put(WorklistBuilder.EXECUTED_MEMBER, outcome.isExecuted()));
            case StreamRecord.HeldChildResolved resolved
            when resolved.epoch() == epoch ->
                Stream.of(convertEvent(
                        resolved.child().getId(),
                        new RowEvent(
                                resolved.shardEpoch(),
                                resolved.isReleased(),
                                RowEvent.Kind.RESOLVED,
                                resolved.isReleased()
                                        ? WorklistBuilder.RELEASED_STATUS
                                        : Json.formatConstant(
                                                mayHaveRun.test(resolved)
                                                        ? EffectStatus.UNKNOWN
                                                        : EffectStatus.CANCELLED))));
            // The request of an expired_request_effect is undone after all.
            case StreamRecord.EffectResolved resolved
            when resolved.epoch() > epoch && resolved.status() == EffectStatus.UNKNOWN ->
                Stream.of(convertEvent(
                        resolved.effectId(),
                        new RowEvent(
                                resolved.epoch(),
                                false,
                                RowEvent.Kind.LISTED,
                                Json.formatConstant(resolved.status()))));
            default -> Stream.empty();
        };
    }

    private static void forEachChange(EffectPairing pairing, int epoch, Consumer<ObjectNode> sink) {
        EffectPairing.Source source = pairing.source();
        EffectPairing.Emit emit = pairing.emit();
        if (pairing.hasUnknownOutcome()) {
            sink.accept(createChange(pairing.getEffectId()).put(WorklistBuilder.KEY_MEMBER, pairing.key()));
        }
        if (pairing.isReplacedByRelease()) {
            sink.accept(convertEvent(pairing, RowEvent.Kind.RESOLVED, WorklistBuilder.RELEASED_STATUS));
        } else if (source.epoch() > epoch && isUndoneListing(pairing)) {
            sink.accept(convertEvent(pairing, RowEvent.Kind.LISTED, Worklist.UNDONE_STATUS));
        } else if (source.isLate()
                // The other late pairings belong to an outcome.
                ? pairing.effect() != null && emit != null
                : source.epoch() > epoch && pairing.isReported()) {
            var event = new RowEvent(
                    source.epoch(),
                    source.isLate(),
                    getEventKind(pairing.status()),
                    Json.formatConstant(pairing.status()));
            sink.accept(convertEvent(pairing.getEffectId(), event));
            if (pairing.effect() != null && emit != null && emit.heldId() != Ids.NONE) {
                sink.accept(convertEvent(emit.heldId(), event));
            }
        }
    }

    private static ObjectNode createChange(long effectId) {
        return Json.createObject().put("effect_id", Ids.formatEffectId(effectId));
    }

    private static RowEvent.Kind getEventKind(EffectStatus status) {
        return switch (status) {
            case UNCHANGED, CHANGED -> RowEvent.Kind.PAIRED;
            case CANCELLED, COMPENSATED -> RowEvent.Kind.RESOLVED;
            case IRREVERSIBLE, UNKNOWN, COMPENSATION_FAILED, HELD -> RowEvent.Kind.LISTED;
        };
    }

    private static ObjectNode convertEvent(EffectPairing pairing, RowEvent.Kind kind, String status) {
        return convertEvent(
                pairing.getEffectId(),
                new RowEvent(pairing.source().epoch(), pairing.source().isLate(), kind, status));
    }

    private static ObjectNode convertEvent(long effectId, RowEvent event) {
        return createChange(effectId).set(WorklistBuilder.EVENT_MEMBER, Json.MAPPER.valueToTree(event));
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

    private static int getLastEpoch(Context context) {
        return context.queryParamAsClass("last_epoch", Integer.class).get();
    }
}
