package dev.untaint.oracle;

import static dev.untaint.oracle.Evidence.get;
import static dev.untaint.oracle.Evidence.set;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/**
 * The keys {@code k} and {@code l} are in different slices. {@link Evidence} also slices the other tests' histories.
 */
class SliceCombinerTest {
    @Test
    void followsAChainOfReasonsAcrossSlices() {
        Evidence evidence = new Evidence()
                .addForgedStep(1, "k", set("a", 1))
                .addStep(2, "k", get("a"))
                .addStep(2, "l", set("a", 1))
                .addStep(3, "l", get("a"))
                .addRepair(1, 2, 3);

        assertThat(evidence.findFailedChecks()).isEmpty();
        assertThat(evidence.combineSlices().finish().repairs().getFirst().taintDepth())
                .isEqualTo(3);
    }

    @Test
    void rejectsMembersThatJustifyEachOtherAcrossSlices() {
        Evidence evidence = new Evidence()
                .addForgedStep(1, "k", set("other", 1))
                .addStep(2, "k", set("a", 1))
                .addStep(3, "l", set("a", 1))
                .addStep(2, "l", get("a"))
                .addStep(3, "k", get("a"))
                .addRepair(1, 2, 3);

        assertThat(evidence.findFailedChecks()).containsExactly(Check.JUSTIFIED);
    }

    @Test
    void sumsTheStepsOfAnAcknowledgedCommand() {
        Evidence evidence = new Evidence().addStep(5, "k", get("a")).addStep(5, "l", get("a"));
        SliceCombiner complete = evidence.combineSlices();
        SliceCombiner incomplete = evidence.combineSlices();

        complete.checkAcknowledgement(5, 2, 0);
        incomplete.checkAcknowledgement(5, 3, 0);

        assertThat(complete.finish().violationCounts()).isEmpty();
        assertThat(incomplete.finish().violationCounts()).containsOnlyKeys(Check.ACKNOWLEDGEMENT);
    }
}
