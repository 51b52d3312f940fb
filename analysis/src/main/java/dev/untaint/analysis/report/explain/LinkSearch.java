package dev.untaint.analysis.report.explain;

import dev.untaint.analysis.fold.EventBlock;
import dev.untaint.analysis.fold.FoldState;
import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.analysis.history.Index;
import dev.untaint.analysis.report.scan.ClosureScan;
import dev.untaint.analysis.trace.closure.TraceContext;
import dev.untaint.analysis.trace.read.EventLoader;
import dev.untaint.analysis.trace.read.FieldName;
import dev.untaint.analysis.trace.read.FoldStarts;
import dev.untaint.model.record.ByteSlice;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.StoredRecord;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Terms;
import dev.untaint.model.repair.Pin;
import dev.untaint.model.topology.ShardInfo;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;

/**
 * Finds the observation in one log group through which a member depends on its cause. The closure has only their ids,
 * and they may share fields that tainted nobody, so each shared field is folded up to the member's step. One thread
 * uses it at a time.
 */
public final class LinkSearch {
    private static final int MAX_RECORDS_PER_FOLD = 200_000;

    /** An add differs only if it no longer applies, and a shared counter has many writes. */
    private static final int MAX_RECORDS_PER_ADD_FOLD = 1_000;

    private static final int MAX_RECORDS_PER_SEARCH = 2_000_000;
    private static final long MAX_CACHED_BYTES = 32 << 20;

    /** What a fold says about an observation, the strongest evidence first. */
    public enum Evidence {
        /** It differs without the closure, and the cause is the last member that wrote the field. */
        DIFFERS_BY_CAUSE,
        DIFFERS,
        /** The fold reached its limit, or only a shard can evaluate the clean value. */
        UNDECIDED,
        /** It can differ only without a part of the closure, if the members' writes cancel out. */
        EQUAL,
        /** An add that is not known to differ. */
        ADD_APPLIES;

        public boolean isProof() {
            return this == DIFFERS_BY_CAUSE || this == DIFFERS;
        }
    }

    /** An observation of the member, and the last write of its cause to that field before it. */
    public record Link(ShardInfo shard, String key, Op read, Op.Write write, Evidence evidence) {}

    private record ShardKey(int shardId, String key) {}

    /** {@code eventCount} is the number of the step's ops on the field, up to {@code read}. */
    private record Observation(ShardKey key, String field, long offset, Op read, int eventCount, long writeOffset) {}

    private record Rated(Observation observation, Evidence evidence) {}

    private final TraceContext context;
    private final EventLoader loader;
    private final HistoryReader reader;
    private final long fromOffset;
    private int remainingRecordCount = MAX_RECORDS_PER_SEARCH;

    /** Throws {@link MemoryBudgetException} if the scan's memory has no room for the members. */
    public LinkSearch(ClosureScan scan) {
        context = scan.createContext();
        loader = new EventLoader(context);
        reader = scan.history().createReader();
        fromOffset = scan.closure().firstOffset();
    }

    /** Returns the strongest link, and then the strongest of another field, which shows whether the first is unique. */
    public List<Link> findLinks(long memberId, long causeId) {
        List<Rated> candidates = new ArrayList<>();
        for (Observation observation : listObservations(memberId, findWrites(causeId))) {
            candidates.add(new Rated(observation, rateObservation(observation, causeId)));
            if (candidates.getLast().evidence == Evidence.DIFFERS_BY_CAUSE) {
                break;
            }
        }
        loader.clearLargeRecords();
        candidates.sort(Comparator.comparing(Rated::evidence));
        Set<List<Object>> fields = new HashSet<>();
        return candidates.stream()
                .filter(candidate -> fields.add(List.of(candidate.observation.key, candidate.observation.field)))
                .limit(2)
                .flatMap(candidate -> createLink(candidate).stream())
                .toList();
    }

    /** Returns the offsets of a request's writes, by key and field. */
    private Map<ShardKey, Map<String, NavigableSet<Long>>> findWrites(long requestId) {
        Map<ShardKey, Map<String, NavigableSet<Long>>> writes = new HashMap<>();
        visitSteps(requestId, (stored, step) -> {
            for (Op op : step.ops()) {
                String service = context.topology.getShard(stored.shardId()).service();
                if (op instanceof Op.Write write && !context.job.pins().contains(new Pin(service, write.field()))) {
                    writes.computeIfAbsent(new ShardKey(stored.shardId(), step.key()), _ -> new LinkedHashMap<>())
                            .computeIfAbsent(write.field(), _ -> new TreeSet<>())
                            .add(stored.offset());
                }
            }
        });
        return writes;
    }

