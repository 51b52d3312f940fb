package dev.untaint.oracle.replay;

import dev.untaint.oracle.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A durable step of a command's original.
 *
 * @param callPath empty for the root call, and {@code 0.2} for the third call that the root's first one made
 * @param stepIndex the number of the call's earlier steps, including those without a record
 * @param timeMillis what {@code now()} returned
 * @param input on the first record of a call
 * @param randomSeed the seed of the call's {@code random()}, on at least one record of a call that uses it
 * @param replies for each wait since the call's previous record, the replies of its calls. It is null if the record
 *     lacks them, so that the call cannot be reproduced.
 * @param actions only the reads, if the step failed
 * @param end on the last step of the call
 */
public record RecordedStep(
        Request request,
        String callPath,
        Target target,
        int stepIndex,
        Order order,
        long timeMillis,
        Value.@Nullable Bytes input,
        @Nullable Long randomSeed,
        @Nullable List<List<Reply>> replies,
        List<Action> actions,
        @Nullable Reply end) {}
