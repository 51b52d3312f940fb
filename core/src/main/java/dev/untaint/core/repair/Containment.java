package dev.untaint.core.repair;

/**
 * A principal whose commands are refused, and whose taint closure has its effects held.
 *
 * @param fromMillis earlier requests of the principal taint nothing
 * @param problem why the closure cannot be traced; else empty
 */
public record Containment(long id, String principal, long fromMillis, long createdMillis, String problem) {
    /** Returns the repair id of the run that traces the closure. No repair has a negative id. */
    public long getRunRepairId() {
        return -id;
    }

    public boolean isTraced() {
        return problem.isEmpty();
    }
}
