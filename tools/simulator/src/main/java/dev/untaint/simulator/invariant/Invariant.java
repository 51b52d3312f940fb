package dev.untaint.simulator.invariant;

import java.util.List;
import java.util.function.Consumer;

/** One promise, checked after a run has converged. */
public interface Invariant {
    List<Invariant> ALL = List.of(
            new DurabilityInvariant(),
            new OwnershipInvariant(),
            new TimestampInvariant(),
            new ResumptionInvariant(),
            new ProcessFaultInvariant(),
            new IdempotencyInvariant(),
            new NewChildInvariant(),
            new ExactnessInvariant(),
            new ExactlyOnceInvariant(),
            new AtomicVisibilityInvariant(),
            new EffectInvariant(),
            new SurvivingEmitInvariant(),
            new PairingInvariant(),
            new ReplayInvariant(),
            new CauseInvariant(),
            new BookingInvariant(),
            new MissingConsequenceInvariant(),
            new ChangeFeedInvariant(),
            new ContainmentInvariant());

    /** Returns the promise's id, such as {@code P1}. */
    String getPromise();

    /** Passes a description of each violation to {@code report}. */
    void check(RunRecord run, Consumer<String> report);
}
