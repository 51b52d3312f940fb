package dev.untaint.control.coordinator;

import dev.untaint.control.coordinator.CommandResult.Accepted;
import dev.untaint.control.coordinator.CommandResult.Conflict;
import dev.untaint.model.codec.Since;
import dev.untaint.model.record.ResubmissionProgress;
import dev.untaint.model.repair.Containment;
import dev.untaint.model.repair.Fork;
import dev.untaint.model.repair.Policy;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The replicated containments and resubmissions. It is a part of {@link MetadataState}, with the same rules. */
public final class PolicyState {
    /** Each containment holds its closure in the memory of every group's leader. */
    private static final int MAX_CONTAINMENTS = 16;

    /** The immutable state at a checkpoint. */
    public record Snapshot(
            long version,
            List<Containment> containments,
            List<Resubmission> resubmissions,
            @Since(10) long restoreMillis,
            @Since(10) boolean holdsEffects,
            @Since(12) List<Fork> forks,
            @Since(12) long releaseMillis,
            @Since(12) boolean awaitsReapplication) {
        static final Snapshot EMPTY = new Snapshot(0, List.of(), List.of(), 0, false, List.of(), 0, false);
    }

    private final Map<String, Containment> containments = new TreeMap<>();
    private final Map<Long, Resubmission> resubmissions = new TreeMap<>();
    private long restoreMillis;
    private boolean holdsEffects;
    private List<Fork> forks;
    private long releaseMillis;
    private boolean awaitsReapplication;
    private Policy policy;

    PolicyState(Snapshot snapshot, LongFunction<@Nullable Repair> findRepair, long lossMillis) {
        snapshot.containments.forEach(containment -> containments.put(containment.principal(), containment));
        for (Resubmission stored : snapshot.resubmissions) {
            long id = stored.repairId();
            resubmissions.put(id, restoreResubmission(stored, findRepair.apply(id), lossMillis));
        }
        restoreMillis = snapshot.restoreMillis;
        holdsEffects = snapshot.holdsEffects;
        forks = snapshot.forks;
        releaseMillis = snapshot.releaseMillis;
        awaitsReapplication = snapshot.awaitsReapplication;
        policy = createPolicy(snapshot.version);
    }

    /** A checkpoint of an earlier release has no {@code firstStartMillis}, so it is computed as in a log replay. */
    private static Resubmission restoreResubmission(Resubmission stored, @Nullable Repair repair, long lossMillis) {
        if (stored.firstStartMillis() != 0 || repair == null || !(repair.state() instanceof Repair.Done done)) {
            return stored;
        }
        return new Resubmission(
                stored.repairId(),
                stored.epoch(),
                stored.requestsPerSecond(),
                stored.retryFailed(),
                stored.result(),
                getFirstStartMillis(0, done, lossMillis));
    }

    Snapshot createSnapshot() {
        return new Snapshot(
                policy.version(),
                policy.containments(),
                List.copyOf(resubmissions.values()),
                restoreMillis,
                holdsEffects,
                policy.forks(),
                releaseMillis,
                awaitsReapplication);
    }

    /** Marks the state as restored from a backup whose ids end at {@code timeMillis}. */
    void holdEffects(long timeMillis) {
        restoreMillis = timeMillis;
        holdsEffects = true;
        forks = Stream.concat(policy.forks().stream(), Stream.of(new Fork(timeMillis, Fork.UNRELEASED, 0)))
                .toList();
        policy = createPolicy(policy.version() + 1);
    }

    private void releaseEffects(MetadataCommand.ReleaseEffects release) {
        long timeMillis = release.timeMillis();
        holdsEffects = holdsEffects && release.onlyCompensators();
        if (!release.onlyCompensators() && !release.keepsReapplicationHold()) {
            awaitsReapplication = false;
            releaseMillis = timeMillis;
        }
        forks = policy.forks().stream()
                .map(fork -> fork.releaseMillis() == Fork.UNRELEASED
                        ? new Fork(fork.restoreMillis(), Math.max(restoreMillis, timeMillis), fork.lastEpoch())
                        : fork)
                .toList();
    }

    /** Takes over the containments of a log group's copy of the policy, if this log has lost it. None is lifted. */
    void adoptPolicy(Policy copy) {
        if (copy.version() > policy.version()) {
            copy.containments().forEach(containment -> containments.put(containment.principal(), containment));
            restoreMillis = copy.restoreMillis();
            holdsEffects = copy.holdsEffects();
            forks = copy.forks();
            releaseMillis = copy.releaseMillis();
            awaitsReapplication = copy.awaitsReapplication();
            policy = createPolicy(copy.version() + 1);
        }
    }

    Policy getPolicy() {
        return policy;
    }

    @Nullable Resubmission findResubmission(long repairId) {
        return resubmissions.get(repairId);
    }

    @Nullable Resubmission findRunning() {
        return resubmissions.values().stream()
                .filter(resubmission -> resubmission.result() == null)
                .findFirst()
                .orElse(null);
    }

