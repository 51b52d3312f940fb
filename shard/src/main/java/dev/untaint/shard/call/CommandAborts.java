package dev.untaint.shard.call;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.CallId;
import dev.untaint.model.record.CallOwner;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.step.CallOutput;
import dev.untaint.model.store.JournalLayout;
import dev.untaint.model.store.StoredCall;
import dev.untaint.protocol.message.InspectionMessage.AbortCommand;
import dev.untaint.protocol.message.InspectionMessage.AbortResult;
import java.util.function.Consumer;

/**
 * Ends an interrupted command with an idempotency key for an operator. The abort is an attempt that records the last
 * step without running the handler, so leases, fences and repairs apply to it as to any step. Owner thread only.
 */
public final class CommandAborts {
    /** {@code onResult} gets why the command was not aborted, or an empty string. */
    private record AbortOrigin(Consumer<String> onResult) implements Origin {
        @Override
        public void respond(Call call, CallOutput output) {
            boolean isRecorded = call.attempt != null && call.attempt.stopped && !call.aborted;
            onResult.accept(isRecorded ? "" : call.aborted ? output.getMessage() : ENDED_REFUSAL);
        }

        @Override
        public void keepAlive() {
            // The admin API has its own timeout.
        }

        @Override
        public void redirect(Call call, int ownerId) {
            onResult.accept("its key has just moved to another shard; repeat the call");
        }
    }

    private static final String ENDED_REFUSAL = "it has ended";

    private final CallComponents parts;

    CommandAborts(CallComponents parts) {
        this.parts = parts;
    }

    /** A shard that is not serving does not respond. */
    public void onAbortCommand(int senderNodeId, AbortCommand message) {
        if (!parts.session.isServing(parts.context.getMonotonicMillis())) {
            return;
        }
        try {
            abortIfInterrupted(senderNodeId, message);
        } catch (RuntimeException error) {
            parts.session.onStoreError(error);
        }
    }

    private void abortIfInterrupted(int senderNodeId, AbortCommand message) {
        CallId id = new CallId(message.requestId(), "");
        CallJournal.Entry entry = parts.journal.findCall(id);
        StreamRecord.Step firstStep = JournalLayout.readStep(parts.context.store, id.requestId(), "", 0);
        StoredCall stored = entry != null
                        && entry.call().owner() instanceof CallOwner.Client
                        && parts.context.ownsKey(entry.call().key())
                ? entry.call()
                : null;
        Consumer<String> sendResult = refusal -> parts.context
                .environment
                .network()
                .send(senderNodeId, new AbortResult(message.inspectionId(), stored != null, refusal));
        if (stored == null) {
            sendResult.accept("it is not a command with an idempotency key");
        } else if (stored.output() != null) {
            sendResult.accept(ENDED_REFUSAL);
        } else if (firstStep == null || parts.resumption.isActive(id, stored.owner())) {
            sendResult.accept("it is running");
        } else {
            startAbort(stored, firstStep.handler(), new AbortOrigin(sendResult));
        }
    }

    private void startAbort(StoredCall stored, String handler, Origin origin) {
        var request = new RequestInfo(
                Ids.NONE,
                Ids.NONE,
                stored.request().principal(),
                stored.request().traceId());
        Call call = new Call(origin, request, Call.NO_EPOCH, "", stored.key(), handler, new byte[0], false);
        call.attempt = new Attempt(stored.owner());
        call.attempt.resent = true; // An undone command must not run anew.
        call.attempt.abortTargetId = stored.request().id();
        parts.runner.startRoot(call);
    }
}
