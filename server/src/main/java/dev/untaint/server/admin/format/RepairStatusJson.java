package dev.untaint.server.admin.format;

import dev.untaint.core.coordinator.Coordinator;
import dev.untaint.core.coordinator.PolicyControl;
import dev.untaint.core.coordinator.Repair;
import dev.untaint.core.coordinator.RepairStatus;
import dev.untaint.core.record.TraceId;
import dev.untaint.core.repair.Inclusion;
import dev.untaint.core.repair.Pin;
import dev.untaint.core.repair.ReplayCounts;
import dev.untaint.core.repair.Selector;
import dev.untaint.core.selection.SelectorResolver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Converts the status of a repair to its JSON object. */
public final class RepairStatusJson {
    private static final long EXPIRY_WARNING_MILLIS = Duration.ofDays(1).toMillis();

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
                .put("effects", status.counts().effects())
                .put("created_at", Json.formatTime(repair.createdMillis()));
        boolean hasTarget = repair.kind().hasTarget();
        json.put("mode", Json.formatConstant(repair.kind()))
                .put(
                        "uses_replay_engine",
                        repair.kind().replays() || status.counts().replay() != null)
                .put("target_repair_id", hasTarget ? Long.toString(repair.targetRepairId()) : null)
                .set("selector", hasTarget ? null : describeSelector(repair.selector(), repair.criteria()))
                .put("marked_pinned_writes", status.counts().markedPinnedWrites())
                .putPOJO("pins", formatPins(repair.pins()))
                .putPOJO(
                        "replay",
                        repair.kind().replays()
                                ? Objects.requireNonNullElse(status.counts().replay(), ReplayCounts.ZERO)
                                : null);
        json.putNull("max_tainted_requests").putNull("planned_requests");
        Repair.Plan plan = repair.plan();
        if (plan != null) {
            json.put("plan_seconds", plan.durationMillis() / 1000.0)
                    .put("planned_requests", plan.counts().taintedRequests());
        }
        List<String> warnings = new ArrayList<>(activityWarnings);
        SelectorResolver.describeDefaultStart(repair.selector()).ifPresent(warnings::add);
        if (plan != null
                && !hasTarget
                && status.counts().markedRequests() == 0
                && status.phase() != RepairStatus.Phase.TRACING) {
            warnings.add("the selector matches no command");
        }
        switch (repair.state()) {
            case Repair.Unapplied(String reason) -> {
                long expiryMillis = repair.createdMillis() + RepairStatus.PLAN_LIFETIME_MILLIS;
                json.put("expires_at", Json.formatTime(expiryMillis)).put("reason", reason.isEmpty() ? null : reason);
                if (status.counts().markedPinnedWrites() > 0) {
                    warnings.add(describePinnedWrites(status));
                }
                if (expiryMillis - nowMillis < EXPIRY_WARNING_MILLIS) {
                    warnings.add("the plan is cancelled at " + Json.formatTime(expiryMillis) + " unless it is applied");
                }
            }
            case Repair.Done done ->
                json.put("longest_hold_millis", done.longestHoldMillis())
                        .put("done_at", Json.formatTime(done.doneMillis()));
            case Repair.Cancelled(String reason) -> json.put("reason", reason);
            case Repair.Queued(long _, long maxTainted, boolean _)
            when maxTainted != Long.MAX_VALUE -> json.put("max_tainted_requests", maxTainted);
            case Repair.Queued _, Repair.Committed _ -> {}
        }
        return json.putPOJO("warnings", warnings);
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

    public static String describePinnedWrites(RepairStatus status) {
        return "pinned fields keep " + status.counts().markedPinnedWrites()
                + " writes of marked requests; review the list pinned-writes,"
                + " and confirm with keep_pinned_writes (--keep-pinned-writes)";
    }

    public static List<String> formatPins(List<Pin> pins) {
        return pins.stream().map(pin -> pin.service() + "/" + pin.field()).toList();
    }

    public static ObjectNode describeSelector(Selector selector, String criteria) {
        long[] requestIds = selector.requestIds();
        List<TraceId> traceIds = selector.traceIds();
        Inclusion include = selector.include();
        return Json.createObject()
                .put("principal", selector.principal())
                .put("from", selector.fromMillis() == 0 ? null : Json.formatTime(selector.fromMillis()))
                .put("to", Json.formatTime(selector.toMillis()))
                .put("request_id_count", requestIds == null ? null : (Integer) requestIds.length)
                .put("trace_id_count", traceIds == null ? null : (Integer) traceIds.size())
                .put(
                        "included_id_count",
                        include == null
                                ? null
                                : (Integer) (include.requestIds().length
                                        + include.traceIds().size()))
                .put("criteria", criteria.isEmpty() ? null : criteria);
    }
}
