package dev.untaint.server.admin.format;

import dev.untaint.analysis.report.block.ReportGaps;
import dev.untaint.analysis.report.block.ReportRow;
import dev.untaint.analysis.report.lost.LostReplyList;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.ExternalRequest;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RecordedOutput;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.replay.CallChanges;
import dev.untaint.model.selector.FoundRequest;
import io.javalin.http.Context;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** The JSON of the rows of a repair's lists, and of what they may lack. */
public final class RowJson {
    /** Only the row of an effect that its request has not executed itself has this member. */
    public static final String WITHHELD_MEMBER = "withheld";

    /** Only the row of an effect that is attempted no more, without a recorded success, has this member. */
    public static final String OUTCOME_MEMBER = "outcome";

    public static final String INCOMPLETE_HEADER = "Untaint-Incomplete";
    public static final String INCOMPLETE_REASONS_HEADER = "Untaint-Incomplete-Reasons";

    /** Marks each row of an incomplete stream, because a saved file has no headers. */
    private static final String INCOMPLETE_COLUMN = "list_incomplete";

    private static final String UNKNOWN = Json.formatConstant(EffectStatus.UNKNOWN);

    private RowJson() {}

    public static byte[] encodeRow(ReportRow row) {
        return Json.MAPPER.writeValueAsBytes(convertRow(row));
    }

    /** Returns a sink that completes the rows of lost replies, and passes them to {@code lines}. */
    public static LostReplyList.Sink completeLostReplies(Consumer<byte[]> lines) {
        return (line, isKeyCorrected) -> lines.accept(Json.MAPPER.writeValueAsBytes(
                Json.MAPPER.readValue(line, ObjectNode.class).put("key_corrected", isKeyCorrected)));
    }

    /** Returns the JSON of a page or of a section of the summary, with its gaps. */
    public static ObjectNode addGaps(Object value, ReportGaps gaps) {
        ObjectNode json = Json.MAPPER.valueToTree(value);
        return json.put("incomplete", !gaps.isEmpty()).putPOJO("incomplete_reasons", gaps.listReasons());
    }

    public static void setGapHeaders(Context context, ReportGaps gaps) {
        context.header(INCOMPLETE_HEADER, Boolean.toString(!gaps.isEmpty()));
        if (!gaps.isEmpty()) {
            context.header(INCOMPLETE_REASONS_HEADER, String.join("; ", gaps.listReasons()));
        }
    }

    /** Marks {@code row} as one of an incomplete stream, and returns it. */
    public static ObjectNode markIncomplete(ObjectNode row) {
        return row.put(INCOMPLETE_COLUMN, true);
    }

    /** Returns the CSV columns of a stream that has {@code gaps}. */
    public static List<String> addGapColumn(List<String> columns, ReportGaps gaps) {
        return gaps.isEmpty()
                ? columns
                : Stream.concat(columns.stream(), Stream.of(INCOMPLETE_COLUMN)).toList();
    }

    private static ObjectNode convertRow(ReportRow row) {
        return switch (row) {
            case ReportRow.Member member ->
                (member.origin() == null
                                ? RequestRows.createUnknown(member.requestId())
                                : RequestRows.createRow(member.origin(), member.withInput()))
                        .put("marked", member.cause() == MemberBatch.MARKED)
                        .put(
                                "cause_request_id",
                                MemberBatch.isRequestId(member.cause())
                                        ? Ids.formatRequestId(member.cause())
                                        : findSenderId(member));
            case ReportRow.MemberId(long requestId, boolean marked) ->
                createRequestRow(requestId).put("marked", marked);
            case ReportRow.Change change ->
                createKeyRow(change.service(), change.key())
                        .put("field", change.field())
                        .set("before", Json.toNode(change.before()))
                        .set(
                                "after",
                                change.after() == null
                                        ? Json.createObject().put("unresolved", true)
                                        : Json.toNode(change.after()));
            case ReportRow.Effect(String service, FeedItem.MemberEffect effect, String status, boolean withheld) -> {
                ObjectNode json = Json.createObject()
                        .put("effect_id", Ids.formatEffectId(effect.effectId()))
                        .put("request_id", Ids.formatRequestId(effect.requestId()))
                        .put("service", service)
                        .put("type", effect.type())
                        .set("payload", Json.parseDocument(effect.payload()))
                        .put("status", status);
                if (!withheld && status.equals(UNKNOWN)) {
                    json.put(OUTCOME_MEMBER, UNKNOWN);
                }
                yield withheld ? json.put(WITHHELD_MEMBER, true) : json;
            }
            case ReportRow.Pairing pairing -> convertPairing(pairing);
            case ReportRow.Violation violation ->
                createKeyRow(violation.service(), violation.key()).put("rule", violation.rule());
            case ReportRow.Replayed replayed -> {
                CallChanges changes = replayed.changes();
                ObjectNode json = RequestRows.createRow(replayed.request(), false)
                        .put("restored", changes.restored())
                        .put("response_changed", replayed.responseChanged())
                        .put("newly_failed", replayed.isNewlyFailed());
                yield addOutput(addOutput(json, "before", changes.outputBefore()), "after", changes.outputAfter());
            }
            case ReportRow.Stopped stopped ->
                (stopped.origin() == null
                                ? RequestRows.createUnknown(stopped.requestId())
                                : RequestRows.createRow(stopped.origin(), false))
                        .put("reason", Json.formatConstant(stopped.reason()))
                        .put("pass", stopped.pass() == 0 ? null : (Integer) stopped.pass())
                        .putPOJO("unreproduced", stopped.unreproduced());
            case ReportRow.Moved(FoundRequest request, CallChanges.Move move) ->
                RequestRows.createRow(request, false)
                        .put("target_service", move.service())
                        .put("target_handler", move.handler())
                        .put("key_before", move.lostKey())
                        .put("key_after", move.gainedKey());
            case ReportRow.NewChild added ->
                addOutput(RequestRows.createRow(added.request(), true), "after", added.output())
                        .put("status", added.formatStatus())
                        .put("due_at", Json.formatTime(added.child().dueMillis()));
            case ReportRow.PinnedWrite pinned ->
                createRequestRow(pinned.request().id())
                        .put("principal", pinned.request().principal())
                        .put("marked", pinned.marked())
                        .setAll(createKeyRow(pinned.service(), pinned.key()))
                        .put("field", pinned.write().field())
                        .set("before", Json.toNode(pinned.write().before()))
                        .set("after", Json.toNode(pinned.write().after()));
            case ReportRow.ExposedQuery(long requestId, String principal) ->
                createRequestRow(requestId)
                        .put("principal", principal)
                        .put("time", Json.formatTime(Ids.getTimeMillis(requestId)));
            case ReportRow.LostReply(StreamRecord.ReplyLost lost) ->
                createRequestRow(lost.request().id())
                        .put("principal", lost.request().principal())
                        .put(
                                "time",
                                Json.formatTime(Ids.getTimeMillis(lost.request().id())))
                        .put("service", lost.service())
                        .put("key", lost.key())
                        .put("handler", lost.handler());
            case ReportRow.Orphan(FoundRequest request, boolean parentUndone) ->
                RequestRows.createRow(request, true).put("parent_undone", parentUndone);
            case ReportRow.MarkedChild(FoundRequest request) ->
                RequestRows.createRow(request, true)
                        .put(
                                "root_request_id",
                                Json.formatRequestId(request.ancestry().findRootId()));
            case ReportRow.ExternalCall call -> createExternalCallRow(call);
            case ReportRow.StoppedChild stopped -> ExpiredWorkRows.convertChild(stopped);
            case ReportRow.StoppedEffect stopped -> ExpiredWorkRows.convertEffect(stopped);
            case ReportRow.TimedOut(long requestId, String service) ->
                createRequestRow(requestId).put("service", service);
        };
    }

