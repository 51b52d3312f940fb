package dev.untaint.benchmarks.verification;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;

/**
 * What all sellers have been paid plus what they are owed, against what the same sales would earn without the
 * attack.
 */
public record SellerMoney(long attackFreeCents, Total withoutRepair, Total afterRepair) {
    /** {@code errorCents} sums each seller's distance from the attack-free amount. */
    public record Total(long cents, long errorCents, long wrongSellers) {
        private static Total compare(List<Long> amounts, List<Long> expectedAmounts) {
            LongSummaryStatistics errors = IntStream.range(0, amounts.size())
                    .mapToLong(index -> Math.abs(amounts.get(index) - expectedAmounts.get(index)))
                    .filter(cents -> cents != 0)
                    .summaryStatistics();
            return new Total(sumAmounts(amounts), errors.getSum(), errors.getCount());
        }
    }

    /** Each list has the cents of the same sellers. */
    static SellerMoney compute(List<Long> attackFree, List<Long> withoutRepair, List<Long> afterRepair) {
        return new SellerMoney(
                sumAmounts(attackFree),
                Total.compare(withoutRepair, attackFree),
                Total.compare(afterRepair, attackFree));
    }

    private static long sumAmounts(List<Long> amounts) {
        return amounts.stream().mapToLong(cents -> cents).sum();
    }
}
