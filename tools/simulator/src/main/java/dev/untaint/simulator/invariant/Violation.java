package dev.untaint.simulator.invariant;

/** A broken promise. */
public record Violation(String promise, String description) {
    @Override
    public String toString() {
        return promise + ": " + description;
    }
}
