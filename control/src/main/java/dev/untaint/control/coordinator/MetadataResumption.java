package dev.untaint.control.coordinator;

import dev.untaint.control.lineage.LossGuard;
import dev.untaint.control.lineage.StateCollector;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.EngineRun;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.repair.TraceCounts;
import dev.untaint.model.selector.Selector;
import dev.untaint.model.topology.LayoutState;
import dev.untaint.protocol.environment.ReconcileLoop;
import dev.untaint.protocol.message.LineageMessage.CommittedRepair;
import dev.untaint.protocol.message.LineageMessage.StateReply;
import dev.untaint.protocol.message.LineageMessage.StateRequest;
import dev.untaint.protocol.message.StreamMessage;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * The leader role of a metadata group whose loss was accepted. It takes over the newest layout and policy, and every
 * committed repair, that any log group remembers. It sends no directive, so nothing is aborted or lifted meanwhile.
 */
final class MetadataResumption {
    private final CoordinatorTerm term;
    private final MetadataState state;
    private final StateCollector collector;
    private final ReconcileLoop loop;
    private final Runnable onFinished;

    MetadataResumption(CoordinatorTerm term, LossGuard guard, Runnable onFinished) {
        this.term = term;
        this.onFinished = onFinished;
        state = term.state;
        collector = new StateCollector(guard, term.node.environment().clock());
        loop = new ReconcileLoop(term.node.environment().clock(), this::reconcile);
    }

    static StateReply createReply(MetadataState state, StateRequest request) {
        CommittedRepair found = null;
        for (Repair repair : state.getRepairs()) {
            Repair.Committed commit = repair.findCommit();
            if (commit != null && commit.epoch() == request.epoch()) {
                found = new CommittedRepair(
                        new StreamMessage.Commit(
                                commit.epoch(), repair.id(), repair.selector().getEndMillis()),
                        commit.attempt(),
                        commit.counts().markedRequests(),
                        commit.counts().taintedRequests(),
                        null);
            }
        }
        return new StateReply(
                request, state.getPolicies().getPolicy(), state.getLayout().getState(), found, false);
    }

    void onReply(int group, StateReply reply) {
        collector.addReply(group, reply);
        loop.requestRun();
    }

    void onApplied(CommandResult result) {
        term.onApplied(result);
    }

    void stop() {
        loop.stop();
    }

    private void reconcile() {
        if (term.hasPendingProposals()) {
            return;
        }
        int epoch = state.getEpoch();
        int groupCount = term.groups.getGroupCount();
        // The lost entries may have added any group of the file.
        List<Integer> groups = IntStream.range(
                        0, Math.max(groupCount, term.node.fileGroupCount().getAsInt()))
                .boxed()
                .toList();
        Map<Integer, StateReply> replies = collector.collectReplies(new StateRequest(epoch + 1, 0), groups);
        if (replies.keySet().containsAll(groups)) {
            term.propose(createAdoption(replies.values()), _ -> {
                if (state.getEpoch() == epoch && term.groups.getGroupCount() == groupCount) {
                    term.propose(new MetadataCommand.FinishResumption(), _ -> onFinished.run());
                }
            });
        }
    }

    private static MetadataCommand createAdoption(Collection<StateReply> replies) {
        return new MetadataCommand.AdoptGroupState(
                Collections.max(
                                replies,
                                Comparator.comparingLong(reply -> reply.policy().version()))
                        .policy(),
                replies.stream()
                        .map(StateReply::layout)
                        .max(Comparator.comparingLong(LayoutState::sequence))
                        .orElseThrow(),
                replies.stream()
                        .map(StateReply::repair)
                        .filter(Objects::nonNull)
                        .max(Comparator.comparing(CommittedRepair::attempt))
                        .map(MetadataResumption::createRepair)
                        .orElse(null));
    }

    private static Repair createRepair(CommittedRepair found) {
        StreamMessage.Commit commit = found.commit();
        var counts = new TraceCounts(found.markedCount(), found.memberCount(), 0, 0);
        Closure closure = found.part() == null ? null : found.part().closure();
        EngineRun run = closure == null ? null : closure.engineRun();
        return new Repair(
                commit.repairId(),
                closure != null
                        ? closure.selector()
                        : new Selector(null, 0, commit.selectorEndMillis(), new long[0], null),
                "",
                "",
                0,
                commit.selectorEndMillis(),
                new Repair.Plan(counts, 0, null),
                new Repair.Committed(commit.epoch(), found.attempt(), counts, true),
                0,
                null,
                run == null ? RepairKind.REMOVE : run.kind(),
                run == null ? 0 : run.targetRepairId(),
                closure == null ? List.of() : closure.pins());
    }
}
