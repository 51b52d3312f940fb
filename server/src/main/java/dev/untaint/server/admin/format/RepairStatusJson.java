package dev.untaint.server.admin.format;

import dev.untaint.analysis.selection.SelectorResolver;
import dev.untaint.control.coordinator.Coordinator;
import dev.untaint.control.coordinator.PolicyControl;
import dev.untaint.control.coordinator.Repair;
import dev.untaint.control.coordinator.RepairStatus;
import dev.untaint.model.repair.Confirmation;
import dev.untaint.model.repair.Finding;
import dev.untaint.model.repair.Pin;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.repair.ReplayCounts;
import dev.untaint.model.repair.ReplayProgress;
import dev.untaint.model.repair.TraceCounts;
import dev.untaint.model.selector.IdCounts;
import dev.untaint.model.selector.Selector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Converts the status of a repair to its JSON object. */
public final class RepairStatusJson {
    private static final long EXPIRY_WARNING_MILLIS = Duration.ofDays(1).toMillis();

    private static final List<String> COUNT_NAMES =
            List.of("marked_requests", "tainted_requests", "changed_fields", "swept_fields");

    private RepairStatusJson() {}

    public static ObjectNode create(RepairStatus status, long nowMillis, List<String> activityWarnings) {
        Repair repair = status.repair();
        Repair.Committed commit = repair.findCommit();
        ObjectNode json = createHeader(repair.id(), status.phase(), status.blockedOn())
                .put("epoch", commit == null ? null : (Integer) commit.epoch())
                .put("marked_requests", status.counts().markedRequests())
                .put("tainted_requests", status.counts().taintedRequests())
                .put("changed_fields", status.changedFields())
                .put("swept_fields", status.sweptFields())
                .put("created_at", Json.formatTime(repair.createdMillis()));
        boolean hasTarget = repair.kind().hasTarget();
        json.put("mode", Json.formatConstant(repair.kind()))
                .put("target_repair_id", hasTarget ? Long.toString(repair.targetRepairId()) : null)
                .set(
                        "selector",
                        hasTarget ? null : describeSelector(repair.selector(), repair.getIdCounts(), repair.criteria()))
                .putPOJO("pins", formatPins(repair.pins()));
        putFindings(json, repair.kind(), status.counts());
        ReplayProgress progress = status.replayProgress();
        json.put("replayed_until", progress == null ? null : Json.formatTime(progress.reachedMillis()))
                .putPOJO("awaited_chain", progress == null ? null : progress.awaitedChain());
        json.put("starts_at_retention", repair.selector().hasDefaultStart());
        json.putNull("max_tainted_requests")
                .putNull("planned_requests")
                .putNull("max_rerun_requests")
                .putNull("planned_reruns");
        Repair.Plan plan = repair.plan();
        if (plan != null) {
            json.put("plan_seconds", plan.durationMillis() / 1000.0)
                    .put("planned_requests", plan.counts().taintedRequests())
                    .put("planned_reruns", plan.counts().getRerunRequests());
        }
        List<String> warnings = new ArrayList<>(activityWarnings);
        warnings.addAll(ReplayLagWarnings.listWarnings(status.replayLag()));
        SelectorResolver.describeDefaultStart(repair.selector()).ifPresent(warnings::add);
        SelectorResolver.describeHandlerExclusion(repair.selector()).ifPresent(warnings::add);
        if (status.counts().countFindings(Finding.Kind.LOST_REPLAYS) > 0) {
            warnings.add(
                    "a log group has lost this repair's reruns in an accepted loss, so its keys may have wrong values,"
                            + " and all effects wait,"
                            + " until the repair with the mode reapply is done. If that one is a plan, apply it. If"
                            + " it is cancelled, resubmit this repair");
        }
        if (commit != null && commit.isAdopted()) {
            COUNT_NAMES.stream()
                    .filter(name -> json.required(name).longValue() == 0)
                    .forEach(json::putNull);
            warnings.add("the repair was taken over from a log group after an accepted loss, so some counts are"
                    + " unknown; its summary and lists count what the history still has");
        } else if (plan != null
                && !hasTarget
                && status.counts().markedRequests() == 0
                && status.phase() != RepairStatus.Phase.TRACING) {
            warnings.add("the selector matches no command, or only commands that are already undone");
        }
        switch (repair.state()) {
            case Repair.Unapplied(String reason) -> {
                long expiryMillis = repair.createdMillis() + RepairStatus.PLAN_LIFETIME_MILLIS;
                json.put("expires_at", Json.formatTime(expiryMillis)).put("reason", reason.isEmpty() ? null : reason);
                Confirmation.listRequired(status.counts())
                        .forEach(required -> warnings.add(describeConfirmation(required, status.counts())));
                if (expiryMillis - nowMillis < EXPIRY_WARNING_MILLIS) {
                    warnings.add("the plan is cancelled at " + Json.formatTime(expiryMillis) + " unless it is applied");
                }
            }
            case Repair.Cancelled(String reason) -> json.put("reason", reason);
            case Repair.Queued queued ->
                json.put("max_tainted_requests", convertBound(queued.maxTaintedRequests()))
                        .put("max_rerun_requests", convertBound(queued.maxRerunRequests()));
            case Repair.Committed _, Repair.Done _ -> {}
        }
        Repair.Settlement settlement = repair.findSettlement();
        if (settlement != null) {
            json.put("longest_hold_millis", settlement.longestHoldMillis())
                    .put("done_at", Json.formatTime(settlement.doneMillis()));
        }
        if (repair.isSweeping()) {
            json.put("sweeping", true);
        }
        return json.putPOJO("warnings", warnings);
    }

