package dev.untaint.shard.call;

import dev.untaint.model.id.Ids;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.record.CallId;
import dev.untaint.model.record.CallOwner;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RecordedOutput;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.step.CallOutput;
import dev.untaint.model.step.Execution;
import dev.untaint.model.step.StepContext;
import dev.untaint.model.step.StepException;
import dev.untaint.model.step.StepResult;
import dev.untaint.protocol.message.InspectionMessage.ImportKeys;
import dev.untaint.protocol.message.InspectionMessage.ImportOpened;
import dev.untaint.protocol.message.InspectionMessage.KeysImported;
import dev.untaint.protocol.message.InspectionMessage.OpenImport;
import dev.untaint.shard.stream.ShardContext;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Runs one request of an import: for each key, a command of one step that sets its fields. They pass {@link Admission}
 * like any other, so a repair can undo an import. If the import has an id, all its commands on one key are runs of one
 * idempotency key, and each sets only the {@link ImportedFields} that differ from the earlier runs. So a repetition
 * does not overwrite what clients have written since, however it divides the lines. A command that names no field only
 * checks that no repair has undone any of those runs. Owner thread only.
 */
public final class KeyImport {
    private static final String NAME = RequestInfo.IMPORT_PRINCIPAL;
    private static final byte[] EMPTY = {};
    private static final long BACKLOG_POLL_MILLIS = 10;
    private static final long BACKLOG_TIMEOUT_MILLIS = 10_000;

    private final CallComponents parts;
    private final ShardContext context;
    private final int senderNodeId;
    private final ImportKeys request;
    private final long deadlineMillis;
    private KeysImported result;
    private int runningCount;

    /** The command of the key at {@code index}. */
    final class Command implements Origin, Execution {
        private final int index;
        private final String key;
        private final ImportedFields fields;
        private final boolean isCheck;

        /** The runs before the last one on which this command relies, and that have yet to pass the admission. */
        private final Queue<CallJournal.Entry> uncheckedRuns = new ArrayDeque<>(0);

        Command(int index) {
            this.index = index;
            key = request.keys().get(index).key();
            fields = new ImportedFields(request.keys().get(index).fields());
            isCheck = fields.isEmpty();
        }

        /** Omits what the earlier runs have set, all of which must be stored. Returns the last successful one. */
        CallJournal.@Nullable Entry omitImportedFields(CallOwner.Client owner) {
            // An abandoned call must not change a field either that this one finds correct.
            parts.importTickets.claimKey(request.ticket(), key, context.getMonotonicMillis());
            CallJournal.Entry lastRun = null;
            for (long runId : parts.journal.listStoredRunIds(owner).reversed()) {
                CallJournal.Entry run = parts.journal.findCall(new CallId(runId, ""));
                if (run != null
                        && run.call().output() instanceof RecordedOutput(Outcome outcome, byte[] output)
                        && outcome == Outcome.OK) {
                    if ((isCheck || fields.omitUnchangedFields(output)) && lastRun != null) {
                        uncheckedRuns.add(run);
                    }
                    lastRun = lastRun == null ? run : lastRun;
                    if (!isCheck && !fields.hasUndecidedFields()) {
                        break;
                    }
                }
            }
            return lastRun;
        }

        /** Returns the next run on which this command relies, and that a repair up to {@code epoch} may have undone. */
        CallJournal.@Nullable Entry pollUncheckedRun(int epoch) {
            CallJournal.Entry run = uncheckedRuns.poll();
            while (run != null && run.call().epoch() == epoch) {
                run = uncheckedRuns.poll();
            }
            return run;
        }

        boolean hasFields() {
            return !fields.isEmpty();
        }

        @Override
        public void resume(StepContext step) {
            StepResult end = new StepResult.Return(request.importId().isEmpty() ? EMPTY : fields.encodeOutput());
            try {
                if (!isCheck) {
                    context.options.limits().checkName("key", key);
                }
                if (!parts.importTickets.claimKey(request.ticket(), key, context.getMonotonicMillis())) {
                    throw new StepException(
                            Outcome.UNAVAILABLE, "the call has expired, or a later import has set the key");
                }
                fields.listEntries().forEach(field -> step.put(field.name(), field.value()));
            } catch (StepException error) {
                end = new StepResult.Fail(error.getOutcome(), String.valueOf(error.getMessage()));
            }
            step.end(end);
        }

        @Override
        public void abort() {
            // The step never waits.
        }

        @Override
        public void respond(Call call, CallOutput output) {
            if (output.outcome() != Outcome.OK && (result.outcome() == Outcome.OK || index < result.failedIndex())) {
                result = new KeysImported(request.inspectionId(), output.outcome(), index, output.getMessage());
            }
            parts.importTickets.endKeys(request.ticket(), 1);
            if (--runningCount == 0) {
                context.environment.network().send(senderNodeId, result);
            }
        }

        @Override
        public void keepAlive() {
            // The log node's timeout does not restart.
        }

        @Override
        public void redirect(Call call, int ownerId) {
            respond(call, CallOutput.createFailure(Outcome.UNAVAILABLE, "the key has moved to another shard"));
        }
    }

    public KeyImport(CallComponents parts, int senderNodeId, ImportKeys request) {
        this.parts = parts;
        this.senderNodeId = senderNodeId;
        this.request = request;
        context = parts.context;
        deadlineMillis = context.getMonotonicMillis() + BACKLOG_TIMEOUT_MILLIS;
        result = new KeysImported(request.inspectionId(), Outcome.OK, 0, "");
    }

    public static void openImport(CallComponents parts, int senderNodeId, OpenImport request) {
        if (NodeIds.isLogNode(senderNodeId)) {
            long ticket = parts.context.createMessageId();
            parts.importTickets.openTicket(ticket, request.keyCount(), parts.context.getMonotonicMillis());
            parts.context.environment.network().send(senderNodeId, new ImportOpened(request.inspectionId(), ticket));
        }
    }

    /** It waits well below the backlog at which the ingress refuses clients' commands. */
    public void start() {
        if (!NodeIds.isLogNode(senderNodeId)
                || parts.session.isDraining()
                || context.getMonotonicMillis() >= deadlineMillis) {
            context.environment
                    .network()
                    .send(
                            senderNodeId,
                            new KeysImported(
                                    request.inspectionId(),
                                    Outcome.UNAVAILABLE,
                                    0,
                                    context.info.getName() + " is stopping, or has a backlog"));
        } else if (parts.session.storeWriter.getBacklogBytes() > context.options.getSaturatedBacklogBytes() / 2) {
            parts.session.schedule(BACKLOG_POLL_MILLIS, this::start);
        } else {
            runningCount = request.keys().size();
            for (int index = 0; index < request.keys().size(); index++) {
                var command = new Command(index);
                var info = new RequestInfo(Ids.NONE, Ids.NONE, NAME, TraceId.NONE);
                var call = new Call(command, info, Call.NO_EPOCH, "", command.key, NAME, EMPTY, false);
                call.execution = command;
                if (!request.importId().isEmpty()) {
                    // With its backslash, the key has no second spelling to look up.
                    call.setIdempotencyKey(request.importId() + "\\", 0, false);
                }
                parts.runner.startRoot(call);
            }
        }
    }
}
