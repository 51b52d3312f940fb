package dev.untaint.shard.call;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.CallId;
import dev.untaint.model.record.CallOwner;
import dev.untaint.model.record.KeyedRun;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RecordedOutput;
import dev.untaint.model.step.CallOutput;
import dev.untaint.model.step.DefaultMembers;
import dev.untaint.model.step.Digests;
import dev.untaint.model.step.Execution;
import dev.untaint.model.step.StepContext;
import dev.untaint.model.step.StepResult;
import dev.untaint.model.store.StoredCall;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.shard.repair.CorrectedOutputs;
import dev.untaint.shard.stream.Counter;
import dev.untaint.shard.stream.SessionScope;
import dev.untaint.shard.stream.ShardContext;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides what an attempt of a resumable call does, from the {@link CallJournal}: it starts the call, continues it, or
 * gets its recorded output. Attempts of one call run one after another. Each passes {@link Admission} first, so a
 * lease, a split, a containment and a repair apply to it as to any step. Owner thread only.
 */
public final class Resumption {
    static final String OLD_RESUBMISSION_REASON =
            "belongs to a resubmission that release 0.2.0 or an earlier one has not finished";

    private static final Logger LOG = LoggerFactory.getLogger(Resumption.class);

    /** Takes the place of a handler that cannot go on. */
    record StoppedExecution(Outcome outcome, String reason) implements Execution {
        @Override
        public void resume(StepContext step) {
            step.end(new StepResult.Fail(outcome, reason));
        }

        @Override
        public void abort() {}
    }

    private final CallComponents parts;
    private final SessionScope session;
    private final ShardContext context;
    /** The {@link CallId} or {@link CallJournal.KeyDigest} of each call that has an attempt in progress. */
    private final Set<Object> activeKeys = new HashSet<>();

    Resumption(CallComponents parts) {
        this.parts = parts;
        session = parts.session;
        context = parts.context;
    }

    boolean isActive(CallId id, CallOwner owner) {
        return activeKeys.contains(createActiveKey(id, owner));
    }

    /** Returns false only if no command with this idempotency key has recorded a step, or is running. */
    public boolean mayHaveStarted(String idempotencyKey, String principal, String key, String handler) {
        if (!session.isServing(context.getMonotonicMillis()) || !context.ownsKey(key)) {
            return true;
        }
        try {
            return IdempotencyKeys.listSpellings(idempotencyKey).stream()
                    .map(spelling -> CallOwner.Client.create(spelling, principal, key, handler, 0))
                    .anyMatch(client -> activeKeys.contains(new CallJournal.KeyDigest(client))
                            || parts.journal.findCommand(client) != null);
        } catch (RuntimeException error) {
            session.onStoreError(error);
            return true;
        }
    }

    private static Object createActiveKey(CallId id, CallOwner owner) {
        return owner instanceof CallOwner.Client client ? new CallJournal.KeyDigest(client) : id;
    }

    /** Reads what earlier attempts have recorded. Returns false if the call must wait, or has ended. */
    boolean loadJournal(Call call, Attempt attempt) {
        CallId id = new CallId(call.request.id(), call.path);
        if (attempt.activeKeys.isEmpty()) {
            List<Object> keys = attempt.storedOwners.stream()
                    .map(owner -> createActiveKey(id, owner))
                    .toList();
            if (keys.stream().anyMatch(activeKeys::contains)) {
                return false;
            }
            activeKeys.addAll(keys);
            attempt.activeKeys = keys;
        }
        if (!call.isRoot() && attempt.timestamp <= parts.cleaner.getAttemptWatermark()) {
            parts.runner.abort(call, Outcome.UNAVAILABLE, "the attempt may be a late duplicate");
            return false;
        }
        CallJournal.Entry entry;
        Outcome childOutcome;
        try {
            entry = attempt.owner instanceof CallOwner.Client ? findCommand(attempt) : parts.journal.findCall(id);
            if (entry != null && call.execution instanceof KeyImport.Command command) {
                if (!session.isStored(entry.position())) {
                    return false;
                }
                entry = command.omitImportedFields((CallOwner.Client) attempt.owner);
            }
            childOutcome =
                    entry == null && attempt.repeated ? parts.inbox.markers.readStoredOutcome(id.requestId()) : null;
        } catch (RuntimeException error) {
            parts.runner.abortOnStoreError(call, error);
            return false;
        }
        if (childOutcome != null) {
            // The delivery has read the marker before the store had the child's end.
            parts.runner.reject(call, childOutcome, Inbox.FAILURE_MESSAGE);
            return false;
        }
        if (attempt.abortTargetId != Ids.NONE
                && (entry == null || entry.call().request().id() != attempt.abortTargetId)) {
            parts.runner.abort(call, Outcome.INVALID_REQUEST, "its idempotency key has expired, or has a later run");
            return false;
        }
        attempt.loaded = entry == null ? checkFirstAttempt(call, attempt) : adoptEntry(call, attempt, entry);
        return attempt.loaded;
    }

