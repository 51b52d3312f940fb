package dev.untaint.analysis.report.honest;

import dev.untaint.analysis.history.HistoryReader;
import dev.untaint.analysis.report.block.PartOutput;
import dev.untaint.analysis.report.block.ReportRow;
import dev.untaint.analysis.report.block.RowBlock.Category;
import dev.untaint.analysis.report.block.RowBlock.Kind;
import dev.untaint.analysis.report.block.RowBlockWriter;
import dev.untaint.analysis.report.revision.RevisedKey;
import dev.untaint.analysis.report.revision.RevisionScan;
import dev.untaint.analysis.report.scan.ClosureScan;
import dev.untaint.analysis.report.scan.GroupClosure;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.RecordView;
import dev.untaint.model.record.RecordedOutput;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.EngineRun;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.repair.Pin;
import dev.untaint.model.replay.CallChanges;
import dev.untaint.model.replay.CallRevision;
import dev.untaint.model.replay.HandlerVersion;
import dev.untaint.model.replay.Removal;
import dev.untaint.model.replay.StopReason;
import dev.untaint.model.selector.FoundRequest;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Lists what a repair does to the honest requests whose calls ran in one log group. It runs once, in parallel
 * tasks.
 */
public final class HonestScan {
    /** What {@link HonestSummary} needs. */
    public static final Set<Kind> SUMMARY_KINDS = Set.of(
            Kind.KEPT,
            Kind.CORRECTED,
            Kind.RESPONSE,
            Kind.STOPPED,
            Kind.PINNED_WRITE,
            Kind.MOVED,
            Kind.PIN_CANDIDATE,
            Kind.NEW_CHILD);

    private final GroupClosure source;
    private final ClosureScan scan;
    private final Set<Kind> kinds;
    private final PartOutput output;

    /** The closure of {@code source} and {@code scan} must lack the restored requests. */
    public HonestScan(GroupClosure source, ClosureScan scan, Set<Kind> kinds, PartOutput output) {
        this.source = source;
        this.scan = scan;
        this.kinds = EnumSet.copyOf(kinds);
        this.output = output;
    }

    public void run() {
        if (!kinds.equals(Set.of(Kind.PINNED_WRITE))) {
            RevisionScan.visitKeys(scan, keys -> {
                RowBlockWriter writer = output.createWriter();
                keys.forEach(key -> key.forEachCall(call -> addCall(writer, key, call)));
                writer.flush();
            });
        }
        if (kinds.contains(Kind.STOPPED)
                && source.group() == 0
                && scan.closure().engineRun() != null) {
            listStoppedIds();
        }
        if (kinds.contains(Kind.STOPPED) && source.mayLackRevisions()) {
            RowBlockWriter writer = output.createWriter();
            writer.addRequestId(Category.of(Kind.EXPIRED_REVISIONS), Ids.NONE);
            writer.flush();
        }
        if (kinds.contains(Kind.PINNED_WRITE) && !scan.closure().pins().isEmpty()) {
            scan.tasks().forEachMemberBatch(scan.closure(), members -> listPinnedWrites(scan.closure(), members));
            EngineRun run = scan.closure().engineRun();
            for (Closure earlier :
                    run != null && run.kind().hasTarget() ? List.<Closure>of() : scan.earlierClosures()) {
                scan.tasks().forEachMemberBatch(earlier.withoutEmits(), members -> listPinnedWrites(earlier, members));
            }
        }
    }

    private void addCall(RowBlockWriter writer, RevisedKey key, CallRevision call) {
        CallChanges changes = call.changes();
        long id = call.request().id();
        if (kinds.contains(Kind.CORRECTED)
                && changes.removal() == null
                && (changes.resultChanged() || hasChangedResponse(changes))) {
            writer.addRequestId(Category.of(Kind.CORRECTED), id);
        }
        Removal removal = changes.removal();
        if (!call.path().isEmpty()) {
            // Each record of format version 1 is a call of its own, so its request has no root call.
            if (kinds.contains(Kind.STOPPED)
                    && removal != null
                    && removal.stopReason() == StopReason.OLD_RECORD_FORMAT) {
                writer.addRequestId(Category.of(Kind.UNDESCRIBED_STOPPED, StopReason.OLD_RECORD_FORMAT.name()), id);
            }
            return;
        }
        FoundRequest request = key.describeRequest(call);
        String service = key.getShard().service();
        CallChanges.NewChild child = changes.newChild();
        if (child != null && child.added()) {
            if (kinds.contains(Kind.NEW_CHILD)) {
                var row = new ReportRow.NewChild(request, child, changes.outputAfter());
                writer.addRow(Category.of(Kind.NEW_CHILD, service, call.handler(), row.formatStatus()), row);
            }
        } else if (removal == null && call.kind() != CallRevision.Kind.REMOVED) {
            addKept(writer, service, call, request);
        } else if (kinds.contains(Kind.STOPPED)
                && removal != null
                && removal.stopReason() != null
                && isStop(removal.cause())) {
            HandlerVersion code =
                    Objects.requireNonNullElse(changes.unreproduced(), new HandlerVersion(service, call.handler(), ""));
            writer.addStopped(
                    Category.of(
                            Kind.STOPPED,
                            code.service(),
                            code.handler(),
                            removal.stopReason().name(),
                            code.version()),
                    call.getTimeMillis(),
                    new ReportRow.Stopped(id, request, removal.stopReason(), removal.pass(), changes.unreproduced()));
        }
        if (changes.move() != null) {
            addMoved(writer, request, changes.move());
        }
    }

