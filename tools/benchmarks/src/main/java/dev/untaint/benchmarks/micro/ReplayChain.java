package dev.untaint.benchmarks.micro;

import dev.untaint.api.CommandContext;
import dev.untaint.api.CommandRef;
import dev.untaint.api.Field;
import dev.untaint.api.Service;
import dev.untaint.benchmarks.workload.Workload;
import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RecordedOutput;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StepDetails;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Suspension;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.record.Value;
import dev.untaint.model.step.CallTarget;
import dev.untaint.model.step.Digests;
import dev.untaint.model.step.StepResult;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A history in which a forged request increments a counter, and each later request, or link, increments it too. */
enum ReplayChain {
    /** A link gets and sets the counter in one call. */
    CHAIN,
    /** A link's root, in another log group, calls the counter to get it, and again to set it. */
    SPLIT_CHAIN;

    private static final int LINKS_PER_MILLISECOND = 20;
    private static final String COUNTER_KEY = "orders";
    private static final Field<Long> NUMBER = Field.int64("number");
    private static final CommandRef<Long, Long> TAKE = CommandRef.of("counter", "take", Long.class, Long.class);
    private static final CommandRef<Long, Long> GET = CommandRef.of("counter", "get", Long.class, Long.class);
    private static final CommandRef<Long, Long> SET = CommandRef.of("counter", "set", Long.class, Long.class);
    private static final CommandRef<Long, Long> ORDER = CommandRef.of("shop", "order", Long.class, Long.class);

    /** The counter has shard 0 in group 0, and the shop shard 1 in group 1. */
    static Topology createTopology() {
        return new Topology(
                2, List.of(new ShardInfo(0, TAKE.service(), 0, 0), new ShardInfo(1, ORDER.service(), 0, 1)));
    }

    static List<Service> createServices() {
        return List.of(
                Service.named(TAKE.service())
                        .command(TAKE, (context, increment) -> setNumber(context, getNumber(context) + increment))
                        .command(GET, (context, _) -> getNumber(context))
                        .command(SET, (context, number) -> {
                            context.set(NUMBER, number);
                            return 0L;
                        })
                        .build(),
                Service.named(ORDER.service())
                        .command(ORDER, (context, increment) -> {
                            long number = context.call(GET, COUNTER_KEY, 0L) + increment;
                            context.call(SET, COUNTER_KEY, number);
                            return number;
                        })
                        .build());
    }

    private static long getNumber(CommandContext context) {
        return context.getOrDefault(NUMBER, 0L);
    }

    private static long setNumber(CommandContext context, long number) {
        context.set(NUMBER, number);
        return number;
    }

    void appendLinks(SavedHistories saved, int linkCount) {
        var steps = new StepBuffer(
                2,
                (shardId, position, records, timeMillis) ->
                        saved.histories.get(shardId).append(shardId, position, records, timeMillis));
        for (int index = 0; index <= linkCount; index++) {
            var link = new Link(steps, index);
            if (this == CHAIN) {
                link.addSingleCall();
            } else {
                link.addSeparateCalls();
            }
            if ((index + 1) % LINKS_PER_MILLISECOND == 0 || index == linkCount) {
                steps.flush(link.timeMillis);
            }
        }
    }

    /** Builds the records of the request that finds {@code number} in the counter. */
    private static final class Link {
        private static final int MAX_STEP_COUNT = 4;

        private final StepBuffer steps;
        private final long number;
        private final long timeMillis;
        private final RequestInfo request;
        private long timestamp;

        Link(StepBuffer steps, int number) {
            this.steps = steps;
            this.number = number;
            timeMillis = Ids.START_MILLIS + 1_000 + number / LINKS_PER_MILLISECOND;
            timestamp = Timestamps.createFirst(timeMillis);
            for (int count = MAX_STEP_COUNT * (number % LINKS_PER_MILLISECOND); count > 0; count--) {
                timestamp = Timestamps.createNext(timestamp, 1);
            }
            request = new RequestInfo(
                    Ids.create(timeMillis, 0, false, number % LINKS_PER_MILLISECOND),
                    Ids.NONE,
                    number == 0 ? Workload.ATTACKER : "user",
                    TraceId.NONE);
        }

        void addSingleCall() {
            List<Op> ops = List.of(new Op.Get(NUMBER.name(), number), createPut());
            addStep(TAKE, "", ops, encode(1), Outcome.OK, createRootEnd(0, List.of()));
        }

        void addSeparateCalls() {
            var start = new StepDetails(0, null, List.of(), false, null, null, List.of(), null, null);
            addStep(ORDER, "", List.of(), encode(1), null, start);
            addStep(GET, "0", List.of(new Op.Get(NUMBER.name(), 2 * number)), null, null, createCalleeEnd(0));
            addStep(SET, "1", List.of(createPut()), null, null, createCalleeEnd(number + 1));
            List<Suspension> suspensions = List.of(createCall(GET, 0, number), createCall(SET, number + 1, 0));
            addStep(ORDER, "", List.of(), null, Outcome.OK, createRootEnd(2, suspensions));
        }

        private Op createPut() {
            return new Op.Put(
                    NUMBER.name(), number == 0 ? Value.ABSENT : new Value.Int(number), new Value.Int(number + 1));
        }

        private StepDetails createRootEnd(int stepIndex, List<Suspension> suspensions) {
            return new StepDetails(
                    stepIndex, null, suspensions, false, Outcome.OK, encode(number + 1), List.of(), null, null);
        }

        private static StepDetails createCalleeEnd(long input) {
            return new StepDetails(0, encode(input), List.of(), false, Outcome.OK, null, List.of(), null, null);
        }

        private static Suspension createCall(CommandRef<Long, Long> handler, long input, long output) {
            var target = new CallTarget(handler.service(), COUNTER_KEY, handler.name(), false, encode(input));
            return new Suspension(
                    Suspension.Kind.CALLS,
                    Digests.digestResult(new StepResult.Call(List.of(target))),
                    List.of(new RecordedOutput(Outcome.OK, encode(output))));
        }

        private void addStep(
                CommandRef<Long, Long> handler,
                String path,
                List<Op> ops,
                byte @Nullable [] input,
                @Nullable Outcome outcome,
                StepDetails details) {
            int shardId = handler.equals(ORDER) ? 1 : 0;
            String key = shardId == 0 ? COUNTER_KEY : "order-" + number;
            timestamp = Timestamps.createNext(timestamp, 1);
            steps.add(
                    shardId,
                    new StreamRecord.Step(
                            request,
                            path,
                            key,
                            handler.name(),
                            timeMillis,
                            0,
                            ops,
                            input,
                            0,
                            outcome,
                            timestamp,
                            details));
        }

        private static byte[] encode(long value) {
            return Long.toString(value).getBytes(StandardCharsets.UTF_8);
        }
    }
}
