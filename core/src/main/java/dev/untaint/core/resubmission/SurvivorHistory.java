package dev.untaint.core.resubmission;

import dev.untaint.core.cluster.Topology;
import dev.untaint.core.history.History;
import dev.untaint.core.history.HistoryReader;
import dev.untaint.core.history.Index;
import dev.untaint.core.history.Terms;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.Outcome;
import dev.untaint.core.record.RecordView;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.record.ResubmissionResult;
import dev.untaint.core.record.StoredRecord;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.record.TraceId;
import dev.untaint.core.repair.Closure;
import dev.untaint.core.repair.MemberBatch;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Answers a resubmission's questions from one group's history, for one set of committed closures. One background thread
 * uses it at a time. It caches what it has read, and nothing in it is durable.
 */
public final class SurvivorHistory {
    /** Beyond this many fields, the least recently used keys leave the cache. */
    private static final long MAX_CACHED_FIELDS = 500_000;

    private static final int PAGE_BYTES = 1 << 20;

    private record ServiceKey(String service, String key) {}

    private static final class CachedKey {
        final KeyWrites writes;
        long scannedOffset;

        CachedKey(ServiceKey key) {
            writes = new KeyWrites(key.service, key.key);
        }
    }

    private final History history;
    private final Topology topology;
    private final List<Closure> closures;
    private final LongOpenHashSet undoneIds = new LongOpenHashSet();
    private final RepairRecords repairRecords = new RepairRecords();
    private final LinkedHashMap<ServiceKey, CachedKey> keys = new LinkedHashMap<>(16, 0.75f, true);
    private long cachedFieldCount;
    private long repairRecordsOffset;

    public SurvivorHistory(History history, Topology topology, List<Closure> closures) {
        this.history = history;
        this.topology = topology;
        this.closures = closures;
        for (Closure closure : closures) {
            for (MemberBatch batch : closure.batches()) {
                Arrays.stream(batch.ids()).forEach(undoneIds::add);
            }
        }
    }

    /** Returns the surviving writes to a key, up to the end of the history. It is valid until the next call. */
    KeyWrites getKeyWrites(String service, String key) {
        CachedKey cached = keys.computeIfAbsent(new ServiceKey(service, key), CachedKey::new);
        cachedFieldCount -= cached.scannedOffset == 0 ? 0 : 1 + cached.writes.getFieldCount();
        long endOffset = history.getEndOffset();
        visitKeyWrites(service, key, cached.scannedOffset, endOffset, stored -> {
            if (stored.record() instanceof StreamRecord.Step step
                    && !isUndone(step.request().id())) {
                cached.writes.addStep(step, stored.position());
            }
        });
        cached.scannedOffset = endOffset;
        cachedFieldCount += 1 + cached.writes.getFieldCount();
        while (cachedFieldCount > MAX_CACHED_FIELDS && keys.size() > 1) {
            cachedFieldCount -= 1 + keys.pollFirstEntry().getValue().writes.getFieldCount();
        }
        return cached.writes;
    }

    /** Returns the surviving writes to as many of the first {@code keyNames} as fit a message. */
    public List<List<FieldWrites>> listKeyWrites(String service, List<String> keyNames) {
        List<List<FieldWrites>> writesByKey = new ArrayList<>();
        for (int fieldCount = 0; writesByKey.size() < keyNames.size() && fieldCount < KeyWrites.MAX_FIELDS; ) {
            writesByKey.add(
                    getKeyWrites(service, keyNames.get(writesByKey.size())).listFields());
            fieldCount += writesByKey.getLast().size();
        }
        return writesByKey;
    }

    /** Visits the key's writing steps and its compensations. */
    void visitKeyWrites(String service, String key, long fromOffset, long toOffset, Consumer<StoredRecord> visitor) {
        HistoryReader reader = history.createReader();
        reader.visitOffsets(Index.KEY, Terms.ofKey(service, key), true, fromOffset, toOffset, offset -> {
            RecordView view = reader.read(offset);
            if (view != null
                    && view.getKey().toString().equals(key)
                    && getService(reader.getShardId()).equals(service)) {
                visitor.accept(new StoredRecord(offset, reader.getShardId(), reader.getPosition(), view.decode()));
            }
            return true;
        });
    }

    /** Returns the footprints of those of the requests that this group knows. */
    public List<Footprint> describeRequests(
            Question.DescribeRequests question, IntFunction<ServiceTraits> traitsByShard) {
        RepairRecords records = getRepairRecords();
        List<Footprint> footprints = new ArrayList<>();
        for (long requestId : question.requestIds()) {
            var builder = new FootprintBuilder(
                    this, traitsByShard, requestId, question.roots(), records.getEffects(requestId));
            history.find(Index.REQUEST, Terms.ofRequest(requestId), 0, Long.MAX_VALUE, builder::addRecord);
            if (!builder.isEmpty()) {
                footprints.add(builder.build());
            }
        }
        return footprints;
    }

