package dev.untaint.analysis.report.lost;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.Index;
import dev.untaint.analysis.report.block.PartOutput;
import dev.untaint.analysis.report.block.ReportRow;
import dev.untaint.analysis.report.block.RowBlock.Category;
import dev.untaint.analysis.report.block.RowBlock.Kind;
import dev.untaint.analysis.report.block.RowBlockWriter;
import dev.untaint.analysis.report.exposed.ExposedQueries;
import dev.untaint.analysis.report.revision.RevisionScan;
import dev.untaint.analysis.report.scan.ClosureScan;
import dev.untaint.analysis.report.scan.GroupClosure;
import dev.untaint.model.record.ByteSlice;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Terms;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.repair.EngineRun;
import dev.untaint.model.repair.MemberBatch;
import java.util.List;

/** One log group's two parts of a {@link LostReplyList}. Both identify a key by a hash, under its service. */
public final class LostReplyScan {
    private LostReplyScan() {}

    /** Lists the replies that surviving requests have lost since the repair's first request. */
    public static void listReplies(GroupClosure source, PartOutput output) {
        History history = source.history();
        long fromOffset = history.findFirstOffset(
                ExposedQueries.getFirstCorruptionMillis(source.closure(), source.earlierClosures()));
        RowBlockWriter writer = output.createWriter();
        for (int epoch = 1; epoch <= source.closure().epoch(); epoch++) {
            history.find(Index.REPAIR, Terms.ofRepair(epoch), fromOffset, history.getEndOffset(), stored -> {
                if (stored.record() instanceof StreamRecord.ReplyLost lost
                        && !source.isRemoved(lost.request().id())) {
                    boolean isRestored = source.findCause(lost.request().id()) == MemberBatch.RESTORED;
                    writer.addRequest(
                            Category.of(Kind.LOST_REPLY, lost.service(), Boolean.toString(isRestored)),
                            hashKey(lost.service(), lost.key()),
                            new ReportRow.LostReply(lost));
                }
                return true;
            });
        }
        writer.flush();
    }

    /** The result is positive, like an id. */
    private static long hashKey(String service, String key) {
        return ByteSlice.computeHash(service.hashCode(), key) >>> 1 | 1;
    }

    /**
     * Lists the keys that may have had another value than in the repaired history. They may repeat. A request that this
     * repair restores was on no earlier list, so the keys of the earlier repairs count for it too.
     */
    public static void listCorruptedKeys(ClosureScan scan, PartOutput output) {
        listKeys(scan, false, output);
        EngineRun run = scan.closure().engineRun();
        List<Closure> closures = run != null && run.kind().hasTarget() ? scan.earlierClosures() : List.of();
        for (int index = 0; index < closures.size(); index++) {
            listKeys(
                    new ClosureScan(
                            scan.history(),
                            scan.topology(),
                            closures.get(index),
                            closures.subList(0, index),
                            scan.tasks(),
                            scan.memory(),
                            true),
                    true,
                    output);
        }
    }

    private static void listKeys(ClosureScan scan, boolean isEarlier, PartOutput output) {
        if (scan.closure().engineRun() == null) {
            scan.tasks().forEachMemberBatch(scan.closure(), members -> {
                RowBlockWriter writer = output.createWriter();
                scan.visitWritingSteps(
                        members,
                        (_, shard, step) -> addCorruptedKey(
                                writer, shard.service(), step.getKey().toString(), isEarlier));
                writer.flush();
            });
            return;
        }
        RevisionScan.visitKeys(scan, keys -> {
            RowBlockWriter writer = output.createWriter();
            keys.forEach(key -> key.forEachField(field -> {
                if (field.dirtyPositions().length > 0) {
                    addCorruptedKey(writer, key.getShard().service(), key.getKey(), isEarlier);
                }
            }));
            writer.flush();
        });
    }

    private static void addCorruptedKey(RowBlockWriter writer, String service, String key, boolean isEarlier) {
        writer.addRequestId(
                Category.of(Kind.CORRUPTED_KEY, service, Boolean.toString(isEarlier)), hashKey(service, key));
    }
}