    private void addKept(RowBlockWriter writer, String service, CallRevision root, FoundRequest request) {
        CallChanges changes = root.changes();
        var row = new ReportRow.Replayed(request, changes, hasChangedResponse(changes));
        if (kinds.contains(Kind.KEPT)) {
            writer.addRequestId(Category.of(Kind.KEPT, service, root.handler()), request.getId());
            if (row.isNewlyFailed()) {
                writer.addRequestId(Category.of(Kind.FAILED), request.getId());
            }
        }
        if (kinds.contains(Kind.REPLAYED)) {
            writer.addRow(Category.of(Kind.REPLAYED), row);
        }
        if (kinds.contains(Kind.RESPONSE) && row.responseChanged()) {
            writer.addRow(Category.of(Kind.RESPONSE, service, root.handler()), row);
        }
    }

    private void addMoved(RowBlockWriter writer, FoundRequest request, CallChanges.Move move) {
        if (kinds.contains(Kind.MOVED)) {
            writer.addRow(Category.of(Kind.MOVED), new ReportRow.Moved(request, move));
        }
        if (kinds.contains(Kind.PIN_CANDIDATE)) {
            move.pinCandidates()
                    .forEach(pin -> writer.addRequestId(
                            Category.of(Kind.PIN_CANDIDATE, pin.service(), pin.field()), request.getId()));
        }
    }

    private static boolean hasChangedResponse(CallChanges changes) {
        RecordedOutput before = changes.outputBefore();
        RecordedOutput after = changes.outputAfter();
        return before != null
                && after != null
                && (before.outcome() != after.outcome() || !Arrays.equals(before.body(), after.body()));
    }

    private static boolean isStop(long cause) {
        return cause == MemberBatch.STOPPED || cause == MemberBatch.ABORTED;
    }

    /** A request whose root call has no record has no revision either, but every group's closure has its id. */
    private void listStoppedIds() {
        RowBlockWriter writer = output.createWriter();
        for (MemberBatch batch : scan.closure().batches()) {
            for (int index = 0; index < batch.size(); index++) {
                if (isStop(batch.getCause(index))) {
                    StopReason reason = batch.getCause(index) == MemberBatch.ABORTED
                            ? StopReason.STILL_RUNNING
                            : StopReason.RECORD_INCOMPLETE;
                    writer.addRequestId(Category.of(Kind.UNDESCRIBED_STOPPED, reason.name()), batch.getId(index));
                }
            }
        }
        writer.flush();
    }

    /** Lists the writes of the requests that {@code closure} has removed. Of an earlier one, only those marked now. */
    private void listPinnedWrites(Closure closure, MemberBatch members) {
        boolean isEarlier = closure.epoch() < scan.closure().epoch();
        Set<Pin> pins = Set.copyOf(scan.closure().pins());
        RowBlockWriter writer = output.createWriter();
        HistoryReader log = scan.history().createReader();
        scan.visitWritingSteps(members, (offset, shard, projection) -> {
            Predicate<Op> isPinned =
                    op -> op instanceof Op.Write write && pins.contains(new Pin(shard.service(), write.field()));
            // The projection has no values.
            RecordView record =
                    ((StreamRecord.Step) projection.decode()).ops().stream().anyMatch(isPinned)
                            ? log.read(offset)
                            : null;
            if (record != null
                    && record.decode() instanceof StreamRecord.Step step
                    && (!isEarlier || isMarkedAfterRemoval(closure, step.request()))) {
                long cause = members.getCause(members.indexOf(step.request().id()));
                boolean marked = isEarlier
                        || cause == MemberBatch.MARKED
                        || (cause == MemberBatch.RETAINED
                                && scan.closure().selector().matches(step.request()));
                step.ops().stream()
                        .filter(isPinned)
                        .map(Op.Write.class::cast)
                        .forEach(write -> writer.addRow(
                                Category.of(
                                        Kind.PINNED_WRITE, shard.service(), write.field(), Boolean.toString(marked)),
                                new ReportRow.PinnedWrite(step.request(), marked, shard.service(), step.key(), write)));
            }
        });
        writer.flush();
    }

    private boolean isMarkedAfterRemoval(Closure earlier, RequestInfo request) {
        Closure removal = Closure.findRemoval(scan.earlierClosures(), request.id());
        return removal != null
                && removal.epoch() == earlier.epoch()
                && !scan.closure().contains(request.id())
                && scan.closure().selector().matches(request);
    }
}