    public static ObjectNode convertPairing(ReportRow.Pairing row) {
        EffectPairing pairing = row.pairing();
        EffectPairing.Emit emit = pairing.emit();
        EffectPairing.Effect effect = Objects.requireNonNullElseGet(
                pairing.effect(), () -> Objects.requireNonNull(emit).toHeldEffect());
        ObjectNode json = convertRow(new ReportRow.Effect(
                        row.service(),
                        new FeedItem.MemberEffect(effect.id(), effect.requestId(), pairing.type(), effect.payload()),
                        row.status()))
                .put("key", pairing.key());
        if (effect.id() == Ids.NONE) {
            json.putNull("effect_id");
        }
        if (pairing.hasUnknownOutcome()) {
            json.put(OUTCOME_MEMBER, UNKNOWN);
        }
        if (emit != null && pairing.status() == EffectStatus.CHANGED) {
            json.set("new_payload", Json.parseDocument(emit.payload()));
        }
        EffectPairing.Reconciliation reconciliation = pairing.reconciliation();
        if (reconciliation != null) {
            json.put("reconciled", reconciliation.error().isEmpty());
            if (!reconciliation.error().isEmpty()) {
                json.put("error", reconciliation.error());
            }
        }
        return json;
    }

    private static @Nullable String findSenderId(ReportRow.Member member) {
        return member.cause() == MemberBatch.UNSENT && member.origin() != null
                ? Json.formatRequestId(member.origin().request().parentId())
                : null;
    }

    /** The output of a failure is its message. */
    private static ObjectNode addOutput(ObjectNode row, String suffix, @Nullable RecordedOutput output) {
        if (output == null) {
            return row.putNull("outcome_" + suffix).putNull("output_" + suffix);
        }
        return row.put("outcome_" + suffix, Json.formatConstant(output.outcome()))
                .set(
                        "output_" + suffix,
                        output.outcome() == Outcome.OK
                                ? Json.parseDocument(output.body())
                                : Json.toNode(new Value.Bytes(output.body())));
    }

    private static ObjectNode createExternalCallRow(ReportRow.ExternalCall call) {
        StreamRecord.Step step = call.step();
        ExternalRequest request = Objects.requireNonNull(step.details().externalRequest());
        RecordedOutput response = call.response();
        Outcome outcome = response == null ? Outcome.OUTCOME_UNKNOWN : response.outcome();
        return createRequestRow(step.request().id())
                .put("principal", step.request().principal())
                .put("time", Json.formatTime(step.timeMillis()))
                .put("service", call.service())
                .put("key", step.key())
                .put("handler", step.handler())
                .put("external_service", request.service())
                .set("request", Json.parseDocument(request.body()))
                .put("outcome", Json.formatConstant(outcome))
                .set(
                        "response",
                        response != null && outcome == Outcome.OK ? Json.parseDocument(response.body()) : null);
    }

    private static ObjectNode createRequestRow(long requestId) {
        return Json.createObject().put("request_id", Ids.formatRequestId(requestId));
    }

    private static ObjectNode createKeyRow(String service, @Nullable String key) {
        return Json.createObject().put("service", service).put("key", key);
    }
}
