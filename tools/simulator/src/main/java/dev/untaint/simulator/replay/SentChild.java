package dev.untaint.simulator.replay;

import dev.untaint.model.record.Op;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.repair.Closure;
import dev.untaint.simulator.cluster.DurableState;
import java.util.ArrayList;
import java.util.List;

/** A child request that entered an outbox in {@code epoch}, by a step or by the release of a held child. */
public record SentChild(RequestInfo request, Op.Send send, int epoch, boolean isReleased, long timestamp) {
    public static List<SentChild> listAll(DurableState state) {
        List<SentChild> children = new ArrayList<>();
        state.forEachRecordWithEpoch((durable, epoch) -> {
            if (durable.record() instanceof StreamRecord.SendAdded added) {
                RequestInfo child = added.sender().createChild(added.send().childId());
                children.add(new SentChild(child, added.send(), epoch, true, durable.timestamp()));
            } else if (durable.record() instanceof StreamRecord.Step step) {
                for (Op op : step.ops()) {
                    if (op instanceof Op.Send send) {
                        RequestInfo child = step.request().createChild(send.childId());
                        children.add(new SentChild(child, send, step.epoch(), false, durable.timestamp()));
                    }
                }
            }
        });
        return children;
    }

    /** Returns whether it existed at the cutover of {@code closure}, and that must drop or undo it. */
    public boolean isRemovedBy(Closure closure) {
        return epoch < closure.epoch()
                && (closure.contains(request.id()) || closure.selector().matches(request));
    }
}
