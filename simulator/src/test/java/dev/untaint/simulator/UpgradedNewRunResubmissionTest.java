package dev.untaint.simulator;

import static dev.untaint.simulator.EffectScenario.emitPayout;
import static dev.untaint.simulator.EffectScenario.setFlag;
import static dev.untaint.simulator.Scenario.A;

import dev.untaint.core.message.ControlMessage;
import dev.untaint.core.record.EffectStatus;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.resubmission.Decision;
import dev.untaint.core.resubmission.EffectRule;
import dev.untaint.core.resubmission.Question;
import dev.untaint.simulator.environment.Envelope;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import java.util.List;
import org.junit.jupiter.api.Test;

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
        incidents.scenario.getCluster().getNetwork().addFilter(UpgradedNewRunResubmissionTest::replaceDecisions);

        incidents.runResubmission(incidents.runRepair("second"));

        incidents.assertEffects(List.of("pay"), List.of());
    }

    private static Envelope replaceDecisions(Envelope envelope) {
        if (envelope.message() instanceof ControlMessage.ResubmissionQuestion message
                && message.question() instanceof Question.ExecuteDecisions question) {
            var replacement = new Question.ExecuteDecisions(
                    question.policyVersion(),
                    question.decisions().stream()
                            .map(UpgradedNewRunResubmissionTest::replaceEffects)
                            .toList());
            return envelope.withMessage(new ControlMessage.ResubmissionQuestion(
                    message.id(), message.policyVersion(), message.committedEpoch(), replacement));
        }
        return envelope;
    }

    private static Decision replaceEffects(Decision decision) {
        if (!(decision instanceof Decision.Run run)) {
            return decision;
        }
        Rerun rerun = run.rerun();
        var untyped = new Rerun.PriorEffect(EffectRule.ANY_TYPE, 0, EffectStatus.UNKNOWN, Ids.NONE, 0, 0);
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
                        List.of(untyped),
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
