package dev.untaint.core.resubmission;

import dev.untaint.core.record.Op;
import java.util.List;

/** What a resubmission must know of a service's code, which log nodes do not have. Each list holds names. */
public record ServiceTraits(
        List<String> resubmittableHandlers, List<String> queryHandlers, List<String> commutativeOperations) {
    public static final ServiceTraits EMPTY = new ServiceTraits(List.of(), List.of(), List.of());

    /** Returns whether all writes of the {@link FieldWrites#getKind kind} of {@code write} commute. */
    boolean isCommutative(Op.Write write) {
        return write instanceof Op.Add
                || (write instanceof Op.Apply apply && commutativeOperations.contains(apply.operation()));
    }
}
