package dev.untaint.analysis.report.worklist;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.analysis.history.Index;
import dev.untaint.analysis.history.RevisionLog;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RecordedOutput;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Terms;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.replay.CallRevision;
import dev.untaint.model.replay.KeyRevision;
import dev.untaint.model.topology.Topology;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds how clients' commands have ended, live and in replays. One thread uses it at a time. */
final class ConsequenceOutcomes {
    enum Result {
        SUCCEEDED,
        FAILED,
        FAILED_AFTER_STEP;

        static Result classifyOutcome(Outcome outcome, boolean hasOneStep) {
            if (outcome == Outcome.OK) {
                return SUCCEEDED;
            }
            return hasOneStep ? FAILED : FAILED_AFTER_STEP;
        }
    }

    /** A key with fewer revisions is read again for each command, which bounds {@link #loadedKeys}. */
    private static final int MIN_CACHED_REVISIONS = 16;

    private final History history;
    private final Topology topology;
    private final List<Closure> closures;
    private final long endOffset;
    private final int lastReplayEpoch;
    private final HistoryReader reader;
    private final Set<List<String>> loadedKeys = new HashSet<>();

    /** By request that fails in a replay, and by epoch from then on, how it ends. */
    private final Map<Long, Map<Integer, Result>> failuresByRequestId = new HashMap<>();

    ConsequenceOutcomes(History history, Topology topology, List<Closure> closures, long endOffset) {
        this.history = history;
        this.topology = topology;
        this.closures = closures;
        this.endOffset = endOffset;
        lastReplayEpoch = closures.stream()
                .filter(Closure::isReplay)
                .mapToInt(Closure::epoch)
                .max()
                .orElse(0);
        reader = history.createReader();
    }

    /** Returns null if the request has no last step from {@code fromOffset} on: it is running, or was aborted. */
    @Nullable Outcome findLiveOutcome(long requestId, long fromOffset) {
        Outcome[] outcome = new Outcome[1];
        history.find(Index.REQUEST, Terms.ofRequest(requestId), fromOffset, endOffset, stored -> {
            if (stored.record() instanceof StreamRecord.Step step
                    && step.request().id() == requestId) {
                outcome[0] = step.outcome();
            }
            return outcome[0] == null;
        });
        return outcome[0];
    }

    /** Returns, by the epochs that revise the command, how it ends. It may omit those before the first failure. */
    Map<Integer, Result> findReplayFailures(String service, StreamRecord.Step first) {
        List<String> key = List.of(service, first.key());
        if (first.epoch() < lastReplayEpoch && !loadedKeys.contains(key)) {
            int[] revisionCount = {0};
            RevisionLog.visitKey(reader, topology, closures, service, first.key(), endOffset, record -> {
                if (record instanceof StreamRecord.Revised revised) {
                    for (CallRevision call :
                            KeyRevision.decode(revised.revision()).calls()) {
                        revisionCount[0]++;
                        addRevision(revised.epoch(), call);
                    }
                }
            });
            if (revisionCount[0] >= MIN_CACHED_REVISIONS) {
                loadedKeys.add(key);
            }
        }
        return failuresByRequestId.getOrDefault(first.request().id(), Map.of());
    }

    private void addRevision(int epoch, CallRevision call) {
        RecordedOutput output = call.changes().outputAfter();
        Result result = Result.classifyOutcome(
                output == null ? Outcome.OK : output.outcome(), call.orders().size() == 1);
        if (call.path().isEmpty()
                && (result != Result.SUCCEEDED
                        || failuresByRequestId.containsKey(call.request().id()))) {
            Map<Integer, Result> failures =
                    failuresByRequestId.computeIfAbsent(call.request().id(), _ -> new HashMap<>());
            switch (call.kind()) {
                case ORIGINAL, RERUN -> failures.put(epoch, result);
                case UNCHANGED, REMOVED -> failures.remove(epoch);
            }
        }
    }
}
