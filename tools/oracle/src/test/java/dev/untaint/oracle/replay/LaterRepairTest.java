package dev.untaint.oracle.replay;

import static dev.untaint.oracle.replay.LiveSystem.encodeText;
import static dev.untaint.oracle.replay.LiveSystem.getNumber;
import static dev.untaint.oracle.replay.LiveSystem.reply;
import static dev.untaint.oracle.replay.LiveSystem.setNumber;
import static dev.untaint.oracle.replay.LiveSystem.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.oracle.Check;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** What a replay does with a child request, where that depends on an earlier pass or repair. */
class LaterRepairTest {
    private final LiveSystem system = new LiveSystem();

    LaterRepairTest() {
        system.defineHandler("sendIfSet", (step, frame) -> {
            if (getNumber(step, frame.input) == 1) {
                step.send(Target.of("s", "k", "child"), encodeText(""), 0);
            }
            return reply("");
        });
    }

    @Test
    void childThatOnlyAnEarlierPassSendsAndStopsDoesNotJoinTheRemovedRequests() {
        system.defineHandler(
                "enable",
                (step, _) -> {
                    setNumber(step, "enabled", 1);
                    return sleep();
                },
                (step, _) -> reply(getNumber(step, "x")));
        system.unreplayableHandlers.add("enable");
        long forgery = system.runForgery("k", "set", "x=9");
        long enabler = system.runCommand("k", "enable", "");
        long child = runUnreplayableChild();
        system.claimedStops.put(enabler, new RepairClaim.Stop(1, Set.of(StopCause.NOT_REPLAYABLE)));
        system.claimedUnsentIds.add(child);

        RepairResult result = system.replay(forgery, enabler, child);

        assertThat(result.stopCauses()).containsOnlyKeys(enabler);
        assertThat(result.unsentIds().toLongArray()).containsExactly(child);
        assertThat(system.oracle.finish().examples()).isEmpty();
    }

    @Test
    void rejectsAnUnsentChildThatTheLastPassSendsAndStops() {
        long forgery = system.runForgery("k", "set", "x=9");
        system.runCommand("k", "set", "enabled=1");
        long child = runUnreplayableChild();
        system.claimedUnsentIds.add(child);

        system.replay(forgery, child);

        assertThat(system.oracle.finish().examples())
                .anyMatch(example -> example.contains(Check.CLOSED_UNDER_OBSERVATION.name()));
    }

    @Test
    void newChildKeepsTheVersionOfItsFirstStepIfOnlyALaterStepDiffers() {
        system.defineHandler("child", (_, _) -> new StepEnd.Sleep(10), (step, _) -> reply(getNumber(step, "y")));
        system.runCommand("k", "set", "enabled=1");
        long forgery = system.runForgery("k", "set", "enabled=0");
        system.runCommand("k", "sendIfSet", "enabled");
        system.replaceVersion();
        LiveSystem.LiveCall secondForgery = system.startCommand("second", "k", "set", "y=7");
        secondForgery.finish();
        system.advanceClock(20);
        assertThat(system.replay(forgery).runsOtherCode()).isTrue();

        system.markedPrincipal = "second";

        assertThat(system.replay(forgery, secondForgery.request.id()).runsOtherCode())
                .isTrue();
        assertThat(system.oracle.finish().examples()).isEmpty();
    }

    /** Returns the id of a child that reads x, and that is sent only while "enabled" is 1. */
    private long runUnreplayableChild() {
        system.defineHandler("child", (step, _) -> reply(getNumber(step, "x")));
        system.unreplayableHandlers.add("child");
        system.runCommand("k", "sendIfSet", "enabled");
        LiveSystem.LiveCall child = system.startChild();
        child.finish();
        return child.request.id();
    }
}
