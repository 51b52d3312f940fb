package dev.untaint.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Builds a history on one shard, in which the principal {@code "forger-N"} is the selector of repair N. */
final class Evidence {
    static final String SERVICE = "bank";
    static final ShardId SHARD = new ShardId(SERVICE, 0);
    static final OperationEvaluator KEEP_MAXIMUM = (_, _, current, argument) ->
            current instanceof Value.Int(long number) && number > ((Value.Int) argument).number() ? current : argument;

    private static final int SLICE_COUNT = 7;
    private static final long MIN_ACKNOWLEDGED_ID = 3;

    private final List<Consumer<List<Oracle>>> records = new ArrayList<>();
    private final List<Repair> repairs = new ArrayList<>();

    static Op get(String field) {
        return new Op.Get(field, Op.Get.UNKNOWN_VERSION);
    }

    static Op set(String field, long number) {
        return new Op.Set(field, Value.of(number));
    }

    static Op keepMaximum(String field, long argument, long result) {
        return new Op.Apply(field, "keep_maximum", Value.of(argument), Value.of(result));
    }

    Evidence addForgedStep(long requestId, String key, Op... ops) {
        return addStep(requestId, "forger-" + (repairs.size() + 1), key, ops);
    }

    Evidence addStep(long requestId, String key, Op... ops) {
        return addStep(requestId, "user", key, ops);
    }

    Evidence addStep(long requestId, String principal, String key, Op... ops) {
        Step step = new Step(SHARD, records.size() + 1L, key, requestId, RequestIds.NONE, principal, "", List.of(ops));
        records.add(slices ->
                slices.get(Math.floorMod(key.hashCode(), slices.size())).addStep(step));
        return this;
    }

    /** Adds a repair and its activation; the first of {@code members} is reported as marked. */
    Evidence addRepair(long... members) {
        int epoch = repairs.size() + 1;
        long position = records.size() + 1L;
        Selector selector = Selector.ofPrincipal("forger-" + epoch, Long.MIN_VALUE, Long.MAX_VALUE);
        repairs.add(new Repair(selector, members, members.length == 0 ? members : new long[] {members[0]}));
        records.add(slices -> slices.forEach(oracle -> oracle.addActivation(SHARD, position, epoch)));
        return this;
    }

    Oracle createOracle() {
        Oracle oracle = new Oracle(repairs, KEEP_MAXIMUM);
        records.forEach(record -> record.accept(List.of(oracle)));
        return oracle;
    }

    Verification replay() {
        return createOracle().replay();
    }

    /** Returns the checks that fail, without the check of reported changes. Slices of the keys must agree. */
    Set<Check> findFailedChecks() {
        Verdict whole = replay().finish();
        Verdict combined = combineSlices().finish();
        assertThat(combined.violationCounts().keySet())
                .isEqualTo(whole.violationCounts().keySet());
        assertThat(combined.repairs()).isEqualTo(whole.repairs());
        return findFailedChecks(replay());
    }

    SliceCombiner combineSlices() {
        List<Oracle> slices = Stream.generate(
                        () -> Oracle.createForSlice(repairs, KEEP_MAXIMUM, (_, _) -> {}, MIN_ACKNOWLEDGED_ID))
                .limit(SLICE_COUNT)
                .toList();
        records.forEach(record -> record.accept(slices));
        var combiner = new SliceCombiner(repairs, KEEP_MAXIMUM);
        try {
            for (Oracle slice : slices) {
                var bytes = new ByteArrayOutputStream();
                slice.replay().finishSlice(new DataOutputStream(bytes));
                combiner.addSlice(new DataInputStream(new ByteArrayInputStream(bytes.toByteArray())));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return combiner;
    }

    static Set<Check> findFailedChecks(Verification verification) {
        Set<Check> checks = verification.finish().violationCounts().keySet();
        checks.remove(Check.CHANGES);
        return checks;
    }
}
