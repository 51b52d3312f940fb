package dev.untaint.analysis.report.change;

import dev.untaint.analysis.report.revision.RevisedKey;
import dev.untaint.analysis.report.revision.RevisionScan;
import dev.untaint.analysis.report.scan.ClosureScan;
import dev.untaint.analysis.report.scan.ReportMemory;
import dev.untaint.analysis.report.scan.ScanTasks;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.replay.CallRevision;
import dev.untaint.model.replay.Difference;
import dev.untaint.model.replay.FieldRevision;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The counterpart of {@link ClosurePreview} for the replay engine, whose revisions already have the clean values. */
final class RevisionPreview {
    /** The objects of a field, without the bytes of its name and values. */
    private static final int OBJECT_BYTES = 256;

    private final RevisedKey key;
    private final ReportMemory.Allocation allocation;
    private final Map<String, ClosurePreview.Field> fields = new LinkedHashMap<>();
    private long byteCount;

    private RevisionPreview(RevisedKey key, ReportMemory.Allocation allocation) {
        this.key = key;
        this.allocation = allocation;
    }

    /** Like {@link ClosurePreview#visitKeys}. A call counts only for the field in which it first sees a difference. */
    static void visitKeys(ClosureScan scan, Consumer<ScanTasks.Results<List<ClosurePreview.Field>>> visitor) {
        RevisionScan.visitKeys(
                scan,
                keys -> visitor.accept(action -> {
                    try (ReportMemory.Allocation allocation = scan.memory().createAllocation()) {
                        keys.forEach(key -> {
                            var preview = new RevisionPreview(key, allocation);
                            key.forEachRevision(preview::addCall, preview::addField);
                            if (!preview.fields.isEmpty()) {
                                action.accept(List.copyOf(preview.fields.values()));
                            }
                        });
                    }
                }));
    }

    private void addCall(CallRevision call) {
        Difference difference = call.changes().difference();
        if (difference != null && difference.kind() == Difference.Kind.FIELD) {
            ClosurePreview.Field field = getField(difference.field());
            putField(field.field(), field.currentValue(), field.compensation(), field.taintedRequests() + 1);
        }
    }

    private void addField(FieldRevision revision) {
        if (revision.toFeedItem(key.getKey()) instanceof FeedItem.Compensation compensation) {
            byteCount += compensation.getChangeBytes();
            putField(
                    revision.field(),
                    revision.real(),
                    compensation,
                    getField(revision.field()).taintedRequests());
        }
    }

    private ClosurePreview.Field getField(String name) {
        if (!fields.containsKey(name)) {
            byteCount += OBJECT_BYTES + name.length();
            putField(name, new Value.Absent(), null, 0);
        }
        return Objects.requireNonNull(fields.get(name));
    }

    private void putField(String name, Value current, FeedItem.@Nullable Compensation compensation, long readerCount) {
        fields.put(
                name, new ClosurePreview.Field(key.getShard(), key.getKey(), name, current, compensation, readerCount));
        allocation.growTo(byteCount);
    }
}
