package dev.untaint.benchmarks.micro;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.record.Value;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Appends one log group's part of a marketplace's history. Each command is a settlement of 10 steps on 10 services. It
 * reads a payout rate, writes two ledger fields and a price, adds to the seller's balance and to one platform-wide
 * counter, and emits an email. All groups draw the same commands. Not thread-safe.
 */
final class SyntheticHistory {
    static final String ATTACKER = "attacker";
    static final int SELLER_COUNT = 30_000;

    static final int SERVICE_COUNT = 10;
    static final int SHARDS_PER_SERVICE = 7;

    private static final int COMMANDS_PER_MILLI = 9;
    private static final int COMMANDS_PER_APPEND = 32;
    private static final int LISTING_COUNT = 3_000_000;
    private static final int RATE_SERVICE = 0;
    private static final int LEDGER_SERVICE = 1;
    private static final int BALANCE_SERVICE = 2;
    private static final int FEE_SERVICE = 3;
    private static final int PRICE_SERVICE = 4;
    private static final int EMAIL_SERVICE = 5;

    private final Topology topology;
    private final int group;
    private final SplittableRandom random = new SplittableRandom(1);
    private final SplittableRandom extraRandom = new SplittableRandom(2);
    private final long[] balances = new long[SELLER_COUNT];
    private final int[] prices = new int[LISTING_COUNT];
    private final StepBuffer steps;
    private long feeTotal;
    private long commandCount;

    SyntheticHistory(Topology topology, int group, StepBuffer.Sink history) {
        this.topology = topology;
        this.group = group;
        this.steps = new StepBuffer(topology.getShards().size(), history);
    }

    static Topology createTopology(int groupCount) {
        return new Topology(
                groupCount,
                IntStream.range(0, SERVICE_COUNT * SHARDS_PER_SERVICE)
                        .mapToObj(id -> new ShardInfo(
                                id, "service" + id / SHARDS_PER_SERVICE, id % SHARDS_PER_SERVICE, id % groupCount))
                        .toList());
    }

    /** Returns the id of the command with {@code index}, counting the forged ones. */
    static long getRequestId(long index) {
        return Ids.create(
                Ids.START_MILLIS + 1_000 + index / COMMANDS_PER_MILLI, 0, false, (int) (index % COMMANDS_PER_MILLI));
    }

    /** Appends settlements on keys that no repair touches. */
    void appendUntouchedSettlements(long count) {
        for (long index = 1; index <= count; index++) {
            addSettlement(extraRandom, "other-");
            if (index % COMMANDS_PER_APPEND == 0 || index == count) {
                flush();
            }
        }
    }

    void appendAttack(int forgedCount) {
        for (int seller = 0; seller < forgedCount; seller++) {
            addStep(
                    createRequest(ATTACKER),
                    RATE_SERVICE,
                    "seller-",
                    seller,
                    List.of(new Op.Put("payout_rate", new Value.Int(8_000), new Value.Int(9_999))));
        }
        flush();
    }

    void appendSettlements(long count) {
        appendSettlements(count, 0, 0);
    }

    /**
     * Each settlement is followed by {@code untouchedCount} settlements on keys that no repair touches, and by
     * {@code dirtyCount} honest commands that add to a seller's balance and to the platform-wide counter.
     */
    void appendSettlements(long count, int untouchedCount, int dirtyCount) {
        for (long index = 1; index <= count; index++) {
            addSettlement(random, "");
            for (int extra = 0; extra < untouchedCount; extra++) {
                addSettlement(extraRandom, "other-");
            }
            for (int extra = 0; extra < dirtyCount; extra++) {
                addAdjustment();
            }
            if (index % COMMANDS_PER_APPEND == 0 || index == count) {
                flush();
            }
        }
    }

    /** Values of keys with a {@code prefix} are not kept, since nothing folds them. */
    private void addSettlement(SplittableRandom source, String prefix) {
        RequestInfo request = createRequest("buyer-" + source.nextInt(1_000_000));
        int seller = source.nextInt(SELLER_COUNT);
        int listing = source.nextInt(LISTING_COUNT);
        int cents = 100 + source.nextInt(10_000);
        addStep(request, RATE_SERVICE, prefix + "seller-", seller, List.of(new Op.Get("payout_rate", 1)));
        for (int service = EMAIL_SERVICE + 1; service < SERVICE_COUNT; service++) {
            addStep(request, service, prefix + "listing-", listing, List.of(new Op.Get("state", 1)));
        }
        addStep(
                request,
                LEDGER_SERVICE,
                prefix + "entry-",
                commandCount,
                List.of(
                        new Op.Put("debit", Value.ABSENT, new Value.Int(cents)),
                        new Op.Put("credit", Value.ABSENT, new Value.Int(cents))));
        addStep(
                request,
                BALANCE_SERVICE,
                prefix + "seller-",
                seller,
                List.of(new Op.Add("balance", new Value.Int(balances[seller]), cents)));
        addStep(
                request,
                FEE_SERVICE,
                prefix + "platform-",
                0,
                List.of(new Op.Add("fees", new Value.Int(feeTotal), cents / 10)));
        addStep(
                request,
                PRICE_SERVICE,
                prefix + "listing-",
                listing,
                List.of(new Op.Put("last_price", new Value.Int(prices[listing]), new Value.Int(cents))));
        addStep(
                request,
                EMAIL_SERVICE,
                prefix + "seller-",
                seller,
                List.of(new Op.Emit(request.id() + COMMANDS_PER_MILLI, "receipt", new byte[24], 0)));
        if (prefix.isEmpty()) {
            balances[seller] += cents;
            feeTotal += cents / 10;
            prices[listing] = cents;
        }
    }

    private void addAdjustment() {
        RequestInfo request = createRequest("accountant");
        int seller = extraRandom.nextInt(SELLER_COUNT);
        addStep(
                request,
                BALANCE_SERVICE,
                "seller-",
                seller,
                List.of(new Op.Add("balance", new Value.Int(balances[seller]++), 1)));
        addStep(request, FEE_SERVICE, "platform-", 0, List.of(new Op.Add("fees", new Value.Int(feeTotal++), 1)));
    }

    private RequestInfo createRequest(String principal) {
        return new RequestInfo(getRequestId(commandCount++), Ids.NONE, principal, TraceId.NONE);
    }

    private void addStep(RequestInfo request, int service, String keyPrefix, long keyNumber, List<Op> ops) {
        int shardId = service * SHARDS_PER_SERVICE + (int) (keyNumber % SHARDS_PER_SERVICE);
        if (topology.getShard(shardId).group() == group) {
            // The admin API lists a request by its root call, which is the step that has an input.
            boolean root = service == RATE_SERVICE;
            steps.add(
                    shardId,
                    new StreamRecord.Step(
                            request,
                            root ? "" : "0." + service,
                            keyPrefix + keyNumber,
                            "settle",
                            Ids.getTimeMillis(request.id()),
                            0,
                            ops,
                            root ? new byte[0] : null,
                            0,
                            null));
        }
    }

    private void flush() {
        steps.flush(Ids.getTimeMillis(getRequestId(commandCount)));
    }
}
