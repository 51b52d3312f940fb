package dev.untaint.shard.replay;

import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RecordedOutput;
import dev.untaint.model.record.Rerun;
import dev.untaint.model.record.StepDetails;
import dev.untaint.model.record.Value;
import dev.untaint.model.replay.Observations;
import dev.untaint.model.replay.OriginalOutline;
import dev.untaint.model.replay.OutgoingCall;
import dev.untaint.model.replay.StopReason;
import dev.untaint.model.step.CallTarget;
import dev.untaint.model.step.DeploymentHistory;
import dev.untaint.model.step.DeploymentHistory.ServiceState;
import dev.untaint.model.step.Digests;
import dev.untaint.model.step.HandlerCode;
import dev.untaint.model.step.KeyView;
import dev.untaint.model.step.Limits;
import dev.untaint.model.step.OpComparison;
import dev.untaint.model.step.OutputDigests;
import dev.untaint.model.step.RecordedStep;
import dev.untaint.model.step.StepExecutor;
import dev.untaint.model.step.StepResult;
import dev.untaint.protocol.task.ItemResult;
import dev.untaint.protocol.task.TaskItem;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs a handler on what its original saw. It stops unless the handler repeats the original's writes, calls,
 * sends, emits and output. If it has other reads, the result holds only once it has got their values.
 */
final class OriginalRun extends HandlerRun {
    /** The key of a step that may have failed on the number of its fields, and has therefore observed all of them. */
    private record WholeKey(KeyView key) implements KeyView {
        @Override
        public Value getValue(String field) {
            return key.getValue(field);
        }

        @Override
        public long getVersion(String field) {
            return key.getVersion(field);
        }

        @Override
        public NavigableMap<String, Value> getAll(Limits limits) {
            return key.getAll(limits);
        }

        @Override
        public int countFields(long limit) {
            return key.getAll(Limits.DEFAULTS).size();
        }

        @Override
        public Op.@Nullable Write findRecordedWrite(String field, List<Op> previousOps) {
            return key.findRecordedWrite(field, previousOps);
        }
    }

    final TaskItem.RecordedCall recorded;

    /** By callee id. */
    final List<OutgoingCall> calls = new ArrayList<>();

    final List<RecordedOutput> calleeReplies = new ArrayList<>();

    /** How each step but the last has ended. */
    final List<StepResult> suspensions = new ArrayList<>(0);

    final BitSet timedSteps = new BitSet();
    final RecordedEncodings encodings = new RecordedEncodings();

    /** The emits that the handler has made, and that the records' ops lack. */
    final List<Op.Emit> omittedEmits = new ArrayList<>(0);

    /** The reads that have got a guess. */
    final Set<TaskItem.FurtherRead> unknownReads = new LinkedHashSet<>();

    private final Set<TaskItem.FurtherRead> knownReads;

    /** If the version that ran has an op or reads the time, a callee without a record has lost that record. */
    private final boolean isOriginalVersion;

    private int omittedEmitCount;
    private RecordedStep view = new RecordedStep(List.of(), List.of());

    OriginalRun(
            ExecutorContext context,
            TaskItem.RunCall call,
            HandlerCode version,
            TaskItem.RecordedCall recorded,
            String originalVersion) {
        super(context, call, version, recorded.input());
        this.recorded = recorded;
        knownReads = Set.copyOf(recorded.furtherReads());
        isOriginalVersion = version.getVersion().equals(originalVersion);
    }

    OriginalOutline createOutline() {
        long[] indexes = new long[timedSteps.cardinality()];
        for (int count = 0, index = -1; count < indexes.length; count++) {
            index = timedSteps.nextSetBit(index + 1);
            indexes[count] = index;
        }
        return new OriginalOutline(calls, indexes);
    }

    private TaskItem.OriginalStep getRecord() {
        return recorded.steps().get(steps.size());
    }

    @Override
    KeyView openStep() {
        view = new RecordedStep(getRecord().ops(), getRecord().observedFields());
        view.addOmittedEmits(getRecord().omittedEmits());
        omittedEmitCount += getRecord().omittedEmits().size();
        return recorded.outcome() == Outcome.INVALID_REQUEST
                        && getRecord().ops().contains(new Op.GetAll())
                ? new WholeKey(view)
                : view;
    }

