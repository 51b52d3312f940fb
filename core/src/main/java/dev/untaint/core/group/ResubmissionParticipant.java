package dev.untaint.core.group;

import dev.untaint.core.cluster.NodeIds;
import dev.untaint.core.cluster.Stamp;
import dev.untaint.core.message.ControlMessage;
import dev.untaint.core.message.StreamMessage;
import dev.untaint.core.record.ResubmissionProgress;
import dev.untaint.core.repair.Policy;
import dev.untaint.core.resubmission.Answer;
import dev.untaint.core.resubmission.PlanEntry;
import dev.untaint.core.resubmission.PlanEntryLister;
import dev.untaint.core.resubmission.Question;
import dev.untaint.core.resubmission.ServiceTraits;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A group's part in a resubmission, for one term: it answers the scheduler and the shards from the history. Group 0
 * also hosts the scheduler.
 *
 * <p>It answers the scheduler only about the resubmission in the group's own log. That entry follows the end of the
 * repair and of each earlier resubmission, so even a deposed leader has all their records.
 */
final class ResubmissionParticipant {
    private static final int PAGE_ENTRIES = 32_768;

    /** The heap that a plan needs for each entry, with its share of the nodes and edges. */
    private static final int ENTRY_BYTES = 128;

    private record EntryList(Stamp planId, Stamp id, List<PlanEntry> entries) {}

    private final GroupTerm term;
    private final Collection<ShardSession> sessions;
    private final SurvivorReads reads;
    private final DecisionDispatcher dispatcher;
    private @Nullable ResubmissionScheduler scheduler;
    private @Nullable EntryList entryList;
    private List<Object> inputVersion = List.of();
    private Stamp lastQuestionId = Stamp.ZERO;

    ResubmissionParticipant(GroupTerm term, Collection<ShardSession> sessions) {
        this.term = term;
        this.sessions = sessions;
        reads = new SurvivorReads(term);
        dispatcher = new DecisionDispatcher(term, reads);
    }

    void reconcile() {
        followState();
        if (scheduler != null) {
            scheduler.questions.resendQuestions();
        }
        dispatcher.reconcile();
        reads.freeIdleCache();
    }

    /** A later repair may mark a request, or undo one that it depends on, so the plan starts again. */
    private void followState() {
        Policy.ResubmissionOrder order = term.state.getPolicy().resubmission();
        List<Object> version = order == null
                ? List.of()
                : List.of(
                        order.epoch(),
                        order.retryFailed(),
                        order.retryRepairIds(),
                        term.state.getEpoch(),
                        term.state.getLayout().getTopology().getShards());
        if (!version.equals(inputVersion) || (scheduler != null && scheduler.isOutdated())) {
            inputVersion = version;
            entryList = null;
            dispatcher.clear();
            if (scheduler != null) {
                scheduler.stop();
                scheduler = null;
            }
        }
        if (scheduler == null
                && order != null
                && term.node.getGroup() == 0
                && term.node.clusterClock().findMillis().isPresent()) {
            var questions = new GroupQuestions(term, question -> send(term.node.nodeId(), question));
            scheduler = new ResubmissionScheduler(term, order.epoch(), questions);
            scheduler.start();
        }
    }

    /** Returns the counts of the whole resubmission in group 0, and zeros in the others. */
    ResubmissionProgress getProgress() {
        followState();
        Policy.ResubmissionOrder order = term.state.getPolicy().resubmission();
        return scheduler == null || order == null
                ? ResubmissionProgress.createEmpty(0)
                : scheduler.getProgress(order.requestsPerSecond() == 0);
    }

    /** Returns what the resubmission waits for. In group 0, the list is empty only if it is done. */
    List<String> describeWaits() {
        followState();
        if (term.state.getPolicy().resubmission() == null) {
            return List.of();
        }
        List<String> names = new ArrayList<>(listShardsWithoutTraits());
        if (term.node.getGroup() == 0) {
            names.addAll(scheduler == null ? List.of("cluster time") : scheduler.describeWaits());
        }
        return names;
    }

    private List<String> listShardsWithoutTraits() {
        return sessions.stream()
                .filter(session -> session.getStream().getState().endPosition() > 0
                        && !dispatcher.hasTraits(session.getStream().getState().shardId()))
                .map(ShardSession::describe)
                .toList();
    }

