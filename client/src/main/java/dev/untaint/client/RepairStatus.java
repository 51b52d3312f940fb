package dev.untaint.client;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The status of a repair.
 *
 * <p>A count can be unknown if the metadata group does not answer, or has lost the repair's commit in an accepted loss.
 * Its accessor then returns 0, its member in {@code json} is null, and {@code warnings} gives the reason.
 *
 * @param json the whole status object, including members that have no accessor
 */
public record RepairStatus(JsonNode json) {
    public String getId() {
        return json.path("id").asString();
    }

    public String getState() {
        return json.path("state").asString();
    }

    public boolean isDone() {
        return getState().equals("done");
    }

    /** Returns whether the repair is done and has ended its sweep, so that {@code changed_fields} is exact. */
    public boolean isSwept() {
        return isDone() && !json.path("sweeping").asBoolean();
    }

    public boolean isCancelled() {
        return getState().equals("cancelled");
    }

    public boolean isPlanned() {
        return getState().equals("planned");
    }

    public List<String> getBlockedOn() {
        return json.path("blocked_on").valueStream().map(JsonNode::asString).toList();
    }

    /** Returns why the repair was refused or cancelled, or null. */
    public @Nullable String getReason() {
        return json.hasNonNull("reason") ? json.path("reason").asString() : null;
    }

    /** Returns the repair's epoch, or null until it commits. */
    public @Nullable Integer getEpoch() {
        return json.hasNonNull("epoch") ? json.path("epoch").asInt() : null;
    }

    /** Returns {@code marked_requests}, or 0 if it is unknown. */
    public long getMarkedRequests() {
        return json.path("marked_requests").asLong(0);
    }

    /** Returns the number of requests that the repair removes, including the marked ones, or 0 if it is unknown. */
    public long getTaintedRequests() {
        return json.path("tainted_requests").asLong(0);
    }

    /** Returns {@code changed_fields}, or 0 if it is unknown. */
    public long getChangedFields() {
        return json.path("changed_fields").asLong(0);
    }

    /** Returns {@code remove}, {@code replay}, {@code resubmit} or {@code revert}. */
    public String getMode() {
        return json.path("mode").asString("remove");
    }

    /** Returns whether the repair runs handlers again. */
    public boolean isReplay() {
        return !getMode().equals("remove");
    }

    /** Returns the number of honest requests that ran again, and are kept. */
    public long getRerunRequests() {
        return json.at("/replay/rerun_requests").asLong(0);
    }

    /** Returns the number of honest requests that a replay removes, because they could not run again. */
    public long getStoppedRequests() {
        return json.at("/replay/stopped_requests").asLong(0);
    }

    /** Returns the confirmations that {@code apply} needs, by the latest counts. */
    public List<ApplyOption> listRequiredConfirmations() {
        return json.path("required_confirmations")
                .valueStream()
                .map(confirmation ->
                        ApplyOption.valueOf(confirmation.path("name").asString().toUpperCase(Locale.ROOT)))
                .toList();
    }
}
