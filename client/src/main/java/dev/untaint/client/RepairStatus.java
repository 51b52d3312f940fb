package dev.untaint.client;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The status of a repair.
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

    public long getMarkedRequests() {
        return json.path("marked_requests").asLong(0);
    }

    /** Returns the number of requests that the repair removes, including the marked ones. */
    public long getTaintedRequests() {
        return json.path("tainted_requests").asLong(0);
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

    public long getChangedFields() {
        return json.path("changed_fields").asLong(0);
    }
}