    void onFetch(int shardId, StreamMessage.FetchCandidates fetch) {
        followState();
        if (term.state.getPolicy().resubmission() != null) {
            dispatcher.onFetch(shardId, fetch);
        }
    }

    void onMessage(int senderNodeId, ControlMessage.ResubmissionMessage message) {
        followState();
        switch (message) {
            case ControlMessage.ResubmissionQuestion question -> onQuestion(senderNodeId, question);
            case ControlMessage.ResubmissionAnswer answer -> {
                if (scheduler != null) {
                    scheduler.questions.onAnswer(NodeIds.getGroup(senderNodeId), answer);
                }
            }
        }
    }

    private void onQuestion(int senderNodeId, ControlMessage.ResubmissionQuestion message) {
        Policy policy = term.state.getPolicy();
        Policy.ResubmissionOrder order = policy.resubmission();
        Stamp id = message.id();
        if (order == null
                || policy.version() < message.policyVersion()
                || term.state.getEpoch() != message.committedEpoch()
                || (id.term() == lastQuestionId.term() && id.compareTo(lastQuestionId) < 0)
                || (id.equals(lastQuestionId) && dispatcher.hasBatch())
                || !listShardsWithoutTraits().isEmpty()) {
            return;
        }
        lastQuestionId = id;
        entryList = message.question() instanceof Question.ListEntries ? entryList : null;
        Consumer<Answer> reply = answer -> send(senderNodeId, new ControlMessage.ResubmissionAnswer(id, answer));
        IntFunction<ServiceTraits> traits = dispatcher.copyTraits();
        switch (message.question()) {
            case Question.ListEntries question -> listEntries(question, order, traits, reply);
            case Question.DescribeRequests question ->
                reads.submit(
                        id,
                        history -> history.describeRequests(question, traits),
                        footprints ->
                                reply.accept(new Answer.Footprints(footprints, term.state.getExpiredBeforeMillis())));
            case Question.ExecuteDecisions question -> dispatcher.startBatch(question, reply);
            case Question.TrackRequests question -> reads.submit(id, history -> history.trackRequests(question), reply);
        }
    }

    private void listEntries(
            Question.ListEntries question,
            Policy.ResubmissionOrder order,
            IntFunction<ServiceTraits> traits,
            Consumer<Answer> reply) {
        if (entryList != null && entryList.planId.equals(question.planId())) {
            reply.accept(createPage(entryList, question));
            return;
        }
        // Group 0 holds the lists of all groups.
        long maxEntries = term.node.tracerBudget().getMaxBytes()
                / ENTRY_BYTES
                / term.state.getLayout().getTopology().getGroupCount();
        reads.submit(
                question.planId(),
                history -> new PlanEntryLister(history, order, traits).listEntries(maxEntries),
                entries -> {
                    entryList = new EntryList(question.planId(), term.createStamp(), entries);
                    reply.accept(createPage(entryList, question));
                });
    }

    private Answer createPage(EntryList list, Question.ListEntries question) {
        int fromIndex = list.id.equals(question.listId()) ? question.fromIndex() : 0;
        int toIndex = Math.min(list.entries.size(), fromIndex + PAGE_ENTRIES);
        return new Answer.Entries(
                list.id,
                List.copyOf(list.entries.subList(fromIndex, toIndex)),
                toIndex == list.entries.size(),
                term.state.getExpiredBeforeMillis());
    }

    /** A message to this node stays in the process. */
    private void send(int nodeId, ControlMessage.ResubmissionMessage message) {
        if (nodeId != term.node.nodeId()) {
            term.node.send(nodeId, message);
            return;
        }
        term.node.environment().clock().schedule(0, () -> {
            if (!term.loop.isStopped()) {
                onMessage(nodeId, message);
            }
        });
    }

    /** A delayed descendant may ask long after the resubmission has ended. */
    void onLookup(int shardId, StreamMessage.KeyWritesLookup lookup) {
        if (lookup.epoch() > term.state.getEpoch()
                || lookup.position() > term.state.getStream(shardId).endPosition()) {
            return;
        }
        String service = term.state.getLayout().getTopology().getShard(shardId).service();
        reads.submit(
                List.of(shardId, lookup.lookupId()),
                history -> history.listKeyWrites(service, lookup.keys()),
                writes -> term.node.send(shardId, new StreamMessage.KeyWritesResult(lookup.lookupId(), writes)));
    }
}
