package dev.untaint.oracle;

/** Evaluates service-defined operations. Implementations must be thread-safe. */
@FunctionalInterface
public interface OperationEvaluator {
    /** For histories without service-defined operations. */
    OperationEvaluator NONE = (service, operation, current, argument) -> {
        throw new IllegalArgumentException("no evaluator for operation '" + operation + "' of service " + service);
    };

    Value evaluate(String service, String operation, Value current, Value argument);
}
