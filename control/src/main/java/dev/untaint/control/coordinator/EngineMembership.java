package dev.untaint.control.coordinator;

import dev.untaint.model.id.Stamp;
import dev.untaint.model.replay.RecoveryState;
import dev.untaint.protocol.message.ControlMessage.Engine;
import dev.untaint.protocol.message.ControlMessage.EngineReport;
import dev.untaint.protocol.message.ControlMessage.EngineSet;
import dev.untaint.protocol.message.ControlMessage.Leader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Which engine computes each group's part of one run. Failed engines get successors with one new id, which recover
 * together from the others. It is not durable: the next coordinator takes it from the groups' reports.
 *
 * <p>The methods take the engines' reports by group, with null for an engine that the group's last report lacks.
 */
final class EngineMembership {
    /** The groups whose present engine has reported. It must not start again under the same id. */
    private final BitSet startedGroups = new BitSet();

    private List<Engine> engines;
    private boolean releasesMessages;

    EngineMembership(List<Engine> engines, boolean haveStarted) {
        this.engines = engines;
        startedGroups.set(0, engines.size(), haveStarted);
    }

    EngineSet getEngines() {
        return new EngineSet(engines, releasesMessages);
    }

    boolean hasStarted(int group) {
        return startedGroups.get(group);
    }

    boolean isCurrent(int group, EngineReport report) {
        return engines.get(group).id().equals(report.engineId());
    }

    /** Returns the groups that need a new engine. A recovering engine cannot outlast the failure of another. */
    BitSet findFailedGroups(List<Leader> leaders, List<@Nullable EngineReport> reports) {
        BitSet failed = new BitSet();
        BitSet unready = new BitSet();
        for (int group = 0; group < engines.size(); group++) {
            EngineReport report = reports.get(group);
            failed.set(
                    group,
                    !engines.get(group).leader().equals(leaders.get(group))
                            || (report == null && startedGroups.get(group)));
            unready.set(group, report == null || report.recovery().isRecovering());
            startedGroups.set(group, report != null || startedGroups.get(group));
        }
        if (!failed.isEmpty()) {
            failed.or(unready);
        }
        return failed;
    }

    void replaceEngines(BitSet groups, List<Leader> leaders, Supplier<Stamp> createStamp) {
        Stamp id = createStamp.get();
        List<Engine> next = new ArrayList<>(engines);
        groups.stream().forEach(group -> next.set(group, new Engine(id, leaders.get(group))));
        engines = List.copyOf(next);
        startedGroups.andNot(groups);
        releasesMessages = false;
    }

    /**
     * Lets the recovering engines send their messages once all are blocked, and none has a batch for another in
     * transit. No result depends on that moment, but an earlier one would roll the survivors back.
     */
    void releaseIfBlocked(List<@Nullable EngineReport> reports) {
        boolean hasBlockedEngine = false;
        for (int sender = 0; sender < reports.size(); sender++) {
            EngineReport report = reports.get(sender);
            if (report == null || report.recovery() == RecoveryState.COMPUTING) {
                return;
            }
            for (int receiver = 0; isBlocked(report) && receiver < reports.size(); receiver++) {
                EngineReport other = reports.get(receiver);
                if (other != null
                        && isBlocked(other)
                        && report.sentCounts()[receiver] != other.receivedCounts()[sender]) {
                    return;
                }
            }
            hasBlockedEngine |= isBlocked(report);
        }
        releasesMessages |= hasBlockedEngine;
    }

    private static boolean isBlocked(EngineReport report) {
        return report.recovery() == RecoveryState.BLOCKED;
    }
}
