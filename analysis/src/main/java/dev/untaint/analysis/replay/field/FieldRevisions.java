package dev.untaint.analysis.replay.field;

import dev.untaint.analysis.replay.read.ReplayRefusedException;
import dev.untaint.model.record.ByteSlice;
import dev.untaint.model.record.Terms;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.FieldBase;
import dev.untaint.model.replay.FieldRevision;
import dev.untaint.model.replay.StepOrder;
import dev.untaint.model.step.Limits;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Builds the revisions of the fields of one partition, when no fold is pending. One thread uses it at a time. */
public final class FieldRevisions {
    /** A field with more nodes gets one range of dirty positions. */
    private static final int MAX_LISTED_NODES = 4_096;

    /** For the real and the clean value together. */
    private static final int MAX_VALUE_BYTES = 24 << 20;

    private final FieldScope scope;
    private final Map<FieldState, FieldBase> bases = new LinkedHashMap<>();
    private long dirtyCount;

    public FieldRevisions(FieldScope scope) {
        this.scope = scope;
    }

    public long getDirtyCount() {
        return dirtyCount;
    }

    /** Returns the fields that earlier repairs had changed before their {@link FieldRevision#firstChange}. */
    public Collection<FieldBase> getBases() {
        return bases.values();
    }

    /** Returns the encoded revision of a field from {@link FieldScope#changedFields}, or null if it is the last one. */
    public byte @Nullable [] updateRevision(FieldState field) {
        field.listed = false;
        scope.workCount++;
        if (field.changedNodeCount == 0 && field.revisionHash == 0) {
            return null;
        }
        FieldRevision revision = createRevision(field);
        if ((long) Limits.getValueBytes(revision.real()) + Limits.getValueBytes(revision.clean()) > MAX_VALUE_BYTES) {
            throw new ReplayRefusedException("the present and the corrected value of " + field.describe() + " exceed "
                    + (MAX_VALUE_BYTES >> 20) + " MiB");
        }
        dirtyCount += (revision.isDirty() ? 1 : 0) - (field.revisionDirty ? 1 : 0);
        field.revisionDirty = revision.isDirty();
        byte[] encoded = FieldRevision.CODEC.encode(revision);
        long previousHash = field.revisionHash;
        field.revisionHash = ByteSlice.computeHash(0, encoded) | 1;
        return field.revisionHash == previousHash ? null : encoded;
    }

    private FieldRevision createRevision(FieldState field) {
        FieldNode first = field.nodes.findCeiling(field.firstChange);
        while (field.changedNodeCount > 0 && first != null && !first.changesWrites) {
            first = first.next;
        }
        DirtyValue base = field.changedNodeCount == 0 || first == null ? null : field.getEntry(first);
        bases.compute(
                field,
                (_, _) -> base == null
                        ? null
                        : new FieldBase(
                                Terms.hashService(field.key.name.service()),
                                field.key.name.key(),
                                field.name,
                                base.recorded(),
                                base.corrected()));
        FieldNode last = field.nodes.getLast();
        if (field.changedNodeCount == 0 || first == null || last == null) {
            return new FieldRevision(field.name, Value.ABSENT, Value.ABSENT, 0, StepOrder.MAX, new long[0]);
        }
        CounterState counter = field.counter;
        Value real = counter != null
                ? new Value.Int(counter.summary.lastValue)
                : last.exit == null ? Value.ABSENT : last.exit.recorded();
        Value clean =
                counter != null ? counter.getEndValue() : last.exit == null ? Value.ABSENT : last.exit.corrected();
        boolean isDirty = !real.equals(clean);
        long[] positions = counter != null || field.nodes.size() > MAX_LISTED_NODES
                ? new long[] {first.position, isDirty ? Long.MAX_VALUE : last.position}
                : listDirtyPositions(first);
        if (!isDirty) {
            return new FieldRevision(field.name, Value.ABSENT, Value.ABSENT, 0, first.order, positions);
        }
        long version = real instanceof Value.Absent
                ? 0
                : counter != null ? counter.summary.lastWritePosition : findVersion(field, last);
        return new FieldRevision(field.name, real, clean, version, first.order, positions);
    }

    /** Within a dirty range, every record has a node. */
    private long findVersion(FieldState field, FieldNode last) {
        FieldNode node = last;
        for (int count = 0;
                count < MAX_LISTED_NODES && node != null && node.exit != null;
                count++, node = node.previous) {
            if (node.recordedAfter != null) {
                return node.position;
            }
        }
        return scope.values
                .getFieldBefore(field.key.name, field.name, scope.context.endOffset)
                .version();
    }

    private static long[] listDirtyPositions(FieldNode first) {
        LongArrayList positions = new LongArrayList();
        for (FieldNode node = first; node != null; node = node.next) {
            boolean isDirty = node.exit != null && !node.exit.corrected().equals(node.exit.recorded());
            if (isDirty == (positions.size() % 2 == 0)) {
                positions.add(node.position);
            }
        }
        if (positions.size() % 2 != 0) {
            positions.add(Long.MAX_VALUE);
        }
        return positions.toLongArray();
    }
}
