package dev.untaint.shard.repair;

import dev.untaint.model.record.Value;
import dev.untaint.model.repair.Evaluation;
import dev.untaint.model.repair.FeedItem.Compensation;
import dev.untaint.model.repair.FeedItem.OperationCall;
import dev.untaint.model.step.LaterVersionException;
import dev.untaint.model.step.Limits;
import dev.untaint.model.step.ServiceCode;
import java.util.ArrayList;
import java.util.List;

/** Evaluates compensations, and finds those that a shard could not apply. Any thread may call it. */
public final class CleanValues {
    /** A step must be able to replace the value, and its record then holds it. */
    static final int MAX_EVALUATED_BYTES = Limits.MAX_STEP_BYTES - (2 << 20);

    /** The values of one evaluation, and those of one response, end after this many bytes. */
    private static final int MAX_RESULT_BYTES = 256 << 10;

    /** The checksums of one evaluation end after values of this many bytes, which bounds its time. */
    private static final long MAX_CHECKSUMMED_BYTES = 256 << 20;

    private static final int MAX_RESPONSE_BYTES = 1 << 20;
    private static final int VALUE_OVERHEAD_BYTES = 16;

    /** A compensation cannot be applied. */
    public static final class EvaluationException extends Exception {
        private static final long serialVersionUID = 1;

        /** The process lacks the operation or the memory, or cannot handle the value. A deployment may change that. */
        final boolean isOperationMissing;

        /** Another attempt in this process may succeed. */
        final boolean isOutOfMemory;

        private final String error;

        private EvaluationException(Compensation compensation, String error, boolean isOperationMissing) {
            this(compensation, error, isOperationMissing, false);
        }

        private EvaluationException(
                Compensation compensation, String error, boolean isOperationMissing, boolean isOutOfMemory) {
            super("field " + compensation.field() + " of key " + compensation.key() + " " + error, null, false, false);
            this.isOperationMissing = isOperationMissing;
            this.isOutOfMemory = isOutOfMemory;
            this.error = error;
        }
    }

    private CleanValues() {}

    /** Returns a compensation with the same clean value, and without operations. */
    public static Compensation evaluate(ServiceCode code, Compensation compensation) throws EvaluationException {
        Value value = compensation.base();
        for (OperationCall call : compensation.operations()) {
            value = applyCall(code, compensation, value, call);
        }
        Compensation result = new Compensation(
                compensation.key(),
                compensation.field(),
                compensation.expectedVersion(),
                value,
                List.of(),
                compensation.realBytes());
        if (result.getChangeBytes() > Compensation.MAX_CHANGE_BYTES) {
            throw new EvaluationException(
                    compensation,
                    "has " + result.getChangeBytes() + " bytes in its present and its clean value; the limit is "
                            + Compensation.MAX_CHANGE_BYTES,
                    false);
        }
        return result;
    }

    /** Returns the results of a prefix of {@code evaluations}, which is not empty. */
    public static List<Evaluation.Result> evaluateAll(ServiceCode code, List<Evaluation> evaluations) {
        List<Evaluation.Result> results = new ArrayList<>();
        long byteCount = 0;
        for (int index = 0; index < evaluations.size() && byteCount < MAX_RESPONSE_BYTES; index++) {
            Evaluation.Result result = computeResult(code, evaluations.get(index));
            results.add(result);
            byteCount += result.values().stream()
                            .mapToLong(CleanValues::getResultBytes)
                            .sum()
                    + (long) VALUE_OVERHEAD_BYTES * result.checksums().size()
                    + (result.lastValue() == null ? 0 : getResultBytes(result.lastValue()));
        }
        return results;
    }

    private static Evaluation.Result computeResult(ServiceCode code, Evaluation evaluation) {
        var subject = new Compensation("", "", 0, evaluation.base(), List.of());
        List<Value> values = new ArrayList<>();
        List<Long> checksums = new ArrayList<>();
        Value value = evaluation.base();
        Value lastValue = null;
        long byteCount = 0;
        for (int index = 0; index < evaluation.operations().size() && byteCount < MAX_CHECKSUMMED_BYTES; index++) {
            try {
                value = applyCall(code, subject, value, evaluation.operations().get(index));
            } catch (EvaluationException error) {
                if (error.isOperationMissing && values.isEmpty()) {
                    return new Evaluation.Result(values, checksums, null, error.error);
                }
                break; // If the compensation needs the operation too, staging reports the error.
            }
            if (index < evaluation.firstResultIndex()) {
                continue;
            }
            if (byteCount < MAX_RESULT_BYTES) {
                values.add(value);
            } else if (value instanceof Value.Bytes bytes) {
                checksums.add(Evaluation.computeChecksum(bytes));
                lastValue = bytes;
            } else {
                break;
            }
            byteCount += getResultBytes(value);
        }
        // One message must hold the result.
        boolean hasLastValue = lastValue != null
                && values.stream().mapToLong(CleanValues::getResultBytes).sum() + getResultBytes(lastValue)
                        <= MAX_EVALUATED_BYTES;
        return new Evaluation.Result(values, checksums, hasLastValue ? lastValue : null, "");
    }

    private static long getResultBytes(Value value) {
        return (long) VALUE_OVERHEAD_BYTES + Compensation.getContentBytes(value);
    }

    private static Value applyCall(ServiceCode code, Compensation compensation, Value value, OperationCall call)
            throws EvaluationException {
        Value result;
        if (call.isAdd()) {
            result = call.applyAdd(value);
            if (result == null) {
                throw new EvaluationException(compensation, "has an add that does not apply to its clean value", false);
            }
            return result;
        }
        if (!code.hasOperation(call.operation())) {
            throw new EvaluationException(
                    compensation, "needs operation " + call.operation() + ", which the service lacks", true);
        }
        try {
            result = call.applyTo(code, value);
        } catch (LaterVersionException error) {
            throw new EvaluationException(
                    compensation,
                    "needs operation %s of another version: %.500s".formatted(call.operation(), error.getMessage()),
                    true);
        } catch (OutOfMemoryError _) {
            throw new EvaluationException(
                    compensation, "needs more memory for operation " + call.operation(), true, true);
        } catch (RuntimeException | Error error) {
            throw new EvaluationException(
                    compensation,
                    "needs operation " + call.operation() + ", which failed: " + describeError(error),
                    false);
        }
        if (Compensation.getContentBytes(result) > MAX_EVALUATED_BYTES) {
            throw new EvaluationException(
                    compensation,
                    "gets a clean value of more than the limit of " + MAX_EVALUATED_BYTES + " bytes from operation "
                            + call.operation(),
                    false);
        }
        return result;
    }

    /** Returns false if {@link #evaluate} would return an equal compensation. */
    static boolean needsEvaluation(Compensation compensation) {
        return !compensation.operations().isEmpty() || compensation.getChangeBytes() > Compensation.MAX_CHANGE_BYTES;
    }

    /** The message may quote a value, and becomes part of each status. */
    private static String describeError(Throwable error) {
        return "%.500s".formatted(error);
    }
}
