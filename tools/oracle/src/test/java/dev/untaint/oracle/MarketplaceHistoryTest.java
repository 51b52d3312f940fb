package dev.untaint.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A history with the proportions of {@code explosion.yaml}: per user request 1.6 commands, 16 steps, 1 new key, 1
 * member and 2 changed fields. The system property {@code oracle.userRequestCount} scales it; 23 million is full size.
 */
class MarketplaceHistoryTest {
    private static final int USER_REQUEST_COUNT = Integer.getInteger("oracle.userRequestCount", 10_000);
    private static final int FORGED_INDEX = USER_REQUEST_COUNT / 50;
    private static final int SELLER_COUNT = Math.max(10, USER_REQUEST_COUNT / 4_000);
    private static final int BUYER_COUNT = USER_REQUEST_COUNT / 23;
    private static final int SUPPORT_SERVICE_COUNT = 58;
    private static final int THREAD_COUNT = 8;
    private static final List<String> CORE_SERVICES = List.of(
            "config",
            "catalog",
            "inventory",
            "loyalty",
            "payment",
            "order",
            "ledger",
            "seller",
            "pricing",
            "notification",
            "payout");
    private static final int SHARDS_PER_SERVICE = 2;
    private static final List<ShardId> SHARDS = Stream.concat(
                    CORE_SERVICES.stream(),
                    IntStream.range(0, SUPPORT_SERVICE_COUNT).mapToObj(index -> "support" + index))
            .flatMap(service -> IntStream.range(0, SHARDS_PER_SERVICE).mapToObj(index -> new ShardId(service, index)))
            .toList();

    private static int pickNumber(int index, int salt, int bound) {
        return (int) Long.remainderUnsigned(HashCommon.murmurHash3((long) salt << 32 | index), bound);
    }

    /** Thirty requests share a millisecond. A child's id follows its sender's. */
    private static long getRequestId(int index) {
        return (1_000_000L + index / 30) << 23 | (long) (index % 30) << 10;
    }

    private static boolean readsConfig(int index) {
        return pickNumber(index, 1, 100) < 65;
    }

    private static boolean isCheckout(int index) {
        return pickNumber(index, 2, 10) < 5;
    }

    private static boolean isPayout(int index) {
        return pickNumber(index, 2, 10) == 5;
    }

    private static long[] computeClosure() {
        var members = new LongArrayList();
        var taintedSellers = new BitSet();
        var sellersWithBalance = new BitSet();
        for (int index = 0; index < USER_REQUEST_COUNT; index++) {
            int seller = pickNumber(index, 3, SELLER_COUNT);
            boolean isTainted = readsConfig(index) || (isPayout(index) && taintedSellers.get(seller));
            boolean isMember = index == FORGED_INDEX || (index > FORGED_INDEX && isTainted);
            if (isMember) {
                members.add(getRequestId(index));
            }
            if (isCheckout(index) || isPayout(index)) {
                if (isMember) {
                    members.add(getRequestId(index) + 1);
                }
                if (isMember && (isCheckout(index) || sellersWithBalance.get(seller))) {
                    taintedSellers.set(seller);
                }
                sellersWithBalance.set(seller, isCheckout(index));
            }
        }
        return members.toLongArray();
    }

    /** Generates every request, and adds the steps on the shards of one thread. */
    private static final class Writer {
        private final Oracle oracle;
        private final int thread;
        private final long[] positions = new long[SHARDS.size()];
        private int index;
        private long requestId;

        Writer(Oracle oracle, int thread) {
            this.oracle = oracle;
            this.thread = thread;
        }

        void addHistory() {
            for (index = 0; index < USER_REQUEST_COUNT; index++) {
                addUserRequest(pickNumber(index, 3, SELLER_COUNT), pickNumber(index, 4, BUYER_COUNT));
            }
            for (int shard = thread; shard < SHARDS.size(); shard += THREAD_COUNT) {
                oracle.addActivation(SHARDS.get(shard), positions[shard] + 1, 1);
            }
        }

        private void addUserRequest(int seller, int buyer) {
            requestId = getRequestId(index);
            int listing = seller * 40 + buyer % 40;
            if (index == FORGED_INDEX) {
                addStep("config", 0, () -> List.of(new Op.GetAll(), Evidence.set("terms_version", 1)));
            } else if (readsConfig(index)) {
                addStep("config", 0, () -> List.of(Evidence.get("terms_version")));
            }
            addSupportSteps(10, 8);
            if (isCheckout(index)) {
                addCheckout(buyer, listing);
                requestId++;
                addSettlement(seller);
            } else if (isPayout(index)) {
                addStep("ledger", seller, () -> List.of(Evidence.get("payable"), Evidence.set("payable", 0)));
                addStep("payout", seller, () -> List.of(Evidence.set("last", index), new Op.Send(requestId + 1)));
                requestId++;
                addEmail(seller);
            } else {
                addStep("catalog", listing, () -> List.of(new Op.Set("title", Value.of("Listing " + index))));
            }
        }

