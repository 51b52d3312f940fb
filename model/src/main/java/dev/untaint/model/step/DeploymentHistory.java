package dev.untaint.model.step;

import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RecordedOutput;
import dev.untaint.model.topology.LayoutChange.SetRetired;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;

/**
 * The versions that one shard has run, and the retirements of all services, by time. Immutable.
 *
 * <p>A call without a record has only its caller's timestamp, which another clock has created. So it counts as having
 * the version of {@link #UNRECORDED_LAG_MILLIS} earlier, and a shard records each call for which that could be wrong.
 */
public final class DeploymentHistory {
    public static final DeploymentHistory EMPTY = new DeploymentHistory(Collections.emptyNavigableMap(), 0, List.of());

    /** The name of a version that the history lacks. */
    public static final String UNKNOWN_VERSION = "";

    /** Covers the skew of two clocks, and the lead of a clock after a crash. */
    public static final long UNRECORDED_LAG_MILLIS = 2 * Timestamps.MAX_SKEW_MILLIS;

    private static final String REFUSAL_SUFFIX = " is retired";

    /** The state of a service at a timestamp. */
    public enum ServiceState {
        ACTIVE,
        RETIRED,
        /** An earlier release has retired the service, and has not recorded when. */
        UNKNOWN
    }

    /** A range of timestamps, without its end. */
    public record Period(long startTimestamp, long endTimestamp) {
        public boolean contains(long timestamp) {
            return timestamp >= startTimestamp && timestamp < endTimestamp;
        }
    }

    private final NavigableMap<Long, String> versions;
    private final long completeFromTimestamp;
    private final List<SetRetired> retirements;
    private final NavigableSet<Long> changeTimestamps;

    /**
     * @param versions by the timestamp of their deployment
     * @param completeFromTimestamp before it, a deployment was recorded only with a step, and a retirement had no time
     * @param retirements in the order of the layout
     */
    public DeploymentHistory(
            NavigableMap<Long, String> versions, long completeFromTimestamp, List<SetRetired> retirements) {
        this.versions = versions;
        this.completeFromTimestamp = completeFromTimestamp;
        this.retirements = retirements;
        changeTimestamps = new TreeSet<>(versions.keySet());
        retirements.forEach(change -> changeTimestamps.add(Timestamps.createFirst(change.timeMillis())));
    }

    /** Returns whether only a record can show the version of a call whose request is from {@code requestMillis}. */
    public static boolean needsRecord(long requestMillis, long deploymentTimestamp) {
        return deploymentTimestamp != Timestamps.NONE
                && requestMillis
                        <= Timestamps.getTimeMillis(deploymentTimestamp)
                                + UNRECORDED_LAG_MILLIS
                                + Timestamps.MAX_SKEW_MILLIS;
    }

    /** Returns whether a retirement applies to a call. A service finishes the requests that it has let start. */
    public static boolean isRefusableCall(String callerService, String calleeService) {
        return !callerService.equals(calleeService);
    }

    /** Returns the failure of a call or a send to the retired {@code service}. */
    public static StepException createRefusal(String service) {
        return new StepException(Outcome.INVALID_REQUEST, describeRetirement(service));
    }

    public static String describeRetirement(String service) {
        return "service " + service + REFUSAL_SUFFIX;
    }

    /** Returns whether {@code reply} has the failure of {@link #createRefusal}, for any service. */
    public static boolean isRefusal(RecordedOutput reply) {
        return reply.outcome() == Outcome.INVALID_REQUEST
                && new String(reply.body(), StandardCharsets.UTF_8).endsWith(REFUSAL_SUFFIX);
    }

    public String getVersionAt(long timestamp) {
        Map.Entry<Long, String> deployment = versions.floorEntry(timestamp);
        return deployment == null ? UNKNOWN_VERSION : deployment.getValue();
    }

    /** Returns whether another version may have run at {@code timestamp}, if the shard has no record of that time. */
    public boolean mayLackDeployment(long timestamp) {
        Map.Entry<Long, String> next = versions.higherEntry(timestamp);
        return timestamp < completeFromTimestamp
                && (next == null || !next.getValue().equals(getVersionAt(timestamp)));
    }

    /** Returns the versions in the order of their deployment. */
    public Collection<String> listVersionsAfter(long timestamp) {
        return versions.tailMap(timestamp, false).values();
    }

    public boolean wasEverRetired(String service) {
        return retirements.stream().anyMatch(change -> change.service().equals(service));
    }

    public ServiceState getServiceState(String service, long timestamp) {
        ServiceState state = ServiceState.ACTIVE;
        for (SetRetired change : retirements) {
            if (!change.service().equals(service) || Timestamps.createFirst(change.timeMillis()) > timestamp) {
                continue;
            }
            if (change.timeMillis() == 0 && timestamp < completeFromTimestamp) {
                state = ServiceState.UNKNOWN;
            } else {
                state = change.retired() ? ServiceState.RETIRED : ServiceState.ACTIVE;
            }
        }
        return state;
    }

    /** Returns the longest period around {@code timestamp} without a deployment or a retirement. */
    public Period getPeriod(long timestamp) {
        return new Period(
                Objects.requireNonNullElse(changeTimestamps.floor(timestamp), 0L),
                Objects.requireNonNullElse(changeTimestamps.higher(timestamp), Long.MAX_VALUE));
    }
}