    /** Each command is idempotent, and the version changes only with the policy. */
    CommandResult apply(
            MetadataCommand.PolicyCommand command,
            LongFunction<@Nullable Repair> findRepair,
            boolean handingOver,
            long lossMillis) {
        CommandResult result = new Accepted(0);
        switch (command) {
            case MetadataCommand.Contain contain -> result = addContainment(contain);
            case MetadataCommand.ReleaseEffects release -> releaseEffects(release);
            case MetadataCommand.AwaitReapplication await -> awaitsReapplication = await.lossMillis() > releaseMillis;
            case MetadataCommand.Lift(String principal) -> containments.remove(principal);
            case MetadataCommand.RecordRetention(long retentionMillis) ->
                containments.replaceAll((_, current) -> current.withDefaultRetention(retentionMillis));
            case MetadataCommand.RecordUntraced(long id, String error) ->
                containments.replaceAll((principal, current) -> current.id() == id
                        ? new Containment(
                                id,
                                principal,
                                current.fromMillis(),
                                current.createdMillis(),
                                error,
                                current.retentionMillis(),
                                current.inheritedStartMillis())
                        : current);
            case MetadataCommand.Resubmit resubmit ->
                result = startResubmission(resubmit, findRepair.apply(resubmit.repairId()), handingOver, lossMillis);
            case MetadataCommand.FinishResubmission(long id, ResubmissionProgress total) ->
                resubmissions.computeIfPresent(
                        id,
                        (_, current) -> new Resubmission(
                                id,
                                current.epoch(),
                                current.requestsPerSecond(),
                                current.retryFailed(),
                                total,
                                current.firstStartMillis()));
        }
        if (!createPolicy(policy.version()).equals(policy)) {
            policy = createPolicy(policy.version() + 1);
        }
        return result;
    }

    private CommandResult addContainment(MetadataCommand.Contain contain) {
        Containment current = containments.get(contain.principal());
        if (current == null && containments.size() >= MAX_CONTAINMENTS) {
            return new Conflict(
                    "the limit of " + MAX_CONTAINMENTS + " contained principals is reached; lift one first");
        }
        if (current != null && contain.fromMillis() > current.fromMillis() && contain.refusesNarrowing()) {
            return new Conflict("the principal is contained from an earlier time; a later from needs a confirmation");
        }
        if (current == null
                || current.fromMillis() != contain.fromMillis()
                || !current.obsoleteProblem().isEmpty()) {
            // A command of an earlier release has no retention, and inherited nothing when it was first applied.
            long inheritedStartMillis = current == null || contain.retentionMillis() == 0
                    ? 0
                    : Math.max(1, current.getSearchStartMillis(contain.retentionMillis()));
            containments.put(
                    contain.principal(),
                    new Containment(
                            policy.version() + 1,
                            contain.principal(),
                            contain.fromMillis(),
                            contain.timeMillis(),
                            "",
                            contain.retentionMillis(),
                            inheritedStartMillis));
        }
        return new Accepted(0);
    }

    private CommandResult startResubmission(
            MetadataCommand.Resubmit resubmit, @Nullable Repair repair, boolean handingOver, long lossMillis) {
        long id = resubmit.repairId();
        if (repair == null) {
            return new CommandResult.NotFound("repair " + id + " does not exist");
        }
        if (!(repair.state() instanceof Repair.Done done)) {
            return new Conflict("repair " + id + " is not done; only a finished repair can be resubmitted");
        }
        Resubmission current = resubmissions.get(id);
        Resubmission running = findRunning();
        boolean starts = current == null || (current.result() != null && resubmit.repeatsIfDone());
        if (starts && running != null) {
            return new Conflict("the resubmission of repair " + running.repairId() + " is still running");
        }
        if (starts && handingOver) {
            return new Conflict("a layout change is handing over; try again");
        }
        boolean changesRate = running != null && running.repairId() == id;
        if (starts || changesRate) {
            boolean retryFailed = running == null ? resubmit.retryFailed() : running.retryFailed();
            long firstStartMillis = current != null
                    ? current.firstStartMillis()
                    : getFirstStartMillis(resubmit.timeMillis(), done, lossMillis);
            resubmissions.put(
                    id,
                    new Resubmission(
                            id,
                            done.commit().epoch(),
                            resubmit.requestsPerSecond(),
                            retryFailed,
                            null,
                            firstStartMillis));
        }
        return new Accepted(id);
    }

    /**
     * Returns 0 if the repair committed before this log's loss at {@code lossMillis}, which may then include a
     * resubmission. Each term after an acceptance exceeds the time of that acceptance.
     */
    private static long getFirstStartMillis(long callMillis, Repair.Done done, long lossMillis) {
        return done.commit().isAdopted() || done.commit().attempt().term() < lossMillis
                ? 0
                : Math.max(callMillis, done.doneMillis());
    }

    private Policy createPolicy(long version) {
        Resubmission running = findRunning();
        return new Policy(
                version,
                List.copyOf(containments.values()),
                running == null
                        ? null
                        : new Policy.ResubmissionOrder(
                                running.epoch(),
                                running.requestsPerSecond(),
                                running.retryFailed(),
                                listRetryRepairIds(),
                                running.firstStartMillis()),
                restoreMillis,
                holdsEffects,
                forks,
                releaseMillis,
                awaitsReapplication);
    }

    private List<Long> listRetryRepairIds() {
        return resubmissions.values().stream()
                .filter(resubmission -> resubmission.retryFailed() && resubmission.result() != null)
                .map(Resubmission::repairId)
                .toList();
    }
}
