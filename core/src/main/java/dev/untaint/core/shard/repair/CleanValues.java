package dev.untaint.core.shard.repair;

import dev.untaint.core.record.Value;
import dev.untaint.core.repair.FeedItem.Compensation;
import dev.untaint.core.repair.FeedItem.OperationCall;
import dev.untaint.core.step.Limits;
import dev.untaint.core.step.ServiceCode;
import java.util.List;

/** Evaluates compensations, and finds those that a shard could not apply. Any thread may call it. */
public final class CleanValues {
    /** A step must be able to replace the value, and its record then holds it. */
    static final int MAX_EVALUATED_BYTES = Limits.MAX_STEP_BYTES - (2 << 20);

    /** A compensation cannot be applied. */
    public static final class EvaluationException extends Exception {
        private static final long serialVersionUID = 1;

        /** A deployment has removed the operation, and the next one may bring it back. */
        final boolean isOperationMissing;

        private EvaluationException(Compensation compensation, String problem, boolean isOperationMissing) {
            super(
                    "field " + compensation.field() + " of key " + compensation.key() + " " + problem,
                    null,
                    false,
                    false);
            this.isOperationMissing = isOperationMissing;
        }
    }

    private CleanValues() {}

    /** Returns a compensation with the same clean value, and without operations. */
    public static Compensation evaluate(ServiceCode code, Compensation compensation) throws EvaluationException {
        Value value = compensation.base();
        for (OperationCall call : compensation.operations()) {
            if (!code.hasOperation(call.operation())) {
                throw new EvaluationException(
                        compensation, "needs operation " + call.operation() + ", which the service lacks", true);
            }
            try {
                value = code.reapplyOperation(call.operation(), value, call.argument());
            } catch (RuntimeException | Error error) {
                throw new EvaluationException(
                        compensation,
                        "needs operation " + call.operation() + ", which failed: " + describeError(error),
                        false);
            }
            if (Compensation.getContentBytes(value) > MAX_EVALUATED_BYTES) {
                throw new EvaluationException(
                        compensation,
                        "gets a clean value of more than the limit of " + MAX_EVALUATED_BYTES + " bytes from operation "
                                + call.operation(),
                        false);
            }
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

    /** Returns false if {@link #evaluate} would return an equal compensation. */
    static boolean needsEvaluation(Compensation compensation) {
        return !compensation.operations().isEmpty() || compensation.getChangeBytes() > Compensation.MAX_CHANGE_BYTES;
    }

    /** The message may quote a value, and becomes part of each status. */
    private static String describeError(Throwable error) {
        return "%.500s".formatted(error);
    }
}
