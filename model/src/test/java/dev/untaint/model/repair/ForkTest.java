package dev.untaint.model.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.Ancestry;
import dev.untaint.model.record.Cause;
import dev.untaint.model.record.HeldChild;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.store.StoredEffect;
import dev.untaint.model.store.StoredSend;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ForkTest {
    private static final long MINUTE_MILLIS = 60_000;
    private static final long BACKUP_MILLIS = Ids.START_MILLIS + 1_000 * MINUTE_MILLIS;

    /** The original runs each period on time. The restored cluster resumes late, and stays behind. */
    @Test
    void recurringJobHasDuplicatesExactlyForThePeriodsThatTheOriginalRan() {
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            long restoreMillis = BACKUP_MILLIS + random.nextInt(1, 100) * MINUTE_MILLIS;
            var fork = new Fork(restoreMillis, restoreMillis + random.nextInt(100) * MINUTE_MILLIS, 0);
            long parentId = createId(BACKUP_MILLIS - 1);
            Ancestry ancestry = Ancestry.createRoot(parentId, "jobs", "run");
            long originalMillis = BACKUP_MILLIS;
            long nowMillis = BACKUP_MILLIS;
            for (int period = 0; period < 50; period++) {
                long delayMillis = random.nextInt(10) * MINUTE_MILLIS;
                long childId = createId(nowMillis);
                ancestry = fork.addOriginalMillis(
                        ancestry, new RequestInfo(childId, parentId, "ada", TraceId.NONE), nowMillis + delayMillis);
                originalMillis += delayMillis;
                nowMillis = Math.max(restoreMillis, nowMillis + delayMillis) + 1;
                var emit = new Op.Emit(createId(nowMillis), "payout", new byte[0], 0);

                assertThat(fork.mayHaveDuplicate(
                                new StoredEffect("key", childId, "ada", emit, TraceId.NONE, ancestry, 1, 0)))
                        .as("seed %d, period %d", seed, period)
                        .isEqualTo(originalMillis <= fork.releaseMillis());
                parentId = childId;
            }
            assertThat(ancestry.entries()).hasSize(2);
        }
    }

    /** The fork lasts 10 minutes, and the restored cluster releases the work a day later. */
    @ParameterizedTest
    @CsvSource({
        "false, 2, -1, 0, true",
        "true, 2, -1, 0, true",
        "false, 4, -1, 0, true",
        "true, 4, -1, 0, true",
        "false, 4, 5, 0, true",
        "true, 4, 5, 0, true",
        "false, 4, 11, 0, false",
        "true, 4, 11, 0, false",
        "false, 2, -1, 1, false",
        "true, 2, -1, 1, false"
    })
    void releasedWorkHasADuplicateIfItsRequestAndDueTimePrecedeTheRelease(
            boolean isDerived, int heldEpoch, int requestMinutes, int delayMinutes, boolean expected) {
        var fork = new Fork(BACKUP_MILLIS, BACKUP_MILLIS + 10 * MINUTE_MILLIS, 2);
        long nowMillis = BACKUP_MILLIS + 1_440 * MINUTE_MILLIS;
        long requestMillis = BACKUP_MILLIS + requestMinutes * MINUTE_MILLIS;
        long dueMillis = delayMinutes == 0 ? requestMillis + 1 : nowMillis + delayMinutes * MINUTE_MILLIS;
        var sender = new RequestInfo(
                isDerived ? Ids.createDerived(7) : createId(requestMillis), Ids.NONE, "ada", TraceId.NONE);
        var send = new Op.Send(Ids.createDerived(8), "ledger", "key", "pay", new byte[0], dueMillis - requestMillis);
        StoredSend released =
                StoredSend.create(new HeldChild(heldEpoch, "key", sender, send, send.childId(), dueMillis, null)
                        .createRelease(createId(nowMillis)));
        Ancestry ancestry = fork.addOriginalMillis(
                released.getChildAncestry(), released.getChild(), Math.max(nowMillis, dueMillis));
        var emit = new Op.Emit(createId(nowMillis), "payout", new byte[0], 0);
        var delayed = new Op.Emit(emit.effectId(), "payout", new byte[0], delayMinutes * MINUTE_MILLIS);
        var ofChild = new StoredEffect("key", released.getChild().id(), "ada", emit, TraceId.NONE, ancestry, 1, 5);
        Ancestry emitAncestry = isDerived ? Ancestry.createUnknown(requestMillis) : Ancestry.NONE;
        var held = new StoredEffect(
                "key", sender.id(), "ada", delayed, TraceId.NONE, emitAncestry, Timestamps.NONE, heldEpoch);

        assertThat(fork.mayHaveDuplicate(ofChild)).as("a held child's effect").isEqualTo(expected);
        assertThat(fork.mayHaveDuplicate(StoredEffect.CODEC.decode(StoredEffect.CODEC.encode(held))))
                .as("a held emit")
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"0, true", "10, true", "11, false"})
    void effectOfTheBackupHasADuplicateIfItWasDueBeforeTheRelease(int delayMinutes, boolean expected) {
        var fork = new Fork(BACKUP_MILLIS, BACKUP_MILLIS + 10 * MINUTE_MILLIS, 0);
        var emit = new Op.Emit(createId(BACKUP_MILLIS), "payout", new byte[0], delayMinutes * MINUTE_MILLIS);
        var effect =
                new StoredEffect("key", createId(BACKUP_MILLIS - 1), "ada", emit, TraceId.NONE, Ancestry.NONE, 1, 0);

        assertThat(fork.mayHaveDuplicate(effect)).isEqualTo(expected);
    }

    @Test
    void consequenceHasADuplicateOnlyIfTheOriginalCouldSendItsMessage() {
        var fork = new Fork(BACKUP_MILLIS, BACKUP_MILLIS + 10 * MINUTE_MILLIS, 0);

        assertThat(fork.findOriginalMillis(createCause(BACKUP_MILLIS, 10 * MINUTE_MILLIS), Ids.NONE))
                .isEqualTo(fork.releaseMillis());
        assertThat(fork.findOriginalMillis(createCause(BACKUP_MILLIS, 11 * MINUTE_MILLIS), Ids.NONE))
                .isZero();
        assertThat(fork.findOriginalMillis(createCause(BACKUP_MILLIS + 1, 0), Ids.NONE))
                .as("an effect of the restored cluster")
                .isZero();
    }

    @ParameterizedTest
    @CsvSource({"-1, false, true", "5, false, true", "5, true, false", "11, false, false"})
    void consequenceOfAReconciledEffectHasADuplicateIfTheOriginalCouldEmitIt(
            int emitMinutes, boolean hasQueryBit, boolean expected) {
        var fork = new Fork(BACKUP_MILLIS, BACKUP_MILLIS + 10 * MINUTE_MILLIS, 0);
        long emitMillis = BACKUP_MILLIS + emitMinutes * MINUTE_MILLIS;
        long effectId = Ids.create(emitMillis, 0, hasQueryBit, 0);
        var cause = new Cause(createId(emitMillis - 1), effectId, 0, 0, 0, Cause.Kind.RECONCILED, Cause.NO_TYPE);

        assertThat(fork.findOriginalMillis(cause, Ids.NONE)).isEqualTo(expected ? emitMillis : 0);
    }

    private static Cause createCause(long emitMillis, long delayMillis) {
        var request = new RequestInfo(createId(emitMillis - 1), Ids.NONE, "ada", TraceId.NONE);
        var emit = new Op.Emit(createId(emitMillis), "message", new byte[0], delayMillis);
        Cause cause = new StoredEffect("key", request, emit, 0).createCause("orders", 0, Cause.Kind.IRREVERSIBLE);
        return Cause.CODEC.decode(Cause.CODEC.encode(cause));
    }

    @Test
    void newRunHasADuplicateOnlyIfTheBackupHasTheAbortedRun() {
        var fork = new Fork(BACKUP_MILLIS, Fork.UNRELEASED, 0);

        assertThat(fork.findOriginalMillis(null, createId(BACKUP_MILLIS))).isEqualTo(BACKUP_MILLIS);
        assertThat(fork.findOriginalMillis(null, createId(BACKUP_MILLIS + 1))).isZero();
        assertThat(fork.findOriginalMillis(null, Ids.NONE)).isZero();
    }

    @Test
    void policyOfAnEarlierReleaseHasItsFork() {
        assertThat(new Policy(1, List.of(), null, BACKUP_MILLIS, true, List.of(), 0, false).forks())
                .containsExactly(new Fork(BACKUP_MILLIS, Fork.UNRELEASED, 0));
    }

    private static long createId(long timeMillis) {
        return Ids.create(timeMillis, 0, false, 0);
    }
}
