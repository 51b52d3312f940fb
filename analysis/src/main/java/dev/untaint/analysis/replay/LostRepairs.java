package dev.untaint.analysis.replay;

import dev.untaint.analysis.history.Index;
import dev.untaint.analysis.history.RevisionLog;
import dev.untaint.analysis.replay.message.EngineMessage;
import dev.untaint.analysis.replay.read.EarlierRepairs;
import dev.untaint.analysis.replay.read.RecordReader;
import dev.untaint.analysis.replay.read.ReplayContext;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Terms;
import dev.untaint.model.repair.EngineRun;
import dev.untaint.model.repair.MemberBatch;
import dev.untaint.model.replay.CallAddress;
import dev.untaint.model.replay.CallRevision;
import dev.untaint.model.replay.KeyRevision;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Finds what a run must compute again because some log group has lost the revisions of an earlier repair: the requests
 * in that repair's closure, and the calls that it has revised in this group. A group that has lost them finds the rest
 * by its folds, and by the bindings and reports of the other groups.
 */
final class LostRepairs {
    private LostRepairs() {}

    static void loadCalls(ReplayContext context, RequestLoader loader, Consumer<EngineMessage> outbox) {
        List<Integer> lostEpochs = context.job.setup().lostEpochs();
        if (lostEpochs.isEmpty()) {
            return;
        }
        for (EarlierRepairs.Members repair : context.earlier.listNewestFirst()) {
            boolean isLost = lostEpochs.contains(repair.closure.epoch());
            for (MemberBatch batch : isLost ? repair.closure.batches() : List.<MemberBatch>of()) {
                loader.retention.addRequests(batch.ids());
                Arrays.stream(batch.ids()).forEach(loader::addChangedRequest);
            }
            EngineRun run = repair.closure.engineRun();
            if (run == null || !run.hasRevisions()) {
                continue;
            }
            // No index leads to a member's call that has only a revision.
            RevisionLog.visitRun(
                    context.history.createReader(), context.topology, run, context.endOffset, (_, revised) -> {
                        String service =
                                context.topology.getShard(revised.shardId()).service();
                        for (CallRevision call :
                                KeyRevision.decode(revised.revision()).calls()) {
                            long id = call.request().id();
                            if (isLost || context.earlier.isInClosure(id, lostEpochs)) {
                                outbox.accept(new EngineMessage.Load(
                                        new CallAddress(service, revised.key(), id, call.path()), 0));
                            }
                        }
                        return true;
                    });
        }
    }

    /**
     * Returns whether a reconciler in another group has sent a child request to this one since a lost repair. If that
     * reconciler's step is lost, it runs again, and its child books the difference twice.
     */
    static boolean mayRepeatBooking(ReplayContext context) {
        long fromMillis = context.earlier.listNewestFirst().stream()
                .map(repair -> repair.closure)
                .filter(closure -> context.job.setup().lostEpochs().contains(closure.epoch()))
                .mapToLong(closure -> Timestamps.getTimeMillis(closure.getCutoverTimestamp()))
                .min()
                .orElse(-1);
        boolean[] isFound = {false};
        if (fromMillis >= 0) {
            var records = new RecordReader(context);
            context.history.find(
                    Index.PRINCIPAL,
                    Terms.ofPrincipal(RequestInfo.RECONCILER_PRINCIPAL),
                    context.history.findFirstOffset(fromMillis - Timestamps.MAX_SKEW_MILLIS),
                    context.endOffset,
                    stored -> {
                        isFound[0] = stored.record() instanceof StreamRecord.Step step
                                && step.childDueMillis() != 0
                                && !records.getIndex(step.request().id()).hasSender();
                        return !isFound[0];
                    });
        }
        return isFound[0];
    }
}
