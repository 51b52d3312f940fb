package dev.untaint.benchmarks.verification;

import dev.untaint.examples.tamberlo.Ledger;
import dev.untaint.examples.tamberlo.Seller;
import dev.untaint.oracle.Op;
import dev.untaint.oracle.Step;
import dev.untaint.oracle.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks a resubmission from the exported history alone, without its report. Each undone settlement of a sale that
 * survived must have come back once, for the same seller and price, at the oracle's rate for the seller.
 * The others must not have. The rates must not change during the resubmission. Any thread may add steps.
 */
final class SettlementCheck {
    private static final int MAX_VIOLATION_COUNT = 10;

    /** What one request did in the ledger. Only a settlement has an order. */
    private static final class Posting {
        long parentId;

        @Nullable String order;

        @Nullable String seller;

        @Nullable Value rate;

        long priceCents;
        long proceedsCents;
    }

    private final Map<Long, Posting> postings = new HashMap<>();

    void addStep(Step step) {
        if (step.shard().service().equals(Ledger.NAME)) {
            synchronized (postings) {
                Posting posting = postings.computeIfAbsent(step.requestId(), _ -> new Posting());
                posting.parentId = step.parentRequestId();
                step.ops().forEach(op -> addOp(posting, step.key(), op));
            }
        }
    }

    private static void addOp(Posting posting, String key, Op op) {
        switch (op) {
            case Op.Get get when get.field().equals(Ledger.SETTLED_RATE.name()) -> posting.order = key;
            case Op.Set set when set.field().equals(Ledger.SETTLED_RATE.name()) -> posting.rate = set.value();
            case Op.Add add when add.field().equals(Ledger.PAYABLE.name()) -> posting.proceedsCents += add.delta();
            case Op.Add add
            when add.field().equals(Ledger.SALES.name()) -> {
                posting.seller = key;
                posting.priceCents -= add.delta();
            }
            default -> {}
        }
    }

    /** Adds the first few violations to {@code violations}, and returns how many settlements came back right. */
    long check(LongPredicate isUndone, Function<String, @Nullable Value> findRate, List<String> violations) {
        Map<String, List<Posting>> survivorsByOrder = new HashMap<>();
        postings.forEach((requestId, posting) -> {
            if (posting.order != null && !isUndone.test(requestId)) {
                survivorsByOrder
                        .computeIfAbsent(posting.order, _ -> new ArrayList<>())
                        .add(posting);
            }
        });
        List<String> problems = new ArrayList<>();
        long restoredCount = 0;
        for (Map.Entry<Long, Posting> entry : postings.entrySet()) {
            Posting undone = entry.getValue();
            if (undone.order == null || !isUndone.test(entry.getKey())) {
                continue;
            }
            List<Posting> survivors = survivorsByOrder.getOrDefault(undone.order, List.of());
            int expectedCount = isUndone.test(undone.parentId) ? 0 : 1;
            if (survivors.size() != expectedCount) {
                problems.add("order %s has %d settlements, expected %d"
                        .formatted(undone.order, survivors.size(), expectedCount));
            } else if (expectedCount == 1 && isCorrect(survivors.getFirst(), undone, findRate)) {
                restoredCount++;
            } else if (expectedCount == 1) {
                problems.add("order " + undone.order + " was settled again with the wrong seller, price or rate");
            }
        }
        problems.stream().limit(MAX_VIOLATION_COUNT).forEach(violations::add);
        return restoredCount;
    }

    /** The repair may have stopped {@code undone} before it posted its entry. */
    private static boolean isCorrect(Posting posting, Posting undone, Function<String, @Nullable Value> findRate) {
        return posting.seller != null
                && (undone.seller == null
                        || (undone.seller.equals(posting.seller) && undone.priceCents == posting.priceCents))
                && findRate.apply(posting.seller) instanceof Value.Int(long rate)
                && Value.of(rate).equals(posting.rate)
                && posting.proceedsCents == posting.priceCents * rate / Seller.FULL_RATE;
    }
}
