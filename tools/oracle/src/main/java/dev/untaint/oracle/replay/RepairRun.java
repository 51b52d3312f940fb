package dev.untaint.oracle.replay;

import dev.untaint.oracle.Check;
import dev.untaint.oracle.Violations;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** Runs the passes of one repair, which justify each request that it claims to have added to R. */
final class RepairRun {
    private static final RepairClaim.Stop UNREPORTED_STOP = new RepairClaim.Stop(0, EnumSet.allOf(StopCause.class));

    /** By request that the passes have added to R, all that stopped it. */
    final Map<Long, Set<StopCause>> stopCauses = new HashMap<>();

    private final Pass.Setup setup;
    private final RepairClaim claim;
    private final RemovedRequests removed;
    private final Violations violations;
    private final Function<Set<Long>, Pass> runPass;

    RepairRun(Pass.Setup setup, RemovedRequests removed, Violations violations) {
        this(setup, removed, violations, _ -> new Pass(setup, true, removed, null).run());
    }

    /** {@code runPass} gets the ids of the stopped requests that have joined R. */
    RepairRun(Pass.Setup setup, RemovedRequests removed, Violations violations, Function<Set<Long>, Pass> runPass) {
        this.runPass = runPass;
        this.setup = setup;
        this.claim = setup.claim();
        this.removed = removed;
        this.violations = violations;
    }

    /** Updates R, and returns the pass that is the corrected history. */
    Pass run() {
        Pass pass = switch (claim.kind()) {
            case REMOVE -> runRemoval();
            case REPLAY, RESUBMIT, REVERT -> runReplay();
        };
        pass.stops.forEach(
                (id, causes) -> report(Check.CLOSED_UNDER_OBSERVATION, "keeps", id, "which stops: " + causes));
        for (Originals.Entry entry : setup.originals().getEntries()) {
            Request request = entry.request;
            if (entry.firstOrder.epoch() < setup.epoch()) {
                boolean isSent = !request.isChild() || pass.sentIds.contains(request.id());
                if (isSent) {
                    checkMembership(request);
                }
                if (entry.isRunningAt(setup.epoch()) && (!isSent || removed.contains(request))) {
                    removed.abortRequest(request.id());
                }
            }
        }
        pass.newChildren.forEach(child -> checkMembership(child.request()));
        return pass;
    }

    private void checkMembership(Request request) {
        boolean isClaimed = claim.removedIds().contains(request.id());
        if (removed.contains(request) && !isClaimed) {
            report(Check.MARKED, "keeps", request.id(), "which is marked, or which it may not restore");
        } else if (isClaimed && !removed.contains(request)) {
            report(Check.JUSTIFIED, "has in R", request.id(), "which is not marked, and which no pass stops");
        }
    }

    /** After each pass, the stopped requests with the earliest claimed pass join R. */
    private Pass runReplay() {
        removed.beginRepair(setup.epoch(), claim);
        Map<Long, Set<StopCause>> candidates = new HashMap<>();
        while (true) {
            Pass pass = runPass.apply(stopCauses.keySet());
            pass.stops.forEach((id, causes) -> {
                if (claim.removedIds().contains(id.longValue())
                        && !claim.unsentIds().contains(id.longValue())) {
                    candidates.computeIfAbsent(id, _ -> causes).addAll(causes);
                }
            });
            if (candidates.isEmpty()) {
                return pass;
            }
            long earliestPass = candidates.keySet().stream()
                    .mapToLong(id -> getStop(id).pass())
                    .min()
                    .orElse(0);
            for (long id : List.copyOf(candidates.keySet())) {
                if (getStop(id).pass() == earliestPass) {
                    addStoppedRequest(id, Objects.requireNonNull(candidates.remove(id)));
                }
            }
        }
    }

    private void addStoppedRequest(long id, Set<StopCause> causes) {
        removed.addStoppedRequest(id, setup);
        stopCauses.put(id, causes);
        if (Collections.disjoint(causes, getStop(id).causes())) {
            report(Check.JUSTIFIED, "reports " + getStop(id) + " for", id, "which stops: " + causes);
        }
    }

    private RepairClaim.Stop getStop(long requestId) {
        return claim.stops().getOrDefault(requestId, UNREPORTED_STOP);
    }

    private Pass runRemoval() {
        Pass previous = new Pass(setup, false, removed, null).run();
        LongSet memberIds = new LongOpenHashSet();
        LongSet markedIds = new LongOpenHashSet();
        Stream.concat(
                        setup.originals().getEntries().stream()
                                .filter(entry -> entry.firstOrder.epoch() < setup.epoch())
                                .map(entry -> entry.request),
                        Stream.of(previous.pendingChildren, previous.heldChildren, previous.newChildren)
                                .flatMap(List::stream)
                                .map(RepairResult.Child::request))
                .filter(request -> claim.removedIds().contains(request.id())
                        && !removed.contains(request)
                        && (!request.isChild() || previous.sentIds.contains(request.id())))
                .forEach(request -> {
                    memberIds.add(request.id());
                    if (claim.isMarked().test(request)) {
                        markedIds.add(request.id());
                    }
                });
        RemovalCheck check = new RemovalCheck(setup, removed, memberIds, markedIds);
        new Pass(setup, false, removed, check).run();
        check.reportViolations(violations);
        removed.beginRepair(setup.epoch(), claim);
        memberIds.forEach(id -> removed.addMember(id, setup.epoch()));
        return new Pass(setup, false, removed, null).run();
    }

    private void report(Check check, String verb, long requestId, String reason) {
        violations.add(check, "repair " + setup.epoch() + " " + verb + " " + requestId + ", " + reason);
    }
}
