package dev.untaint.control.group;

import dev.untaint.analysis.history.StreamState;
import dev.untaint.control.lineage.LogIds;
import dev.untaint.control.lineage.LossGuard;
import dev.untaint.control.lineage.StateCollector;
import dev.untaint.model.id.Stamp;
import dev.untaint.model.repair.EngineRun;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.protocol.message.ControlMessage.GroupDirective;
import dev.untaint.protocol.message.CopyPage;
import dev.untaint.protocol.message.LineageMessage.CommittedRepair;
import dev.untaint.protocol.message.LineageMessage.StateReply;
import dev.untaint.protocol.message.LineageMessage.StateRequest;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a group whose loss was accepted up to the cluster's layout, policy and epoch. It lasts for one term.
 *
 * <p>The group copies the closure of each repair that it lacks from another group, and commits it as usual. Its history
 * is a prefix of the one that was traced, so that closure is complete for it. Shards stay fenced until the last one.
 */
final class GroupResumption {
    private static final Logger LOG = LoggerFactory.getLogger(GroupResumption.class);

    private final GroupTerm term;
    private final GroupState state;
    private final StateCollector collector;
    private @Nullable GroupDirective directive;
    private Stamp runId = Stamp.ZERO;
    private int savedBatchCount;
    /** The group whose closure is being copied. Groups divide the same members into different batches. */
    private int sourceLogId;

    private boolean proposing;

    GroupResumption(GroupTerm term, LossGuard guard) {
        this.term = term;
        state = term.state;
        collector = new StateCollector(guard, term.node.environment().clock());
    }

    static StateReply createReply(GroupState state, StateRequest request) {
        CommittedRepair repair = null;
        if (request.epoch() <= state.getEpoch()) {
            var commit = state.getCommitsAfter(request.epoch() - 1).getFirst();
            PreparedRepair saved = state.findCommitted(request.epoch());
            repair = saved == null
                    ? new CommittedRepair(commit, Stamp.ZERO, 0, 0, null)
                    : new CommittedRepair(
                            commit,
                            saved.attempt(),
                            request.firstBatch() == 0 ? saved.closure().countMarkedRequests() : 0,
                            saved.closure().batches().stream()
                                    .mapToLong(MemberBatch::size)
                                    .sum(),
                            CopySource.createClosurePart(saved.closure(), request.firstBatch()));
        }
        return new StateReply(
                request,
                state.getPolicy(),
                state.getLayout().getFollowed(),
                repair,
                state.getLineage().isResuming());
    }

    void onDirective(GroupDirective next) {
        directive = next;
    }

    void onReply(int logId, StateReply reply) {
        collector.addReply(logId, reply);
        term.loop.requestRun();
    }

    /** While the group resumes, shards open their streams only to finish a repair that the next one must follow. */
    boolean mayOpenStreams() {
        return !state.getLineage().isResuming() || (isFollowing() && state.findUnfinished() != null);
    }

    void reconcile() {
        if (!state.getLineage().isResuming() || proposing || directive == null || !isFollowing()) {
            return;
        }
        var commit = directive.commit();
        if (commit == null || state.getEpoch() >= commit.epoch()) {
            if (directive.policy().holdsEffectsEverywhere() || !needsEffectsHeld()) {
                propose(new GroupCommand.FinishResumption(
                        state.getLayout().getFollowed().sequence() + 1));
            }
        } else if (state.findUnfinished() == null) {
            copyNextRepair();
        }
    }

    /** Until a lost replay is computed again, this group serves values from which any shard could pay. */
    private boolean needsEffectsHeld() {
        return !state.listLostEpochs().isEmpty()
                && state.getLineage().getAcceptance().timeMillis()
                        > state.getPolicy().releaseMillis();
    }

    private boolean isFollowing() {
        return directive != null
                && state.getLayout().getFollowed().sequence()
                        >= directive.layout().sequence()
                && state.getPolicy().version() >= directive.policy().policy().version();
    }

    private void copyNextRepair() {
        List<Integer> logIds = savedBatchCount > 0
                ? List.of(sourceLogId)
                : IntStream.range(
                                LogIds.METADATA, state.getLayout().getTopology().getGroupCount())
                        .filter(logId -> logId != term.node.getGroup())
                        .boxed()
                        .toList();
        Map<Integer, StateReply> replies =
                collector.collectReplies(new StateRequest(state.getEpoch() + 1, savedBatchCount), logIds);
        PreparedRepair prepared = state.getPrepared();
        for (int logId : logIds) {
            StateReply reply = replies.get(logId);
            CommittedRepair repair = reply == null ? null : reply.repair();
            if (repair != null && prepared != null && prepared.attempt().equals(repair.attempt())) {
                propose(new GroupCommand.Decide(repair.attempt(), true, false));
                return;
            } else if (repair != null && repair.part() != null) {
                sourceLogId = logId;
                savePart(repair.attempt(), repair.part());
                return;
            }
        }
        if (replies.keySet().containsAll(logIds)) {
            handleMissingClosure(replies);
        }
    }

    private void savePart(Stamp attempt, CopyPage.ClosurePart part) {
        if (savedBatchCount == 0) {
            runId = term.createStamp();
        }
        part.closure().batches().forEach(batch -> term.propose(new GroupCommand.SaveMembers(runId, batch), () -> {}));
        savedBatchCount =
                part.last() ? 0 : savedBatchCount + part.closure().batches().size();
        if (!part.last()) {
            propose(new GroupCommand.Barrier());
            return;
        }
        // The revisions of a replay do not fit a part of the history, so the group only removes its members.
        // The coordinator then queues a repair that computes the rest again.
        EngineRun run = part.closure().engineRun();
        var repair = new PreparedRepair(
                runId,
                attempt,
                part.closure()
                        .withEngineRun(run == null ? null : run.withoutRevisions())
                        .withContent(
                                List.of(),
                                state.getExpiredOffset(),
                                state.getHistory().getEndOffset()),
                state.getStreams().stream()
                        .filter(stream -> stream.endPosition() > 0)
                        .map(StreamState::shardId)
                        .toList());
        term.propose(new GroupCommand.Prepare(repair), () -> {});
        propose(new GroupCommand.Decide(attempt, true, false));
    }

    private void handleMissingClosure(Map<Integer, StateReply> replies) {
        if (savedBatchCount > 0) {
            savedBatchCount = 0; // The source's closure has expired during the copy.
        } else if (replies.values().stream().allMatch(reply -> reply.repair() != null || reply.resuming())) {
            replies.values().stream()
                    .map(StateReply::repair)
                    .filter(Objects::nonNull)
                    .findFirst()
                    .ifPresent(repair -> {
                        LOG.error(
                                "Log group {} has lost repair {}, and no group has its closure; plan that repair again",
                                term.node.getGroup(),
                                repair.commit().repairId());
                        propose(new GroupCommand.SkipRepair(repair.commit()));
                    });
        }
    }

    private void propose(GroupCommand command) {
        proposing = true;
        term.propose(command, () -> {
            proposing = false;
            term.loop.requestRun();
        });
    }
}