    private List<Observation> listObservations(long requestId, Map<ShardKey, Map<String, NavigableSet<Long>>> writes) {
        List<Observation> observations = new ArrayList<>();
        visitSteps(requestId, (stored, step) -> {
            ShardKey key = new ShardKey(stored.shardId(), step.key());
            Map<String, NavigableSet<Long>> fields = writes.getOrDefault(key, Map.of());
            Map<String, Integer> eventCounts = new HashMap<>();
            for (Op op : step.ops()) {
                for (String field : selectFields(op, fields.keySet())) {
                    int eventCount = eventCounts.merge(field, 1, Integer::sum);
                    Long writeOffset = Objects.requireNonNull(fields.get(field)).lower(stored.offset());
                    if (observations.size() == MAX_RECORDS_PER_FOLD) {
                        return;
                    } else if (writeOffset != null && !(op instanceof Op.Put || op instanceof Op.Apply)) {
                        observations.add(new Observation(key, field, stored.offset(), op, eventCount, writeOffset));
                    }
                }
            }
        });
        return observations;
    }

    private static Set<String> selectFields(Op op, Set<String> fields) {
        return switch (op) {
            case Op.GetAll _ -> fields;
            case Op.FieldOp fieldOp when fields.contains(fieldOp.field()) -> Set.of(fieldOp.field());
            default -> Set.of();
        };
    }

    private Evidence rateObservation(Observation observation, long causeId) {
        boolean isAdd = observation.read instanceof Op.Add;
        int maxCount = Math.min(isAdd ? MAX_RECORDS_PER_ADD_FOLD : MAX_RECORDS_PER_FOLD, remainingRecordCount);
        long serviceHash = context.getServiceHash(observation.key.shardId);
        FieldName name = new FieldName(
                serviceHash,
                observation.key.key.getBytes(StandardCharsets.UTF_8),
                observation.field.getBytes(StandardCharsets.UTF_8),
                ByteSlice.computeHash(serviceHash, observation.key.key));
        long startOffset = new FoldStarts(context.earlierClosures, loader).findStartOffset(name, fromOffset);
        LongArrayList offsets = new LongArrayList();
        reader.findOffsets(Index.FIELD, name.fieldTerm, true, startOffset, observation.offset, maxCount + 1, offsets);
        if (offsets.size() > maxCount) {
            return isAdd ? Evidence.ADD_APPLIES : Evidence.UNDECIDED;
        }
        remainingRecordCount -= offsets.size();
        FoldState state = context.earlierClosures.createInitialState(startOffset, name.field);
        for (int index = 0; index < offsets.size(); index++) {
            EventBlock record = loadRecord(name, offsets.getLong(index));
            record.applyStep(0, record.size(), state);
        }
        EventBlock step = loadRecord(name, observation.offset);
        boolean[] isUnevaluated = {false};
        if (step.observesDifference(
                0, Math.min(observation.eventCount, step.size()), state, _ -> isUnevaluated[0] = true)) {
            if (isUnevaluated[0]) {
                return isAdd ? Evidence.ADD_APPLIES : Evidence.UNDECIDED;
            }
            return state.getCause() == causeId ? Evidence.DIFFERS_BY_CAUSE : Evidence.DIFFERS;
        }
        return isAdd ? Evidence.ADD_APPLIES : Evidence.EQUAL;
    }

    private EventBlock loadRecord(FieldName name, long offset) {
        if (loader.getAllocatedBytes() > MAX_CACHED_BYTES) {
            loader.clearLargeRecords();
        }
        EventBlock record = new EventBlock(offset, 1);
        loader.loadRecord(name, offset, record);
        return record;
    }

    /** Returns nothing if the write has expired since it was found. */
    private Optional<Link> createLink(Rated candidate) {
        Observation observation = candidate.observation;
        StoredRecord stored = reader.readRecord(observation.writeOffset);
        ShardInfo shard = context.topology.getShard(observation.key.shardId);
        List<Op> ops = stored == null ? List.of() : ((StreamRecord.Step) stored.record()).ops();
        return ops.reversed().stream()
                .filter(op -> op instanceof Op.Write write && write.field().equals(observation.field))
                .findFirst()
                .map(op -> new Link(shard, observation.key.key, observation.read, (Op.Write) op, candidate.evidence));
    }

    private void visitSteps(long requestId, BiConsumer<StoredRecord, StreamRecord.Step> visitor) {
        History history = context.history;
        history.find(Index.REQUEST, Terms.ofRequest(requestId), fromOffset, history.getEndOffset(), stored -> {
            if (stored.record() instanceof StreamRecord.Step step
                    && step.request().id() == requestId) {
                visitor.accept(stored, step);
            }
            return true;
        });
    }
}
