package dev.untaint.oracle.replay;

import static dev.untaint.oracle.replay.LiveSystem.call;
import static dev.untaint.oracle.replay.LiveSystem.encodeText;
import static dev.untaint.oracle.replay.LiveSystem.getNumber;
import static dev.untaint.oracle.replay.LiveSystem.getRepliedNumber;
import static dev.untaint.oracle.replay.LiveSystem.reply;
import static dev.untaint.oracle.replay.LiveSystem.setNumber;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.oracle.Value;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which steps correspond if a replay adds or drops calls and sleeps, and when they run. */
class SleepCasesTest {
    private static final long WAITING = 1;
    private static final long PAID = 2;
    private static final long EXPIRED = 3;

    private final LiveSystem system = new LiveSystem();

    @AfterEach
    void assertVerified() {
        assertThat(system.oracle.finish().examples()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void addedOrDroppedCallMovesNoStepAcrossASleep(int forgedCallCount) {
        system.defineLoop("order", (step, frame) -> {
            if (frame.stepCount == 0 && getNumber(step, "calls") == 1) {
                return call("other", "get", "v");
            } else if (frame.number++ == 0) {
                setNumber(step, "state", WAITING);
                return new StepEnd.Sleep(40);
            }
            return getNumber(step, "state") == PAID ? reply("") : setNumber(step, "state", EXPIRED);
        });
        system.runCommand("k", "set", "calls=" + (1 - forgedCallCount));
        long forgery = system.runForgery("k", "set", "calls=" + forgedCallCount);
        var order = system.startCommand("user", "k", "order", "");
        for (int index = 0; index <= forgedCallCount; index++) {
            order.runStep();
        }
        system.runCommand("k", "set", "state=" + PAID);
        system.advanceClock(40);
        order.finish();

        system.replay(forgery);

        assertThat(system.getValue("k", "state")).isEqualTo(Value.of(PAID));
    }

    @Test
    void callBeforeASleepDoesNotCorrespondToOneAfterIt() {
        system.defineLoop("read", (step, frame) -> {
            if (frame.stepCount == 0 && getNumber(step, "skip") == 0) {
                return call("other", "get", "v");
            } else if (frame.number++ == 0) {
                setNumber(step, "early", frame.stepCount == 0 ? 0 : getRepliedNumber(step));
                return new StepEnd.Sleep(40);
            }
            return frame.number == 2 ? call("other", "get", "v") : setNumber(step, "late", getRepliedNumber(step));
        });
        system.runCommand("other", "set", "v=1");
        long forgery = system.runForgery("k", "set", "skip=1");
        var reader = system.startCommand("user", "k", "read", "");
        reader.runStep();
        system.runCommand("other", "set", "v=2");
        reader.finish();

        system.replay(forgery);

        assertThat(system.getValue("k", "early")).isEqualTo(Value.of(1));
        assertThat(system.getValue("k", "late")).isEqualTo(Value.of(2));
    }

    /** The field {@code v} becomes 1 after 20 ms of the original's sleep, and 2 after its end. */
    @ParameterizedTest
    @CsvSource({"40, 10, 0", "40, 30, 1", "40, 90, 1"})
    void newSleepDelaysItsStepButNotPastTheOriginalsEnd(long forgedMillis, long honestMillis, long expectedValue) {
        system.defineHandler("time", (step, _) -> reply(step.getTimeMillis()));
        system.defineHandler(
                "wait",
                (step, frame) -> {
                    frame.number = step.getTimeMillis();
                    return new StepEnd.Sleep(getNumber(step, "duration"));
                },
                (step, _) -> {
                    setNumber(step, "seen", getNumber(step, "v"));
                    return call("other", "time", "");
                },
                (step, frame) -> setNumber(step, "elapsed", getRepliedNumber(step) - frame.number));
        system.runCommand("k", "set", "duration=" + honestMillis);
        long forgery = system.runForgery("k", "set", "duration=" + forgedMillis);
        var sleeper = system.startCommand("user", "k", "wait", "");
        sleeper.runStep();
        system.advanceClock(20);
        system.runCommand("k", "set", "v=1");
        system.advanceClock(forgedMillis - 20);
        sleeper.finish();
        system.runCommand("k", "set", "v=2");
        system.advanceClock(100);

        system.replay(forgery);

        assertThat(system.getValue("k", "seen")).isEqualTo(Value.of(expectedValue));
        assertThat(system.getValue("k", "elapsed")).isEqualTo(Value.of(honestMillis));
    }

    @ParameterizedTest
    @CsvSource({"39, true", "41, false"})
    void newChildThatSleepsAtTheCutoverIsHeldWithoutItsSteps(long elapsedMillis, boolean isHeld) {
        system.defineHandler("sendUnlessFlagged", (step, _) -> {
            if (getNumber(step, "flag") == 0) {
                step.send(Target.of("s", "k", "job"), encodeText(""), 0);
            }
            return reply("");
        });
        system.defineHandler(
                "job",
                (step, _) -> {
                    setNumber(step, "started", 1);
                    return new StepEnd.Sleep(40);
                },
                (_, _) -> reply(""));
        long forgery = system.runForgery("k", "set", "flag=1");
        system.runCommand("k", "sendUnlessFlagged", "");
        system.advanceClock(elapsedMillis);

        RepairResult result = system.replay(forgery);

        assertThat(result.heldChildren()).hasSize(isHeld ? 1 : 0);
        assertThat(system.getValue("k", "started")).isEqualTo(isHeld ? Value.ABSENT : Value.of(1));
    }
}
