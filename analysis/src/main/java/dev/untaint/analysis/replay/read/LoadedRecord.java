package dev.untaint.analysis.replay.read;

import dev.untaint.analysis.replay.access.StepAccesses;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.StepDetails;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.replay.CallAddress;
import dev.untaint.model.replay.StepOrder;
import dev.untaint.model.topology.ShardInfo;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A decoded step or compensation record. Thread-safe. */
public final class LoadedRecord {
    private static final int OVERHEAD_BYTES = 600;
    private static final int OP_BYTES = 200;

    public final long offset;
    public final long position;
    public final String service;
    public final String key;
    public final StepOrder order;

    /** Null for a compensation record. */
    public final StreamRecord.@Nullable Step step;

    /** A compensation record has a put for each change. */
    public final List<Op> ops;

    /** An estimate of the heap that this uses. */
    public final long byteCount;

    final int shardId;
    private volatile @Nullable StepAccesses accesses;

    LoadedRecord(long offset, long position, ShardInfo shard, StreamRecord record, int encodedBytes) {
        this.offset = offset;
        this.position = position;
        service = shard.service();
        shardId = shard.id();
        if (record instanceof StreamRecord.Compensated compensated) {
            step = null;
            key = compensated.key();
            order = StepOrder.create(compensated.epoch(), 0);
            ops = compensated.changes().stream()
                    .<Op>map(change -> new Op.Put(change.field(), change.before(), change.after()))
                    .toList();
        } else {
            step = (StreamRecord.Step) record;
            key = step.key();
            order = StepOrder.create(step.epoch(), step.timestamp() == Timestamps.NONE ? position : step.timestamp());
            ops = step.ops();
        }
        byteCount = OVERHEAD_BYTES + (long) OP_BYTES * ops.size() + encodedBytes;
    }

    public StreamRecord.Step getStep() {
        return Objects.requireNonNull(step);
    }

    /** Returns whether the step belongs to no call tree: it has no details, or no handler ran for it. */
    public boolean isStandalone() {
        return getStep().timestamp() == Timestamps.NONE || lacksHandler();
    }

    /** Returns whether the shard itself made the step. Only such a step has a negative call path in a record. */
    public boolean lacksHandler() {
        return lacksHandler(getStep().callPath());
    }

    private static boolean lacksHandler(String recordedPath) {
        return recordedPath.startsWith("-");
    }

    /** Returns the path of the step's call. A standalone step is a call of its own, with a name that no other has. */
    public String getCallPath() {
        return getCallPath(getStep().callPath(), getStep().timestamp(), shardId, position);
    }

    static String getCallPath(String recordedPath, long timestamp, int shardId, long position) {
        if (timestamp == Timestamps.NONE) {
            return "@" + shardId + ":" + position;
        }
        // Unlike its position, a step keeps its timestamp when a split copies it.
        return lacksHandler(recordedPath) ? "@" + timestamp : recordedPath;
    }

    /**
     * Returns whether the ops lack an emit, as up to schema version 11, for which no rerun can account. One that has
     * repeated an effect stays valid while its call repeats it, and a root call runs whenever its request does.
     */
    public boolean hasWithheldEmit() {
        return getStep().listOmittedEmits().stream()
                .anyMatch(emit -> emit.isListed()
                        || emit.pairing() == null
                        || !getStep().callPath().isEmpty());
    }

    public StepAccesses getAccesses() {
        StepAccesses known = accesses;
        if (known == null) {
            known = StepAccesses.ofRecord(ops);
            accesses = known;
        }
        return known;
    }

    public CallAddress getCallAddress() {
        return new CallAddress(service, key, getStep().request().id(), getCallPath());
    }

    public boolean hasOutputs() {
        for (Op op : ops) {
            if (op instanceof Op.Write || op instanceof Op.Send || op instanceof Op.Emit) {
                return true;
            }
        }
        return false;
    }

    /**
     * Returns whether this has the reads of an aborted step of a keyed command, which runs that step again. The next
     * record of the call supersedes it.
     */
    public boolean isAbortedAttempt() {
        StepDetails details = getStep().details();
        return details.keyedRun() != null && details.resumePoint() == null && details.incomplete();
    }
}