    /** Makes the digest with a record the attempt's owner, so that all runs of a command have the same one. */
    private CallJournal.@Nullable Entry findCommand(Attempt attempt) {
        for (CallOwner owner : attempt.storedOwners) {
            CallJournal.Entry entry = parts.journal.findCommand((CallOwner.Client) owner);
            if (entry != null) {
                attempt.owner = owner;
                return entry;
            }
        }
        return null;
    }

    private boolean checkFirstAttempt(Call call, Attempt attempt) {
        // The command of an import brings its own code.
        String error = call.execution == null ? call.findHandlerError(context) : null;
        if (attempt.repeated) {
            parts.runner.reject(
                    call,
                    Outcome.OUTCOME_UNKNOWN,
                    "it has started, and has no record to resume from."
                            + " If an earlier attempt has stopped it, that process has logged why");
        } else if (call.request.findResubmission() != null) {
            attempt.stopped = true;
            call.execution = new StoppedExecution(Outcome.OUTCOME_UNKNOWN, "it " + OLD_RESUBMISSION_REASON);
        } else if (error != null && call.isInChildRequest()) {
            parts.runner.abort(call, Outcome.UNAVAILABLE, error);
        } else if (error != null) {
            // The failure is recorded, so that a late attempt does not run after a deployment.
            call.execution = new StoppedExecution(Outcome.INVALID_REQUEST, error);
        }
        return !call.hasEnded();
    }

    private boolean adoptEntry(Call call, Attempt attempt, CallJournal.Entry entry) {
        StoredCall stored = entry.call();
        RecordedOutput output = stored.output();
        if (output == null && !session.isStored(entry.position())) {
            return false;
        }
        if (attempt.owner instanceof CallOwner.Client) {
            if (output != null && output.outcome() == Outcome.UNAVAILABLE && !attempt.resent) {
                // That run has written nothing, so this one replaces it.
                KeyedRun run = Objects.requireNonNull(stored.keyedRun());
                attempt.abortedRunId = run.followsAbortedRun() ? run.firstRequestId() : Ids.NONE;
                return true;
            } else if (!attempt.owner.equals(stored.owner())
                    && !(stored.owner() instanceof CallOwner.Client first
                            && first.inputDigest() == CallOwner.Client.digestInput(call.input))) {
                parts.runner.reject(
                        call,
                        Outcome.INVALID_REQUEST,
                        "the Idempotency-Key was used with another body, by request "
                                + Ids.formatRequestId(stored.request().id()));
                return false;
            }
            attempt.ownRequest = call.request;
            call.request = stored.request();
            call.epoch = stored.epoch();
            call.keyedRun = stored.keyedRun();
        } else if (attempt.owner instanceof CallOwner.Caller caller
                && !(stored.owner() instanceof CallOwner.Caller first
                        && (first.targetDigest() == caller.targetDigest()
                                || Stream.of(call.input, DefaultMembers.removeAndSortSets(call.input))
                                        .anyMatch(input -> first.targetDigest()
                                                == Digests.digestTarget(call.key, call.handler, input))))) {
            context.count(Counter.CALLS_DIVERGED);
            parts.runner.reject(
                    call, Outcome.OUTCOME_UNKNOWN, "the caller of " + call.handler + " has diverged from its record");
            return false;
        }
        attempt.entry = entry;
        return true;
    }