        private void addCheckout(int buyer, int listing) {
            addStep("catalog", listing, () -> List.of(Evidence.get("price"), Evidence.get("seller")));
            addStep("inventory", listing, () -> List.of(new Op.AtLeast("sold", 0, true), new Op.Add("sold", 1)));
            addStep("loyalty", buyer, () -> List.of(new Op.AtLeast("points", 0, true), new Op.Add("points", 50)));
            addStep("payment", buyer, () -> List.of(new Op.Add("charged", 1 + buyer % 9_999)));
            addStep(
                    "order",
                    index,
                    () -> List.of(
                            new Op.Set("buyer", Value.of("buyer-" + buyer)),
                            new Op.Set("listing", Value.of("listing-" + listing)),
                            Evidence.set("paid", buyer % 9_999),
                            new Op.Send(requestId + 1)));
        }

        private void addSettlement(int seller) {
            addStep("ledger", BUYER_COUNT + index, () -> List.of(Evidence.get("rate")));
            addStep("seller", seller, () -> List.of(Evidence.get("rate")));
            addStep(
                    "ledger",
                    seller,
                    () -> List.of(
                            new Op.Add("sales", -9_000), new Op.Add("payable", 8_000), new Op.Add("fees", 1_000)));
            addStep("ledger", BUYER_COUNT + index, () -> List.of(Evidence.set("rate", 9_000)));
            addStep("ledger", SELLER_COUNT, () -> List.of(new Op.Add("total_fees", 1_000)));
            addStep(
                    "pricing",
                    seller,
                    () -> List.of(new Op.Add("count", 1), Evidence.keepMaximum("best", index + 1, index + 1)));
            addEmail(seller);
            addSupportSteps(20, 2);
        }

        private void addEmail(int seller) {
            addStep(
                    "notification",
                    seller,
                    () -> List.of(
                            new Op.Add("count", 1),
                            new Op.Set("subject", Value.of("You earned " + index % 9_999 + " cents"))));
        }

        private void addSupportSteps(int firstSalt, int count) {
            Op quota = new Op.AtLeast("events", 1_000_000_000, false);
            for (int salt = firstSalt; salt < firstSalt + count; salt++) {
                int bits = pickNumber(index, salt, Integer.MAX_VALUE);
                double share = (bits & 1023) / 1024.0;
                addStep(
                        CORE_SERVICES.size() + (int) (SUPPORT_SERVICE_COUNT * share * Math.sqrt(share)),
                        (bits >> 10) % 5_000,
                        () -> bits % 3 == 0 ? List.of(quota, new Op.Add("events", 1)) : List.of(quota));
            }
        }

        private void addStep(String service, int key, Supplier<List<Op>> ops) {
            addStep(CORE_SERVICES.indexOf(service), key, ops);
        }

        private void addStep(int service, int key, Supplier<List<Op>> ops) {
            int shard = service * SHARDS_PER_SERVICE + pickNumber(key, 0, SHARDS_PER_SERVICE);
            if (shard % THREAD_COUNT == thread) {
                long parentId = requestId == getRequestId(index) ? RequestIds.NONE : requestId - 1;
                String principal = index == FORGED_INDEX ? "forger" : "user";
                positions[shard] += 2;
                oracle.addStep(new Step(
                        SHARDS.get(shard),
                        positions[shard],
                        "key-" + key,
                        requestId,
                        parentId,
                        principal,
                        "",
                        ops.get()));
            }
        }
    }

    @Test
    void acceptsClosureOfMostRequests() {
        long[] members = computeClosure();
        Selector selector = Selector.ofPrincipal("forger", Long.MIN_VALUE, Long.MAX_VALUE);
        Oracle oracle =
                new Oracle(List.of(new Repair(selector, members, new long[] {members[0]})), Evidence.KEEP_MAXIMUM);
        IntStream.range(0, THREAD_COUNT).parallel().forEach(thread -> new Writer(oracle, thread).addHistory());
        Verification verification = oracle.replay();
        assertThat(verification.countKeyLevelSuspects(1)).isGreaterThan(members.length);
        Verdict verdict = verification.finish();
        assertThat(verdict.violationCounts()).as(verdict::toString).containsOnlyKeys(Check.CHANGES);
        assertThat(verdict.repairs().getFirst().memberCount()).isEqualTo(members.length);
    }
}
