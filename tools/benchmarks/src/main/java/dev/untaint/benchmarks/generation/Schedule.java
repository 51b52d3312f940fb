package dev.untaint.benchmarks.generation;

import dev.untaint.benchmarks.profile.InvalidProfileException;
import dev.untaint.benchmarks.profile.Profile;
import dev.untaint.benchmarks.workload.Phase;
import dev.untaint.benchmarks.workload.UserRequest;
import dev.untaint.benchmarks.workload.Workload;
import dev.untaint.model.id.Ids;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The user commands of a generated history, numbered by slot, and the times of its commands and queries. The set-up
 * comes first, then the incident, then the later history. Immutable.
 */
final class Schedule {
    /** A checkout creates the most: its own, a voucher's, its settlement's and an email's. */
    private static final int IDS_PER_SLOT = 4;

    private final Workload workload;
    private final long setupCount;
    private final long incidentCount;
    private final long slotCount;
    private final double slotsPerMilli;
    private final double queriesPerSlot;
    private final int maxSlotsPerMilli;
    private final int maxQueriesPerMilli;
    private final long startMillis;
    private final @Nullable LaterHistory laterHistory;

    /** The last record is dated {@code endMillis}. */
    Schedule(Profile profile, Workload workload, long endMillis) {
        this.workload = workload;
        Profile.History history = profile.history();
        setupCount = workload.countRequests(Phase.SETUP);
        incidentCount = workload.countRequests(Phase.HISTORY);
        double slotsPerCommand = (double) incidentCount / history.commands();
        laterHistory = history.laterCommands() == 0 ? null : new LaterHistory(profile, workload);
        slotCount = setupCount + incidentCount + (long) (history.laterCommands() * slotsPerCommand);
        slotsPerMilli = history.commandsPerSecond() * slotsPerCommand / 1_000;
        queriesPerSlot = profile.traffic().queryShare() / (1 - profile.traffic().queryShare());
        if (slotsPerMilli * queriesPerSlot >= Ids.SEQUENCE_COUNT - 1) {
            throw new InvalidProfileException(
                    "history.commands_per_second %d and traffic.query_share %s exceed %d queries per millisecond"
                            .formatted(
                                    history.commandsPerSecond(),
                                    profile.traffic().queryShare(),
                                    Ids.SEQUENCE_COUNT));
        }
        maxSlotsPerMilli = (int) slotsPerMilli + 2;
        maxQueriesPerMilli = (int) (slotsPerMilli * queriesPerSlot) + 2;
        startMillis = endMillis - (long) (slotCount / slotsPerMilli);
    }

    long getSetupCount() {
        return setupCount;
    }

    long getSlotCount() {
        return slotCount;
    }

    long getTimeMillis(long slot) {
        return startMillis + (long) (slot / slotsPerMilli);
    }

    /** Returns the id that the command of {@code slot} or a descendant creates after {@code ordinal} others. */
    long createId(long slot, int shardId, int ordinal) {
        int sequence = (int) (slot % maxSlotsPerMilli) * IDS_PER_SLOT + Objects.checkIndex(ordinal, IDS_PER_SLOT);
        return Ids.create(getTimeMillis(slot), shardId, false, sequence);
    }

    /** Returns the number of queries before {@code slot}. The set-up has none. */
    long countQueries(long slot) {
        return (long) (Math.max(0, slot - setupCount) * queriesPerSlot);
    }

    long createQueryId(long queryIndex, int shardId) {
        long timeMillis = startMillis + (long) ((setupCount + queryIndex / queriesPerSlot) / slotsPerMilli);
        return Ids.create(timeMillis, shardId, true, (int) (queryIndex % maxQueriesPerMilli));
    }

    /** Returns the commands of the slots from {@code firstSlot} to before {@code endSlot}; null for an empty slot. */
    List<@Nullable UserRequest> drawCommands(long firstSlot, long endSlot) {
        LongFunction<UserRequest> setup = workload.createSource(Phase.SETUP);
        LongFunction<UserRequest> commands = workload.createSource(Phase.HISTORY);
        List<@Nullable UserRequest> requests = new ArrayList<>();
        for (long slot = firstSlot; slot < endSlot; slot++) {
            UserRequest request = slot < setupCount ? setup.apply(slot) : commands.apply(slot - setupCount);
            long laterIndex = slot - setupCount - incidentCount;
            requests.add(laterHistory == null || laterIndex < 0 ? request : laterHistory.adapt(laterIndex, request));
        }
        return requests;
    }
}
