package dev.untaint.core.group;

import dev.untaint.core.message.StreamMessage;
import dev.untaint.core.record.ResubmissionResult;
import dev.untaint.core.record.ResubmissionResult.SkipReason;
import dev.untaint.core.repair.Policy;
import dev.untaint.core.resubmission.Answer;
import dev.untaint.core.resubmission.Candidate;
import dev.untaint.core.resubmission.Decision;
import dev.untaint.core.resubmission.Question;
import dev.untaint.core.resubmission.ServiceTraits;
import dev.untaint.core.resubmission.SurvivorHistory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Passes the scheduler's decisions to this group's shards, and answers with their results. It lasts for one term.
 *
 * <p>A shard fetches only while it runs no resubmitted request, names a position after its last result, and accepts one
 * page per fetch. The page omits the requests that have run up to that position, so none runs twice.
 */
final class DecisionDispatcher {
    /** A shard that is slow or down delays the answer by at most this long. */
    private static final long ANSWER_TIMEOUT_MILLIS = 500;

    /** A request with one of these reasons may have run in an earlier resubmission. */
    private static final Set<SkipReason> VARIABLE_REASONS = Set.of(
            SkipReason.WRITE_CONFLICT,
            SkipReason.PRINCIPAL_CONTAINED,
            SkipReason.DEPENDENCY_SKIPPED,
            SkipReason.DEPENDENCY_PENDING);

    private static final class Batch {
        final Question.ExecuteDecisions question;
        final Consumer<Answer> onAnswer;
        final long deadlineMillis;
        final int committedEpoch;
        final Map<Integer, Long> servedFetchIds = new HashMap<>();
        boolean dirty = true;
        boolean reading;

        Batch(Question.ExecuteDecisions question, Consumer<Answer> onAnswer, long deadlineMillis, int committedEpoch) {
            this.question = question;
            this.onAnswer = onAnswer;
            this.deadlineMillis = deadlineMillis;
            this.committedEpoch = committedEpoch;
        }
    }

    /** {@code pages} has an entry for each shard with an unsatisfied decision, which is empty unless it is due. */
    private record Snapshot(List<ResubmissionResult> results, Map<Integer, List<Candidate>> pages) {}

    private final GroupTerm term;
    private final SurvivorReads reads;
    private final Map<Integer, StreamMessage.FetchCandidates> fetches = new TreeMap<>();
    private @Nullable Batch batch;

    DecisionDispatcher(GroupTerm term, SurvivorReads reads) {
        this.term = term;
        this.reads = reads;
    }

    void clear() {
        fetches.clear();
        batch = null;
    }

    boolean hasBatch() {
        return batch != null;
    }

    boolean hasTraits(int shardId) {
        return fetches.containsKey(shardId);
    }

    /** Returns the traits that the shards have reported, for use on any thread. */
    IntFunction<ServiceTraits> copyTraits() {
        Map<Integer, ServiceTraits> traits = new HashMap<>();
        fetches.forEach((shardId, fetch) -> traits.put(shardId, fetch.traits()));
        return shardId -> traits.getOrDefault(shardId, ServiceTraits.EMPTY);
    }

    void onFetch(int shardId, StreamMessage.FetchCandidates fetch) {
        if (fetch.position() <= term.state.getStream(shardId).endPosition()
                && !fetch.equals(fetches.put(shardId, fetch))
                && batch != null) {
            batch.dirty = true;
            reconcile();
        }
    }

    void startBatch(Question.ExecuteDecisions question, Consumer<Answer> onAnswer) {
        long deadlineMillis = term.node.getMonotonicMillis() + ANSWER_TIMEOUT_MILLIS;
        batch = new Batch(question, onAnswer, deadlineMillis, term.state.getEpoch());
        reconcile();
    }

