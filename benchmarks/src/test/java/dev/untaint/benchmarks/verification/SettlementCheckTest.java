package dev.untaint.benchmarks.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.oracle.Op;
import dev.untaint.oracle.ShardId;
import dev.untaint.oracle.Step;
import dev.untaint.oracle.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SettlementCheckTest {
    private static final long CHECKOUT_ID = 1;
    private static final long UNDONE_ID = 2;
    private static final long CLEAN_RATE = 8_000;

    private final SettlementCheck check = new SettlementCheck();
    private final List<String> violations = new ArrayList<>();

    @BeforeEach
    void addUndoneSettlement() {
        addSettlement(UNDONE_ID, 9_900);
    }

    @Test
    void acceptsOneSettlementAtTheCleanRate() {
        addSettlement(3, CLEAN_RATE);
        assertThat(runCheck(Set.of(UNDONE_ID))).isEqualTo(1);
        assertThat(violations).isEmpty();
    }

    @Test
    void rejectsTheForgedRate() {
        addSettlement(3, 9_900);
        assertThat(runCheck(Set.of(UNDONE_ID))).isZero();
        assertThat(violations).singleElement().asString().contains("wrong seller, price or rate");
    }

    @Test
    void rejectsAMissingARepeatedAndAnOrphanedSettlement() {
        runCheck(Set.of(UNDONE_ID));
        addSettlement(3, CLEAN_RATE);
        runCheck(Set.of(UNDONE_ID, CHECKOUT_ID));
        addSettlement(4, CLEAN_RATE);
        runCheck(Set.of(UNDONE_ID));
        assertThat(violations)
                .containsExactly(
                        "order o1 has 0 settlements, expected 1",
                        "order o1 has 1 settlements, expected 0",
                        "order o1 has 2 settlements, expected 1");
    }

    private long runCheck(Set<Long> undoneIds) {
        return check.check(undoneIds::contains, _ -> Value.of(CLEAN_RATE), violations);
    }

    private void addSettlement(long requestId, long rate) {
        addStep(requestId, "o1", new Op.Get("settled_rate", 0), new Op.Set("settled_rate", Value.of(rate)));
        addStep(requestId, "s1", new Op.Add("sales", -10_000), new Op.Add("payable", rate));
    }

    private void addStep(long requestId, String key, Op... ops) {
        check.addStep(new Step(new ShardId("ledger", 0), 1, key, requestId, CHECKOUT_ID, "buyer", "", List.of(ops)));
    }
}