    @Override
    long getTimeMillis() {
        return getRecord().timeMillis();
    }

    /** The comparison of the ops covers the argument. */
    @Override
    Value repeatOperation(Op.Apply recordedOp, Value current, Value argument) {
        return recordedOp.after();
    }

    /**
     * A shard learns of a retirement with a delay, so a send that the record has was accepted whatever its time. So was
     * one of a call that has ended with another outcome than a refusal's, although a failed step records no sends.
     */
    @Override
    public void checkSend(String service, String key, String handler, byte[] childInput) {
        super.checkSend(service, key, handler, childInput);
        TaskItem.OriginalStep record = getRecord();
        long timestamp = Math.max(record.timestamp(), Timestamps.createFirst(record.timeMillis()));
        if ((recorded.outcome() == null || recorded.outcome() == Outcome.INVALID_REQUEST)
                && context.deployments().getServiceState(service, timestamp) == ServiceState.RETIRED
                && record.ops().stream()
                        .noneMatch(op ->
                                op instanceof Op.Send send && send.service().equals(service))) {
            throw DeploymentHistory.createRefusal(service);
        }
    }

    @Override
    public long createId() {
        return view.takeId();
    }

    @Override
    public long withholdEmit(Op.Emit emit) {
        for (StepDetails.PairedEmit omitted : getRecord().omittedEmits()) {
            StepDetails.PairedEmit.Pairing recordedEmit = omitted.pairing();
            if (omitted.effectId() == emit.effectId()
                    && recordedEmit != null
                    && recordedEmit.type().equals(emit.type())
                    && recordedEmit.payloadDigest() == Rerun.PriorEffect.computeDigest(emit.payload())) {
                omittedEmits.add(emit);
                return emit.effectId();
            }
        }
        return Ids.NONE;
    }

    @Override
    void closeStep(StepExecutor ended, List<Op> ops, @Nullable StepResult result) {
        TaskItem.OriginalStep record = getRecord();
        boolean hasRecord = record.timestamp() != Timestamps.NONE;
        // No version may have ops in a callee without a record: a lost read is indistinguishable from an added one.
        boolean mustBeEmpty = recorded.outcome() == null;
        StopReason mismatchReason =
                mustBeEmpty && isOriginalVersion ? StopReason.RECORD_INCOMPLETE : StopReason.NOT_REPRODUCIBLE;
        if (mustBeEmpty && (!ops.isEmpty() || ended.hasReadTime())) {
            stopReason = mismatchReason;
            return;
        }
        addUnknownReads(record.ops(), ops);
        if (stopReason != null || result == null) {
            return;
        }
        boolean hasRecordedOutput = output == null || matchOutput(output, result);
        if (ended.hasUsedRandom() && recorded.randomSeed() == 0) {
            // A run with another seed may repeat the record by chance, and still differ in a rerun.
            stopReason = StopReason.SEED_MISSING;
            return;
        } else if (!encodings.matchOps(record.ops(), ops)
                || omittedEmits.size() != omittedEmitCount
                || !hasRecordedEnd(result)) {
            stopReason = mismatchReason;
            return;
        } else if (!hasRecordedOutput) {
            stopReason = StopReason.NOT_REPRODUCIBLE;
            return;
        }
        timedSteps.set(
                steps.size(),
                hasRecord
                        && (ended.hasReadTime()
                                || (!suspensions.isEmpty() && suspensions.getLast() instanceof StepResult.Sleep)
                                || !ended.getOps().isEmpty()
                                || !record.ops().isEmpty()));
        List<RecordedOutput> nextReplies = output != null
                ? List.of()
                : recorded.steps().get(steps.size() + 1).replies();
        if (output == null) {
            suspensions.add(result);
        }
        List<OutgoingCall> stepCalls = new ArrayList<>();
        if (output == null && result instanceof StepResult.Call(List<CallTarget> targets)) {
            for (CallTarget target : targets) {
                RecordedOutput reply = nextReplies.get(stepCalls.size());
                boolean rejected = reply.outcome() == Outcome.INVALID_REQUEST && findRejection(target, 0) != null;
                stepCalls.add(new OutgoingCall(calls.size(), null, rejected));
                calls.add(new OutgoingCall(calls.size(), target, rejected));
                calleeReplies.add(reply);
            }
        }
        steps.add(Observations.createStep(replies, encodings.restoreOps(ops), view, 0, stepCalls));
        replies = nextReplies;
    }

