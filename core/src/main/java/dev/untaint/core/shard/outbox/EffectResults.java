package dev.untaint.core.shard.outbox;

import dev.untaint.core.record.EffectResult;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.RequestInfo;
import dev.untaint.core.record.StepDetails;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.shard.stream.SessionScope;
import dev.untaint.core.shard.stream.ShardContext;
import dev.untaint.core.step.ServiceCode;
import dev.untaint.core.step.StepException;
import dev.untaint.core.store.StoredEffect;
import dev.untaint.core.store.StoredSend;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Executes the effects that have a result, and passes that on as a child request. The send is a further step of the
 * request that emitted the effect, and is atomic with the record of the execution. So a repair treats the child like
 * any other, and a crash neither loses nor repeats it. Owner thread only.
 */
public final class EffectResults {
    private static final Logger LOG = LoggerFactory.getLogger(EffectResults.class);
    private static final long RETRY_MILLIS = 10;

    /** Ends an attempt. */
    interface Completion {
        /** {@code appendResult} must run right after the record of a successful execution is appended. */
        void endAttempt(boolean succeeded, Runnable appendResult);
    }

    private final SessionScope session;
    private final ShardContext context;
    private final OutboxHost host;
    private final Outbox outbox;

    EffectResults(SessionScope session, ShardContext context, OutboxHost host, Outbox outbox) {
        this.session = session;
        this.context = context;
        this.host = host;
        this.outbox = outbox;
    }

    /** Sends {@code result} as a child of {@code sender}, atomically with the record just appended. */
    public void sendResult(EffectResult result, RequestInfo sender, long childId) {
        long timeMillis = context.getClusterMillis();
        var send = new Op.Send(childId, result.service(), result.key(), result.handler(), result.value(), 0);
        saveResult(result.withSenderId(sender.id()));
        long position = session.stream.appendAttached(new StreamRecord.Step(
                sender,
                Ids.formatEffectId(result.effectId()),
                result.key(),
                StreamRecord.Step.EFFECT_RESULT_HANDLER,
                timeMillis,
                host.getEpoch(),
                List.of(send),
                null,
                0,
                null,
                session.clock.createTimestamp(timeMillis),
                StepDetails.NONE));
        outbox.add(new StoredSend(sender, host.getEpoch(), send), position);
    }

    void startAttempt(PendingEffect entry, ServiceCode.ResultHandler handler, Completion completion) {
        StoredEffect stored = entry.stored;
        if (context.topology.findOwner(handler.service(), stored.key()) == null) {
            session.execute(() -> failAttempt(entry, "service " + handler.service() + " is unknown", completion));
            return;
        }
        context.code.executeEffectWithResult(
                entry.id,
                stored.emit().type(),
                stored.emit().payload(),
                session.guard(value -> onAttemptEnded(entry, handler, value, completion)));
    }

    private void onAttemptEnded(
            PendingEffect entry, ServiceCode.ResultHandler handler, Optional<byte[]> value, Completion completion) {
        if (value.isEmpty()) {
            completion.endAttempt(false, () -> {});
            return;
        }
        try {
            context.options.limits().checkInput("result", value.get());
        } catch (StepException error) {
            failAttempt(entry, String.valueOf(error.getMessage()), completion);
            return;
        }
        var result = new EffectResult(
                entry.stored.key(), entry.id, handler.service(), handler.name(), value.get(), Ids.NONE);
        completeWhenDecided(entry, result, completion);
    }

    /**
     * A step must not pass a fence, nor belong to a removed request. So the attempt lasts until a repair has decided.
     */
    private void completeWhenDecided(PendingEffect entry, EffectResult result, Completion completion) {
        if (entry.hasLostEmit()) {
            completion.endAttempt(true, () -> saveResult(result));
            return;
        }
        boolean mustWait = host.isHoldingCommands()
                || host.isAwaitingRepair(entry.id, result.key())
                || !session.isServing(context.getMonotonicMillis());
        long childId = mustWait ? Ids.NONE : context.ids.createId(context.getClusterMillis(), false);
        if (childId == Ids.NONE) {
            session.schedule(RETRY_MILLIS, () -> completeWhenDecided(entry, result, completion));
        } else {
            completion.endAttempt(true, () -> sendResult(result, entry.stored.request(), childId));
        }
    }

    private void saveResult(EffectResult result) {
        session.stream.appendAttached(new StreamRecord.EffectResultSaved(result));
    }

    private static void failAttempt(PendingEffect entry, String reason, Completion completion) {
        if (Integer.bitCount(entry.failureCount) <= 1) {
            LOG.error(
                    "Effect {} is retried, because its result cannot be sent: {}",
                    Ids.formatEffectId(entry.id),
                    reason);
        }
        completion.endAttempt(false, () -> {});
    }
}