    /** Returns the last result of each undone request, up to the present end of the history. */
    public LongFunction<@Nullable ResubmissionResult> loadResults() {
        return getRepairRecords()::findResult;
    }

    /** Returns the candidates for as many of the first {@code decisions} as fit a page. */
    public List<Candidate> readCandidates(List<Decision> decisions) {
        List<Candidate> candidates = new ArrayList<>();
        long pageBytes = 0;
        for (Decision decision : decisions) {
            StreamRecord.Step step = findStep(decision.originalId(), candidate -> candidate.input() != null);
            if (step != null) {
                byte[] input = decision instanceof Decision.Run ? Objects.requireNonNull(step.input()) : new byte[0];
                RequestInfo request = step.request();
                candidates.add(new Candidate(
                        decision,
                        request.principal(),
                        request.traceId(),
                        step.key(),
                        step.handler(),
                        input,
                        step.details().keyedRun()));
                pageBytes += (long) input.length + step.key().length();
            } else if (decision instanceof Decision.Skip) {
                candidates.add(new Candidate(decision, "", TraceId.NONE, "", "", new byte[0], null));
            }
            if (pageBytes >= PAGE_BYTES) {
                break;
            }
        }
        return candidates;
    }

    StreamRecord.@Nullable Step findStep(long requestId, Predicate<StreamRecord.Step> condition) {
        List<StreamRecord.Step> found = new ArrayList<>(1);
        history.find(Index.REQUEST, Terms.ofRequest(requestId), 0, Long.MAX_VALUE, stored -> {
            if (stored.record() instanceof StreamRecord.Step step
                    && step.request().id() == requestId
                    && condition.test(step)) {
                found.add(step);
            }
            return found.isEmpty();
        });
        return found.isEmpty() ? null : found.getFirst();
    }

    public Answer trackRequests(Question.TrackRequests question) {
        RepairRecords records = getRepairRecords();
        var answer = new Answer.Tracked(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        for (long requestId : question.runningIds()) {
            Outcome outcome = records.findOutcome(requestId);
            if (outcome != null) {
                answer.ended().add(new Answer.Ended(requestId, outcome));
            }
        }
        for (long requestId : question.endedIds()) {
            if (records.hasConflicted(requestId)) {
                answer.conflictedIds().add(requestId);
            }
            history.find(Index.REQUEST, Terms.ofRequest(requestId), 0, Long.MAX_VALUE, stored -> {
                if (stored.record() instanceof StreamRecord.Step step
                        && step.request().id() == requestId) {
                    addTrackedSends(step, answer.sent());
                }
                return true;
            });
        }
        return answer;
    }

    /** Schema version 3 has no sender id, and no record of a descendant's end. Nor has an ordinary child. */
    private static void addTrackedSends(StreamRecord.Step step, List<Answer.Sent> sent) {
        Rerun rerun = step.request().rerun();
        if (rerun != null && rerun.senderId() != Ids.NONE && !step.callPath().equals(Rerun.SENDER_PATH)) {
            for (Op op : step.ops()) {
                if (op instanceof Op.Send send
                        && step.request().createChild(send.childId()).rerun() != null) {
                    Rerun child = Objects.requireNonNull(
                            step.request().createChild(send.childId()).rerun());
                    boolean replacesStarted = child.listDescendants(child.requestSite()).stream()
                            .anyMatch(Rerun.PriorDescendant::started);
                    sent.add(new Answer.Sent(step.request().id(), send.childId(), send.delayMillis(), replacesStarted));
                }
            }
        }
    }

    /** Returns the index, after extending it to the end of the history. */
    RepairRecords getRepairRecords() {
        long endOffset = history.getEndOffset();
        for (Closure closure : closures) {
            history.find(Index.REPAIR, Terms.ofRepair(closure.epoch()), repairRecordsOffset, endOffset, stored -> {
                repairRecords.addRecord(getService(stored.shardId()), stored.record());
                return true;
            });
        }
        repairRecordsOffset = endOffset;
        return repairRecords;
    }

    History getRecords() {
        return history;
    }

    List<Closure> getClosures() {
        return closures;
    }

    boolean isUndone(long requestId) {
        return undoneIds.contains(requestId);
    }

    String getService(int shardId) {
        return topology.getShard(shardId).service();
    }
}
