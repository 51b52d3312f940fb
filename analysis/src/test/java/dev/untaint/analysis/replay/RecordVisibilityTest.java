package dev.untaint.analysis.replay;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.KeyedRun;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StepDetails;
import dev.untaint.model.record.StoredStream;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.RepairKind;
import dev.untaint.model.replay.StopReason;
import dev.untaint.model.step.CallTarget;
import dev.untaint.model.step.StepResult;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Replays of histories in which a record is hidden, or is superseded by a later one. */
class RecordVisibilityTest extends ReplayEngineTestBase {
    private static final Value FEE = new Value.Int(5);

    @Test
    void newCallReadsFieldWhoseWriteExpiredBeforeItsStreamWasCopied() {
        define("charge", step -> {
            step.put("charged", step.get("fee"));
            return DONE;
        });
        define("pay", step -> getNumber(step, "rate") == 99 ? DONE : call("s1", "k", "charge"), _ -> DONE);
        writeFeeBeforeCopy();
        run("ada", "pay");

        replay();

        assertEquals(FEE, cluster.getKey("s1", "k").getValue("charged"));
    }

    @Test
    void getAllIsReproducedWithFieldWhoseWriteExpiredBeforeItsStreamWasCopied() {
        cluster.code.handlers.put("charge", invocation -> step -> {
            step.put(
                    "charged",
                    new Value.Int(step.getAll().size() * (long) invocation.input()[0]));
            return DONE;
        });
        define(
                "pay",
                step -> new StepResult.Call(List.of(
                        new CallTarget("s1", "k", "charge", false, new byte[] {(byte) getNumber(step, "rate")}))),
                _ -> DONE);
        writeFeeBeforeCopy();
        long id = run("ada", "pay");

        assertFalse(replay().isMember(id));
        assertEquals(new Value.Int(80), cluster.getKey("s1", "k").getValue("charged"));
    }

    /** The group of s1 has expired nothing itself. */
    private void writeFeeBeforeCopy() {
        define("setFee", step -> {
            step.put("fee", FEE);
            return DONE;
        });
        cluster.startRequest("seller", createTarget("s1", "k", "setFee"));
        int shardId = cluster.getOwner("s1", "k").id();
        long position = cluster.getKey("s1", "k").getVersion("fee");
        cluster.copiedStreams.add(new StoredStream(shardId, shardId, 1, position, position + 1, 0));
    }

    @Test
    void repeatedStepRefutesTheStopAtItsAbortedAttempt() {
        define("pay", step -> new StepResult.Sleep(getNumber(step, "rate")), _ -> DONE);
        cluster.recordFilter = step -> convertToKeyedStep(step, step.request(), true);
        long id = cluster.startRequest("ada", createTarget("s0", "k", "pay"));
        cluster.recordFilter = step -> step;
        cluster.startRequest("seller", createTarget("s0", "k", "setRate"));
        cluster.nowMillis += 5_000;
        TestRepair repair = createRepair(cluster, RepairKind.REPLAY);
        repair.runRound(cluster.getKnownOrder());
        assertTrue(repair.isMember(id), "the aborted attempt has read the forged rate");

        var request = new RequestInfo(id, Ids.NONE, "ada", TraceId.NONE);
        cluster.recordFilter = step -> convertToKeyedStep(step, request, false);
        cluster.startRequest("ada", createTarget("s0", "k", "pay"));
        repair.commit();

        assertFalse(repair.isMember(id), "the repeated step has read the seller's rate");
    }

    /** The callee's group ends its window before the record, and the caller's group ends its own after the reply. */
    @ParameterizedTest
    @CsvSource({"true, SEED_MISSING", "false, NOT_REPRODUCIBLE"})
    void lateRecordOfACalleeRefutesThatItsCodeIsUnreproducible(boolean usesRandom, StopReason reason) {
        define("quote", step -> {
            if (usesRandom) {
                step.markRandomUse();
            } else {
                step.get("fee");
            }
            return DONE;
        });
        define(
                "pay",
                step -> {
                    addRate(step);
                    return call("s1", "k", "quote");
                },
                _ -> DONE);
        List<StreamRecord.Step> lateRecords = new ArrayList<>();
        cluster.recordFilter = step -> step.handler().equals("quote") && lateRecords.add(step) ? null : step;
        long id = run("ada", "pay");
        cluster.code.version = usesRandom ? cluster.code.version : "v2";
        cluster.nowMillis += 5_000;
        TestRepair repair = createRepair(cluster, RepairKind.REPLAY);
        repair.runRound(cluster.getKnownOrder());
        assertStopped(reason, id, repair);

        lateRecords.forEach(step -> cluster.append(cluster.getOwner("s1", "k"), step));
        repair.commit();

        assertFalse(repair.isMember(id));
        assertEquals(new Value.Int(80), getValue("balance"));
    }

    private static StreamRecord.Step convertToKeyedStep(
            StreamRecord.Step step, RequestInfo request, boolean isAborted) {
        var details = new StepDetails(
                0,
                null,
                List.of(),
                isAborted,
                null,
                null,
                List.of(),
                KeyedRun.create(request.id()),
                null,
                false,
                List.of(),
                0);
        return new StreamRecord.Step(
                request,
                "",
                step.key(),
                step.handler(),
                step.timeMillis(),
                step.epoch(),
                step.ops(),
                step.input(),
                0,
                null,
                step.timestamp(),
                details);
    }
}