    private static @Nullable Long convertBound(long bound) {
        return bound == Long.MAX_VALUE ? null : bound;
    }

    private static void putFindings(ObjectNode json, RepairKind kind, TraceCounts counts) {
        json.put("uses_replay_engine", kind.replays() || counts.replay() != null)
                .putPOJO(
                        "replay",
                        kind.replays() ? Objects.requireNonNullElse(counts.replay(), ReplayCounts.ZERO) : null)
                .put("marked_pinned_writes", counts.countFindings(Finding.Kind.MARKED_PINNED_WRITES))
                .put("moved_requests", counts.countFindings(Finding.Kind.MOVED_REQUESTS));
        ArrayNode findings = json.putArray("findings");
        for (Finding finding : counts.findings()) {
            findings.addObject()
                    .put("kind", Json.formatConstant(finding.kind()))
                    .put("subject", finding.subject().isEmpty() ? null : finding.subject())
                    .put("count", finding.count());
        }
        putConfirmations(json, counts);
    }

    public static void putConfirmations(ObjectNode json, TraceCounts counts) {
        ArrayNode confirmations = json.putArray("required_confirmations");
        for (Confirmation confirmation : Confirmation.listRequired(counts)) {
            confirmations
                    .addObject()
                    .put("name", confirmation.getApiName())
                    .put("count", confirmation.countCases(counts))
                    .put("description", confirmation.describeCases(counts));
        }
    }

    public static String describeConfirmation(Confirmation confirmation, TraceCounts counts) {
        String name = confirmation.getApiName();
        return confirmation.describeCases(counts) + ", which requires " + name + " (--" + name.replace('_', '-') + ")";
    }

    public static List<String> formatPins(List<Pin> pins) {
        return pins.stream().map(pin -> pin.service() + "/" + pin.field()).toList();
    }

    /** Returns the warnings about {@code repair} that follow from the groups' reports. */
    public static List<String> listActivityWarnings(@Nullable PolicyControl policy, Repair repair) {
        if (policy == null) {
            return List.of();
        }
        List<String> warnings = new ArrayList<>(listPrincipalWarnings(policy, repair));
        if (repair.state() instanceof Repair.Unapplied || repair.state() instanceof Repair.Queued) {
            warnings.addAll(policy.listPinWarnings());
        }
        return warnings;
    }

    private static List<String> listPrincipalWarnings(PolicyControl policy, Repair repair) {
        String principal = repair.selector().principal();
        if (principal == null || !policy.hasLaterCommands(repair.id())) {
            return List.of();
        }
        String commands =
                "commands after " + Json.formatTime(repair.selector().toMillis()) + ", which this repair does not mark";
        return List.of(
                policy.isContained(principal)
                        ? "the principal is contained now, but it sent " + commands
                        : "the principal is still active and not contained: it has sent " + commands);
    }

    /** Returns all that is known of a repair when no replica of the metadata group can say more. */
    public static ObjectNode createWithoutQuorum(long repairId) {
        return createHeader(repairId, RepairStatus.Phase.BLOCKED, List.of(Coordinator.METADATA_GROUP_NAME))
                .putNull("epoch")
                .putNull("marked_requests")
                .putNull("tainted_requests")
                .putNull("changed_fields")
                .putPOJO(
                        "warnings",
                        List.of("the metadata group did not answer, so the epoch and the counts are unknown"));
    }

    private static ObjectNode createHeader(long repairId, RepairStatus.Phase phase, List<String> blockedOn) {
        return Json.MAPPER
                .createObjectNode()
                .put("id", Long.toString(repairId))
                .put("state", Json.formatConstant(phase))
                .putPOJO("blocked_on", blockedOn);
    }

    public static ObjectNode describeSelector(Selector selector, IdCounts counts, String criteria) {
        return Json.createObject()
                .put("principal", selector.principal())
                .put("from", selector.fromMillis() == 0 ? null : Json.formatTime(selector.fromMillis()))
                .put("to", Json.formatTime(selector.toMillis()))
                .put("request_id_count", selector.requestIds() == null ? null : (Integer) counts.requestIds())
                .put("trace_id_count", selector.traceIds() == null ? null : (Integer) counts.traceIds())
                .put("included_id_count", selector.include() == null ? null : (Integer) counts.includedIds())
                .put("criteria", criteria.isEmpty() ? null : criteria);
    }
}