    /** Continues an admitted call from {@code entry}. */
    void resume(Call call, Attempt attempt, CallJournal.Entry entry) {
        if (call.execution instanceof KeyImport.Command command) {
            // The admission has shown that no repair has undone the run of entry. It checks the others in turn.
            CallJournal.Entry uncheckedRun = command.pollUncheckedRun(parts.repair.getEpoch());
            if (uncheckedRun != null || command.hasFields()) {
                prepareNewRun(call, attempt);
                if (uncheckedRun == null || adoptEntry(call, attempt, uncheckedRun)) {
                    parts.admission.retryStep(call);
                }
                return;
            }
        }
        StoredCall stored = entry.call();
        attempt.entry = null;
        call.committed = true;
        call.callCount = stored.callCount();
        call.mayHaveOrphans = stored.callCount() > 0;
        call.outputSourceCount = stored.mayHaveOutputs() ? 1 : 0;
        call.readPosition = entry.position();
        String error = call.findHandlerError(context);
        if (stored.output() instanceof RecordedOutput(Outcome outcome, byte[] body)) {
            context.count(Counter.CALLS_DEDUPLICATED);
            call.enterState(Call.State.WAITING);
            if (attempt.owner instanceof CallOwner.Client
                    && stored.epoch() < Math.min(call.epoch, parts.repair.lookups.getReplayEpoch())) {
                finishAfterReplay(call, new CallOutput(outcome, body));
            } else {
                parts.runner.finish(call, new CallOutput(outcome, body));
            }
        } else if (error != null && attempt.abortTargetId == Ids.NONE) {
            parts.runner.abort(call, Outcome.UNAVAILABLE, error);
        } else {
            context.count(Counter.CALLS_RESUMED);
            new Reexecution(parts, call, attempt, stored.recordCount()).start();
        }
    }

    /** A repetition shows the repair, like any response of its epoch. */
    private void finishAfterReplay(Call call, CallOutput original) {
        parts.repair.lookups.outputs.add(
                new StreamMessage.OutputItem(call.request.id(), call.key, call.epoch), new CorrectedOutputs.Listener() {
                    @Override
                    public boolean isWaiting() {
                        return !call.hasEnded();
                    }

                    @Override
                    public void onResult(StreamMessage.CorrectedOutput result) {
                        if (result.mayHaveExpired()) {
                            parts.runner.reject(
                                    call,
                                    Outcome.OUTCOME_UNKNOWN,
                                    "the command with this Idempotency-Key is past retention,"
                                            + " and a replay may have changed it");
                            return;
                        }
                        RecordedOutput output = result.output();
                        parts.runner.finish(
                                call, output == null ? original : new CallOutput(output.outcome(), output.body()));
                    }
                });
    }

    /**
     * Takes the result of the lookup of a repeated command. Returns true if a cutover has aborted the command, and the
     * call now runs it anew, which only its client can ask for.
     */
    boolean restartIfAborted(Call call, boolean undone) {
        Attempt attempt = call.attempt;
        if (attempt == null || attempt.ownRequest == null || attempt.entry == null) {
            return false;
        }
        if (undone && attempt.entry.call().output() == null && !attempt.resent) {
            attempt.abortedRunId = Objects.requireNonNull(call.keyedRun).firstRequestId();
            prepareNewRun(call, attempt);
            return true;
        } else if (!undone && call.epoch < parts.repair.lookups.getExpiredEpoch()) {
            parts.runner.reject(
                    call,
                    Outcome.OUTCOME_UNKNOWN,
                    "a repair that is past retention may have undone the command with this Idempotency-Key");
        }
        return false;
    }

    private static void prepareNewRun(Call call, Attempt attempt) {
        attempt.entry = null;
        call.request = Objects.requireNonNull(attempt.ownRequest);
        call.epoch = Call.NO_EPOCH;
        call.keyedRun = null;
    }

    /** Ends a waiting call with a last step whose outcome is unknown, so that its request is listed. */
    void stop(Call call, String reason) {
        Attempt attempt = call.attempt;
        if (!call.hasEnded() && attempt != null) {
            if (call.isRoot()) {
                LOG.error(
                        "request {} is interrupted: {}",
                        Ids.formatRequestId(call.request.id()),
                        reason.replaceAll("\\p{Cntrl}", " "));
            }
            attempt.stopped = true;
            CallRunner.releaseExecution(call);
            call.execution = new StoppedExecution(Outcome.OUTCOME_UNKNOWN, reason);
            parts.admission.requestStep(call);
        }
    }

    void onAttemptEnded(Call call, Attempt attempt) {
        attempt.activeKeys.forEach(activeKeys::remove);
        if (call.committed && (!call.isRoot() || (call.aborted && call.isInChildRequest()))) {
            parts.cleaner.add(new CallId(call.request.id(), call.path), attempt.owner);
        }
    }
}