    /**
     * Returns whether {@code actual} is the recorded output. A rerun with the same output gets the recorded bytes if
     * they are known. Otherwise there is only a digest, for which earlier releases' hash order can be repeated.
     */
    private boolean matchOutput(RecordedOutput actual, StepResult result) {
        byte[] recordedBody = actual.outcome() == Outcome.OK ? recorded.output() : null;
        if (recordedBody != null && !Arrays.equals(recordedBody, actual.body())) {
            encodings.addOutput(recordedBody, actual.body());
        }
        if (isRecordedOutput(actual)) {
            return true;
        }
        StepResult.OutputValue value = result instanceof StepResult.Return end ? end.value() : null;
        if (value == null || actual.outcome() != Outcome.OK) {
            return false;
        }
        var unsorted = new RecordedOutput(Outcome.OK, value.encodeInHashOrder());
        if (isRecordedOutput(unsorted)) {
            encodings.addOutput(Objects.requireNonNullElse(recordedBody, unsorted.body()), actual.body());
            output = unsorted;
            return true;
        }
        return recordedBody != null
                && recorded.matchesReply(new RecordedOutput(Outcome.OK, recordedBody))
                && OutputDigests.matchUpToHashOrder(recordedBody, actual.body(), value.encodeWithOrderMarks());
    }

    private boolean isRecordedOutput(RecordedOutput candidate) {
        byte[] body = candidate.outcome() == Outcome.OK ? recorded.output() : null;
        return recorded.matchesReply(candidate)
                && (body == null
                        || Arrays.equals(body, candidate.body())
                        || ItemResult.digestOutput(new RecordedOutput(Outcome.OK, body))
                                == ItemResult.digestOutput(candidate));
    }

    private void addUnknownReads(List<Op> recordedOps, List<Op> ops) {
        int index = steps.size();
        if (OpComparison.areSameActions(recordedOps, ops)
                || recordedOps.contains(new Op.GetAll())
                || knownReads.contains(new TaskItem.FurtherRead(index, null))) {
            return;
        }
        Set<Op> recordedChecks = new HashSet<>();
        Set<String> recordedFields = new HashSet<>();
        for (Op op : recordedOps) {
            // The engine may have passed any value with the results of a field's at_leasts.
            if (op instanceof Op.AtLeast) {
                recordedChecks.add(op);
            } else if (op instanceof Op.FieldOp used) {
                recordedFields.add(used.field());
            }
        }
        for (Op op : ops) {
            if (op instanceof Op.GetAll) {
                unknownReads.add(new TaskItem.FurtherRead(index, null));
            } else if (op instanceof Op.FieldOp read
                    && !(op instanceof Op.Write)
                    && !recordedFields.contains(read.field())
                    && !recordedChecks.contains(op)
                    && !knownReads.contains(new TaskItem.FurtherRead(index, read.field()))) {
                unknownReads.add(new TaskItem.FurtherRead(index, read.field()));
            }
        }
    }

    private boolean hasRecordedEnd(StepResult result) {
        if (steps.size() + 1 < recorded.steps().size()) {
            return output == null
                    && (Digests.matchesResult(result, getRecord().endDigest())
                            || Digests.matchesWithoutAddedMembers(
                                    result, getRecord().endDigest()))
                    && (!(result instanceof StepResult.Call(List<CallTarget> targets))
                            || targets.size()
                                    == recorded.steps()
                                            .get(steps.size() + 1)
                                            .replies()
                                            .size());
        }
        return output != null && (recorded.outcome() == null || recorded.outcome() == output.outcome());
    }
}
