package dev.untaint.analysis.replay.field;

import dev.untaint.analysis.replay.access.Access;
import dev.untaint.analysis.replay.read.EngineMemory;
import dev.untaint.analysis.replay.read.KeyName;
import dev.untaint.analysis.replay.read.RecordReader;
import dev.untaint.analysis.replay.read.RecordedValues;
import dev.untaint.analysis.replay.read.ReplayContext;
import dev.untaint.analysis.trace.collection.ByteArena;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.codec.Codec;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.LegacyOperationFields;
import dev.untaint.model.repair.ReplayProgress;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** What the fields of one partition share, and what they have found. One thread uses it at a time. */
public final class FieldScope {
    /** A write of a request that has read the field before, and has run again. */
    public record ChangedLink(ReplayProgress.Chain chain, long timestamp) {}

    private record QueueEntry(long timestamp, FoldTask task) implements Comparable<QueueEntry> {
        @Override
        public int compareTo(QueueEntry other) {
            return Long.compare(timestamp, other.timestamp);
        }
    }

    private static final int MAX_INTERNED_NAMES = 1_024;
    private static final int MAX_KEPT_BUFFER_BYTES = 64 << 10;

    public final ReplayContext context;
    public final EngineMemory.Account account;
    public final RecordReader records;
    public final RecordedValues values;
    public final LegacyOperationFields legacyOperationFields = new LegacyOperationFields();
    public final ArrayDeque<Suspect> suspects = new ArrayDeque<>();

    /** The fields whose revision may be outdated. */
    public final ArrayDeque<FieldState> changedFields = new ArrayDeque<>();

    /** The fields that may need an executor. */
    public final ArrayDeque<FieldState> unevaluatedFields = new ArrayDeque<>();

    /** An estimate of the heap that the partition retains. */
    public long byteCount;

    /** One unit is about one record read. */
    public long workCount;

    /** The end of the time window. */
    public long maxFoldedTimestamp = Long.MAX_VALUE;

    public long maxSpeculatedTimestamp = Long.MAX_VALUE;

    /** Counts the engine's outputs. The items of a key between two outputs share a task. */
    public long outputNumber;

    final LongPredicate isRemoved;

    /** Those that have a guess. */
    final Set<ShiftedPuts> guessingFields = new LinkedHashSet<>();

    /** For {@link DeferredAccesses}. */
    final ByteArena deferredArena;

    private final PriorityQueue<QueueEntry> queue = new PriorityQueue<>();
    private final Map<String, String> names = new HashMap<>();
    private @Nullable ChangedLink oldestChangedLink;
    private ByteWriter buffer = new ByteWriter();

    /** {@code isRemoved} tests a request id against the corrected history. */
    public FieldScope(ReplayContext context, LongPredicate isRemoved) {
        this.context = context;
        this.isRemoved = isRemoved;
        deferredArena = new ByteArena(context.allocator);
        account = context.memory.new Account();
        records = new RecordReader(context, account);
        values = new RecordedValues(context, records);
    }

    /** Returns the timestamp of the first step that waits for a fold, or {@link Long#MAX_VALUE}. */
    public long getFirstTimestamp() {
        for (QueueEntry first; (first = queue.peek()) != null; queue.remove()) {
            if (first.timestamp == first.task.queuedTimestamp) {
                return first.timestamp;
            }
        }
        return Long.MAX_VALUE;
    }

    /** Advances the first fold. Returns false if none waits at or before {@code maxTimestamp}. */
    public boolean advanceFirst(long maxTimestamp) {
        long timestamp = getFirstTimestamp();
        if (timestamp > maxTimestamp || timestamp == Long.MAX_VALUE) {
            return false;
        }
        FoldTask task = queue.remove().task;
        task.queuedTimestamp = Long.MAX_VALUE;
        workCount++;
        task.advance(maxTimestamp);
        return true;
    }

    /** Returns the heap that the byte strings of {@code access} take. */
    long countHeapBytes(@Nullable Access access) {
        return context.memory.budget.countHeapBytes(FieldNode.countContentBytes(access));
    }

    /** Returns the heap that {@code value} takes, if it is a byte string. */
    long countHeapBytes(@Nullable Value value) {
        return value instanceof Value.Bytes ? context.memory.budget.countHeapBytes(FieldNode.countBytes(value)) : 0;
    }

    void addChangedLink(FieldState field, long timestamp) {
        if (oldestChangedLink == null || timestamp < oldestChangedLink.timestamp) {
            KeyName key = field.getKeyName();
            oldestChangedLink =
                    new ChangedLink(new ReplayProgress.Chain(key.service(), key.key(), field.name), timestamp);
        }
    }

    /** Returns the oldest since the last call, if any. */
    public @Nullable ChangedLink takeOldestChangedLink() {
        ChangedLink link = oldestChangedLink;
        oldestChangedLink = null;
        return link;
    }

    /** Returns whether the folds rest on a put that no call has checked. */
    public boolean hasGuesses() {
        return !guessingFields.isEmpty();
    }

    public void discardGuesses() {
        List.copyOf(guessingFields).forEach(ShiftedPuts::refuteGuesses);
    }

    /** Returns an equal string, which for a frequent field name or call path is a shared one. */
    public String internName(String name) {
        return names.size() < MAX_INTERNED_NAMES
                ? names.computeIfAbsent(name, _ -> name)
                : names.getOrDefault(name, name);
    }

    /** The result is valid until the next call. */
    public <T> ByteWriter encodeTemporarily(Codec<T> codec, T value) {
        ByteWriter writer = buffer;
        writer.clear();
        codec.write(writer, value);
        buffer = writer.size() > MAX_KEPT_BUFFER_BYTES ? new ByteWriter() : writer;
        return writer;
    }

    public <T> byte[] encode(Codec<T> codec, T value) {
        return encodeTemporarily(codec, value).toByteArray();
    }

    void schedule(FoldTask task, long timestamp) {
        if (timestamp < task.queuedTimestamp) {
            task.queuedTimestamp = timestamp;
            queue.add(new QueueEntry(timestamp, task));
        }
    }
}
