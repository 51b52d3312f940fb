package dev.untaint.oracle;

import dev.untaint.oracle.ShardReplay.Change;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A replayed history, against which the caller checks what clients, reports and shards said. The check methods are
 * thread-safe and retain nothing, so their input can be streamed. They must have returned before {@link #finish}.
 */
public final class Verification {
    private final List<ShardHistory> shards;
    private final KeyDirectory keys;
    private final Members members;
    private final Violations violations;
    private final OperationEvaluator evaluator;
    private final long minAcknowledgedId;
    private final int stepCount;
    private final Parallelism parallelism;
    private final RequestTable requests;
    private final AtomicIntegerArray stepCounts;
    private final List<ShardReplay> replays;
    private final Map<ShardId, ShardReplay> replaysByShard = new HashMap<>();
    private final List<Verdict.RepairStatistics> statistics = new ArrayList<>();

    Verification(
            List<ShardRecords> records,
            KeyDirectory keys,
            Members members,
            RequestTable requests,
            OperationEvaluator evaluator,
            Violations violations,
            long minAcknowledgedId) {
        this.evaluator = evaluator;
        this.minAcknowledgedId = minAcknowledgedId;
        this.requests = requests;
        this.keys = keys;
        this.members = members;
        this.violations = violations;
        stepCount = Math.toIntExact(
                records.stream().mapToLong(shard -> shard.stepRequests.size()).sum());
        parallelism = Parallelism.forStepCount(stepCount);
        stepCounts = new AtomicIntegerArray(requests.getIndexLimit());
        shards = parallelism.mapElements(records, this::indexShard);
        replays = shards.stream()
                .map(shard -> new ShardReplay(shard, members, evaluator, violations))
                .toList();
        replays.forEach(replay -> replaysByShard.put(replay.getHistory().getId(), replay));
        parallelism
                .streamIndexes(replays.size())
                .forEach(index -> parallelism
                        .streamIndexes(shards.get(index).getFieldCount())
                        .forEach(replays.get(index)::foldField));
    }

    /** Rule 4 can be checked only if this verification {@code hasAllKeys}. */
    void checkRepairs(boolean hasAllKeys) {
        for (int epoch = 1; epoch <= members.getRepairCount(); epoch++) {
            int taintDepth = hasAllKeys
                    ? new Justification(epoch, members, evaluator, parallelism).check(replays, violations)
                    : 0;
            statistics.add(computeStatistics(epoch, taintDepth));
        }
    }

    private ShardHistory indexShard(ShardRecords records) {
        // In order of arrival, consecutive steps have nearby request indexes.
        for (int step = 0; step < records.stepRequests.size(); step++) {
            stepCounts.incrementAndGet(records.stepRequests.getInt(step));
        }
        return new ShardHistory(records, requests);
    }

    private Verdict.RepairStatistics computeStatistics(int epoch, int taintDepth) {
        var memberSteps = parallelism
                .streamIndexes(members.getCount())
                .filter(member -> members.getRemovalEpoch(member) == epoch)
                .map(stepCounts::get)
                .summaryStatistics();
        long changedFieldCount = replays.stream()
                .flatMap(replay -> Arrays.stream(replay.getChanges(epoch)))
                .filter(Objects::nonNull)
                .count();
        return new Verdict.RepairStatistics(
                (int) memberSteps.getCount(), memberSteps.getSum(), changedFieldCount, taintDepth);
    }

    /**
     * Checks a command that was answered with status 200.
     *
     * @param minStepCount the number of steps with operations that the client knows the command to have
     * @param responseEpoch the repair epoch of the response
     */
    public void checkAcknowledgement(long requestId, int minStepCount, int responseEpoch) {
        int request = requests.find(requestId);
        int recordedStepCount = request == RequestTable.NONE ? 0 : stepCounts.get(request);
        members.checkAcknowledgement(requestId, recordedStepCount, minStepCount, responseEpoch);
    }

    /** Checks one reported change of the repair of {@code epoch}. {@link #finish} reports the missing ones. */
    public void checkChange(int epoch, String service, String key, String field, Value before, Value after) {
        Change reported = new Change(before, after);
        Change expected = removeExpectedChange(epoch, keys.find(service, key), field);
        if (!reported.equals(expected)) {
            violations.add(
                    Check.CHANGES,
                    "repair " + epoch + " reports " + reported + " for " + service + "/" + key + " field '" + field
                            + "', expected " + (expected == null ? "no further change" : expected));
        }
    }

    private @Nullable Change removeExpectedChange(int epoch, KeyDirectory.@Nullable Location location, String name) {
        int field = location == null
                ? ShardHistory.NO_FIELD
                : getReplay(location).getHistory().findField(location.key(), name);
        if (location == null || field == ShardHistory.NO_FIELD) {
            return null;
        }
        @Nullable Change[] changes = getReplay(location).getChanges(epoch);
        synchronized (changes) {
            Change expected = changes[field];
            changes[field] = null;
            return expected;
        }
    }

    /** Passes the service and name of each key in the history to {@code action}, so that the caller can read it. */
    public void forEachKey(BiConsumer<String, String> action) {
        for (ShardHistory shard : shards) {
            for (int key = 0; key < shard.getKeyCount(); key++) {
                action.accept(shard.getId().service(), shard.getKeyName(key));
            }
        }
    }

    public long getKeyCount() {
        return shards.stream().mapToLong(ShardHistory::getKeyCount).sum();
    }

    /** Returns the fields that a key has at the end of the history without the closures. */
    public Map<String, Value> getExpectedValues(String service, String key) {
        Map<String, Value> values = new TreeMap<>();
        KeyDirectory.Location location = keys.find(service, key);
        if (location != null) {
            ShardReplay replay = getReplay(location);
            ShardHistory shard = replay.getHistory();
            int endField = shard.getFirstField(location.key() + 1);
            for (int field = shard.getFirstField(location.key()); field < endField; field++) {
                if (!replay.getFinalValue(field).equals(Value.ABSENT)) {
                    values.put(shard.getFieldName(field), replay.getFinalValue(field));
                }
            }
        }
        return values;
    }

    /** Checks all fields of one key, as read from its shard after the last step and the last repair. */
    public void checkFinalValues(String service, String key, Map<String, Value> actual) {
        Map<String, Value> expected = getExpectedValues(service, key);
        if (!expected.equals(actual)) {
            violations.add(Check.FINAL_VALUES, service + "/" + key + " holds " + actual + ", expected " + expected);
        }
    }

    /** Returns the size of the closure that key-granular tracking would give for the repair of {@code epoch}. */
    public int countKeyLevelSuspects(int epoch) {
        return KeyLevelClosure.countSuspects(epoch, shards, requests, members, parallelism);
    }

    /** Reports the changes that were not passed to {@link #checkChange}, and returns the verdict. Call it once. */
    public Verdict finish() {
        for (int epoch = 1; epoch <= members.getRepairCount(); epoch++) {
            for (ShardReplay replay : replays) {
                @Nullable Change[] changes = replay.getChanges(epoch);
                for (int field = 0; field < changes.length; field++) {
                    if (changes[field] != null) {
                        String name = replay.getHistory().describeField(field);
                        violations.add(Check.CHANGES, "repair " + epoch + " omits " + changes[field] + " of " + name);
                    }
                }
            }
        }
        return violations.createVerdict(stepCount, List.copyOf(statistics));
    }

    /** Takes the place of {@link #finish} for a slice, and writes the input of {@link SliceCombiner#addSlice}. */
    public void finishSlice(DataOutput output) throws IOException {
        Verdict verdict = finish();
        violations.writeTo(output);
        output.writeLong(verdict.stepCount());
        for (Verdict.RepairStatistics repair : verdict.repairs()) {
            output.writeLong(repair.memberStepCount());
            output.writeLong(repair.changedFieldCount());
        }
        members.writeFindings(output);
        for (int request = 0; request < stepCounts.length(); request++) {
            long requestId = stepCounts.get(request) == 0 ? RequestIds.NONE : requests.getRequestId(request);
            if (requestId != RequestIds.NONE && requestId >= minAcknowledgedId) {
                output.writeLong(requestId);
                output.writeInt(stepCounts.get(request));
            }
        }
        output.writeLong(RequestIds.NONE);
        output.writeInt(members.getRepairCount() * replays.size());
        for (int epoch = 1; epoch <= members.getRepairCount(); epoch++) {
            var justification = new Justification(epoch, members, evaluator, parallelism);
            for (ShardReplay replay : replays) {
                SliceCodec.writeShard(output, replay.getHistory(), justification.findRelevantFields(replay));
            }
        }
    }

    private ShardReplay getReplay(KeyDirectory.Location location) {
        return Objects.requireNonNull(replaysByShard.get(location.shard()));
    }
}