    void reconcile() {
        Batch current = batch;
        Policy policy = term.state.getPolicy();
        Policy.ResubmissionOrder order = policy.resubmission();
        if (current == null || order == null || current.reading || !(current.dirty || isOverdue(current))) {
            return;
        }
        current.dirty = false;
        current.reading = true;
        Map<Integer, Long> fetchIds = new HashMap<>();
        fetches.forEach((shardId, fetch) -> {
            if (fetch.shardEpoch() == current.committedEpoch && fetch.policyVersion() == policy.version()) {
                fetchIds.put(shardId, fetch.fetchId());
            }
        });
        boolean valid = order.requestsPerSecond() > 0 && policy.version() == current.question.policyVersion();
        Set<Integer> dueShardIds = new HashSet<>(valid ? fetchIds.keySet() : Set.of());
        dueShardIds.removeAll(current.servedFetchIds.keySet());
        List<Decision> decisions = current.question.decisions().stream()
                .map(decision -> skipIfResultMayBeLost(decision, order))
                .toList();
        reads.submit(
                current,
                history -> readSnapshot(history, decisions, fetchIds.keySet(), dueShardIds),
                snapshot -> onSnapshot(current, fetchIds, snapshot));
    }

    /** A run whose result is lost may have kept its steps in other groups, and executed its effects. */
    private Decision skipIfResultMayBeLost(Decision decision, Policy.ResubmissionOrder order) {
        boolean mayHaveRun = !(decision instanceof Decision.Skip skip) || VARIABLE_REASONS.contains(skip.reason());
        return mayHaveRun && term.state.getStreamLineages().getLossMillis(decision.shardId()) > order.firstStartMillis()
                ? new Decision.Skip(decision.originalId(), decision.shardId(), SkipReason.RESULT_UNKNOWN)
                : decision;
    }

    /** Only {@code fetchingShardIds} are known to run no request that they started under an earlier policy or epoch. */
    private static Snapshot readSnapshot(
            SurvivorHistory history,
            List<Decision> decisions,
            Set<Integer> fetchingShardIds,
            Set<Integer> dueShardIds) {
        List<ResubmissionResult> results = new ArrayList<>();
        Map<Integer, List<Decision>> unsatisfied = new TreeMap<>();
        LongFunction<@Nullable ResubmissionResult> findResult = history.loadResults();
        for (Decision decision : decisions) {
            ResubmissionResult result = findResult.apply(decision.originalId());
            if (result != null
                    && decision.isSatisfiedBy(result)
                    && (result instanceof ResubmissionResult.Ran || fetchingShardIds.contains(decision.shardId()))) {
                results.add(result);
            } else {
                unsatisfied
                        .computeIfAbsent(decision.shardId(), _ -> new ArrayList<>())
                        .add(decision);
            }
        }
        Map<Integer, List<Candidate>> pages = new TreeMap<>();
        unsatisfied.forEach((shardId, remaining) ->
                pages.put(shardId, dueShardIds.contains(shardId) ? history.readCandidates(remaining) : List.of()));
        return new Snapshot(results, pages);
    }

    private void onSnapshot(Batch current, Map<Integer, Long> fetchIds, Snapshot snapshot) {
        if (!current.equals(batch)) {
            return;
        }
        current.reading = false;
        boolean waiting = false;
        for (Map.Entry<Integer, List<Candidate>> page : snapshot.pages.entrySet()) {
            Long fetchId = fetchIds.get(page.getKey());
            if (fetchId != null && !page.getValue().isEmpty()) {
                current.servedFetchIds.put(page.getKey(), fetchId);
                term.node.send(page.getKey(), new StreamMessage.CandidatePage(fetchId, page.getValue()));
            }
            // A new fetch means that the shard has finished with its page.
            waiting |= fetchId == null || fetchId.equals(current.servedFetchIds.getOrDefault(page.getKey(), fetchId));
        }
        if (waiting && !isOverdue(current)) {
            reconcile();
        } else {
            batch = null;
            current.onAnswer.accept(new Answer.Results(snapshot.results));
        }
    }

    private boolean isOverdue(Batch current) {
        return term.node.getMonotonicMillis() >= current.deadlineMillis;
    }
}
