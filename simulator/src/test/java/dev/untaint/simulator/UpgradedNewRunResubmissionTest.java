package dev.untaint.simulator;

import static dev.untaint.simulator.EffectScenario.emitPayout;
import static dev.untaint.simulator.EffectScenario.sendChild;
import static dev.untaint.simulator.EffectScenario.setFlag;
import static dev.untaint.simulator.Scenario.A;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.codec.Codecs;
import dev.untaint.core.message.ControlMessage;
import dev.untaint.core.record.EffectStatus;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.record.StreamRecord;
import dev.untaint.core.resubmission.Decision;
import dev.untaint.core.resubmission.EffectRule;
import dev.untaint.core.resubmission.Question;
import dev.untaint.core.store.KeyedEffect;
import dev.untaint.core.store.Mutation;
import dev.untaint.core.store.Table;
import dev.untaint.simulator.environment.Envelope;
import dev.untaint.simulator.environment.SimulatedStore;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A network filter gives the resubmitted request the effects that a new run's step of schema version 4 yields. */
class UpgradedNewRunResubmissionTest {
    @Test
    void recognizesAnEffectThatTheNewRunRepeatedWithoutDescribingIt() {
        var incidents = new EffectScenario();
        List.of("first", "second").forEach(forger -> incidents.scenario.runCommand(forger, A, setFlag(forger, true)));
        Program program = Program.createCommand(
                A,
                new Instruction.Get("first"),
                new Instruction.Get("second"),
                emitPayout("pay", 0),
                new Instruction.Sleep(10_000));
        incidents.abortRun(program, "first");
        incidents.completeRun(program);
        incidents.scenario.getCluster().getNetwork().addFilter(envelope -> replaceDecisions(envelope, false, 1));

        incidents.runResubmission(incidents.runRepair("second"));

        incidents.assertEffects(List.of("pay"), List.of());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pairsEachOfTwoEqualInstalments(boolean paysInChild) {
        EffectScenario incidents =
                resubmitInstalments(paysInChild ? sendChild(A, 0, emitPayout("pay", 0)) : emitPayout("pay", 0));

        incidents.assertEffects(List.of("pay", "pay"), List.of());
        assertThat(incidents.streamRecords(StreamRecord.Withheld.class))
                .filteredOn(withheld -> withheld.epoch() == 2)
                .extracting(StreamRecord.Withheld::effectId)
                .hasSize(2)
                .doesNotHaveDuplicates();
    }

    @Test
    void listsTheCancelledEqualInstalmentOfAChild() {
        resubmitInstalments(sendChild(A, 0, emitPayout("pay", 20_000))).assertEffects(List.of("pay"), List.of("pay"));
    }

    @Test
    void pairsEachOfTwoEqualInstalmentsOfTheAbortedRun() {
        EffectScenario incidents = resubmitNewRun(sendChild(A, 0, emitPayout("pay", 0)), new Instruction.Sleep(10_000));
        incidents.scenario.runFor(2_000);

        assertThat(incidents.streamRecords(StreamRecord.Withheld.class))
                .filteredOn(withheld -> withheld.epoch() == 2)
                .extracting(StreamRecord.Withheld::effectId)
                .hasSize(2)
                .as("the partners of the instalments")
                .doesNotHaveDuplicates();
        incidents.assertEffects(List.of("pay", "pay"), List.of());
    }

    /** The aborted run pays only the first instalment. */
    private static EffectScenario resubmitInstalments(Instruction secondInstalment) {
        return resubmitNewRun(new Instruction.Sleep(10_000), secondInstalment);
    }

    /** Both instructions follow the first instalment. The aborted run's entries get the digest of schema version 4. */
    private static EffectScenario resubmitNewRun(Instruction nextInstruction, Instruction lastInstruction) {
        var incidents = new EffectScenario();
        List.of("first", "second").forEach(forger -> incidents.scenario.runCommand(forger, A, setFlag(forger, true)));
        Program program = Program.createCommand(
                A,
                new Instruction.Get("first"),
                new Instruction.Get("second"),
                emitPayout("pay", 0),
                nextInstruction,
                lastInstruction);
        SimulatedStore store =
                incidents.scenario.getShard(A).getNewestInstance().store();
        store.setWriteFilter(mutations -> mutations.stream()
                .map(UpgradedNewRunResubmissionTest::replaceDigest)
                .toList());
        incidents.abortRun(program, "first");
        int repeatedCount = incidents.listExecutedPayloads().size();
        store.setWriteFilter(UnaryOperator.identity());
        incidents.completeRun(program);
        incidents.scenario.runFor(2_000);
        incidents
                .scenario
                .getCluster()
                .getNetwork()
                .addFilter(envelope -> replaceDecisions(envelope, true, repeatedCount));
        incidents.runResubmission(incidents.runRepair("second"));
        return incidents;
    }

    private static Mutation replaceDigest(Mutation mutation) {
        byte[] value = mutation.value();
        if (value == null || mutation.key()[0] != Table.KEYED_EFFECT.createKey(0)[0]) {
            return mutation;
        }
        KeyedEffect effect = KeyedEffect.decode(value);
        long digest = KeyedEffect.computeOldDigest(
                new Op.Emit(Ids.NONE, effect.type(), "pay".getBytes(StandardCharsets.UTF_8), 0));
        return new Mutation(
                mutation.key(),
                Codecs.get(KeyedEffect.Content.class)
                        .encode(new KeyedEffect.Content(effect.key(), effect.type(), digest)));
    }

    /** An undescribed effect has no scope if a release of schema version 6 has planned the resubmission. */
    private static Envelope replaceDecisions(Envelope envelope, boolean keepsScope, int repeatedCount) {
        if (envelope.message() instanceof ControlMessage.ResubmissionQuestion message
                && message.question() instanceof Question.ExecuteDecisions question) {
            var replacement = new Question.ExecuteDecisions(
                    question.policyVersion(),
                    question.decisions().stream()
                            .map(decision -> replaceEffects(decision, keepsScope, repeatedCount))
                            .toList());
            return envelope.withMessage(new ControlMessage.ResubmissionQuestion(
                    message.id(), message.policyVersion(), message.committedEpoch(), replacement));
        }
        return envelope;
    }

    private static Decision replaceEffects(Decision decision, boolean keepsScope, int repeatedCount) {
        if (!(decision instanceof Decision.Run run)) {
            return decision;
        }
        Rerun rerun = run.rerun();
        List<Rerun.PriorEffect> effects = new ArrayList<>(rerun.effects());
        for (int index = 0; index < repeatedCount; index++) {
            long scope = keepsScope ? effects.get(index).scope() : 0;
            effects.set(index, new Rerun.PriorEffect(EffectRule.ANY_TYPE, 0, EffectStatus.UNKNOWN, Ids.NONE, 0, scope));
        }
        return new Decision.Run(
                run.originalId(),
                run.shardId(),
                run.sender(),
                new Rerun(
                        rerun.epoch(),
                        rerun.originalId(),
                        rerun.requestId(),
                        rerun.originalMillis(),
                        rerun.positions(),
                        effects,
                        rerun.senderId(),
                        rerun.earlierIds(),
                        rerun.descendantIds(),
                        rerun.emitSites(),
                        rerun.requestSite(),
                        rerun.childSites(),
                        rerun.lastPositions(),
                        rerun.descendants(),
                        rerun.inputChanged(),
                        rerun.dueMillis(),
                        rerun.recordedDueMillis(),
                        rerun.orderedWrites(),
                        rerun.pairedSiteCount(),
                        rerun.orderedReads(),
                        rerun.firstOriginalId()));
    }
}
