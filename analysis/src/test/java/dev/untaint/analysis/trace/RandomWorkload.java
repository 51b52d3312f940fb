package dev.untaint.analysis.trace;

import dev.untaint.analysis.trace.read.LargeRecordCache;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.selector.Selector;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;

/** Interleaves the steps of random requests. The seed also chooses the mix of operations and the number of keys. */
final class RandomWorkload {
    private enum Action {
        GET,
        GET_ALL,
        AT_LEAST,
        SET,
        SET_BYTES,
        DELETE,
        ADD,
        EXTREME,
        APPLY,
        SEND,
        EMIT,
        DISTANT_AT_LEAST,
        LARGE_ADD
    }

    private final TestCluster cluster;
    private final Random random;
    private final int keyCount;
    private final int fieldCount;
    private final int principalCount;
    private long distantThreshold;
    /** For each field index, the actions to draw from, so that some fields are counters and others lists. */
    private final List<List<Action>> actionsByField = new ArrayList<>();

    private final List<RequestInfo> runningRequests = new ArrayList<>();
    private final List<RequestInfo> allRequests = new ArrayList<>();

    RandomWorkload(TestCluster cluster, Random random, int stepCount) {
        this.cluster = cluster;
        this.random = random;
        keyCount = 1 + random.nextInt(random.nextBoolean() ? 3 : stepCount / 10 + 1);
        fieldCount = 1 + random.nextInt(random.nextInt(4) == 0 ? 12 : 3);
        principalCount = 3 + random.nextInt(stepCount / 10 + 1);
        int[] weights = {0, 0, 0, 1, 1, 3, 10, 200};
        for (int field = 0; field < fieldCount; field++) {
            List<Action> actions = new ArrayList<>(List.of(Action.ADD));
            for (Action action : EnumSet.range(Action.GET, Action.EMIT)) {
                boolean isRare = action == Action.SEND || action == Action.GET_ALL;
                actions.addAll(Collections.nCopies(weights[random.nextInt(weights.length - (isRare ? 2 : 0))], action));
            }
            actions.addAll(Collections.nCopies(
                    random.nextBoolean() ? 400 : 0, random.nextInt(4) == 0 ? Action.APPLY : Action.ADD));
            actionsByField.add(actions);
        }
    }

    /** Makes all fields but the first, which spreads the taint, counters that rarely or never have other operations. */
    void useCounters() {
        distantThreshold = 1L << random.nextInt(8);
        actionsByField.set(0, List.of(Action.GET, Action.SET, Action.SET));
        for (List<Action> actions : actionsByField.subList(1, fieldCount)) {
            actions.clear();
            actions.addAll(Collections.nCopies(200, Action.ADD));
            actions.addAll(Collections.nCopies(random.nextInt(100), Action.DISTANT_AT_LEAST));
            actions.addAll(
                    Collections.nCopies(random.nextInt(3), Action.values()[random.nextInt(Action.values().length)]));
        }
    }

    void runSteps(int stepCount) {
        for (int step = 0; step < stepCount; step++) {
            boolean startsRequest = runningRequests.isEmpty() || random.nextInt(3) == 0;
            if (startsRequest) {
                TraceId traceId = new TraceId(1, random.nextInt(principalCount));
                start(new RequestInfo(cluster.createId(), Ids.NONE, drawPrincipal(), traceId));
            }
            int index = startsRequest ? runningRequests.size() - 1 : random.nextInt(runningRequests.size());
            RequestInfo request = random.nextBoolean() ? runningRequests.remove(index) : runningRequests.get(index);
            int shardId = random.nextInt(cluster.topology.getShards().size());
            cluster.runStep(request, shardId, "key" + random.nextInt(keyCount), this::addOps);
            cluster.timeMillis += random.nextInt(20) == 0 ? 400 : 0;
        }
    }

    /** Ends the running requests that a repair has undone. */
    void removeMembers(Closure closure) {
        runningRequests.removeIf(request -> closure.contains(request.id()));
    }

    /** Returns a selector that may also match requests which start later. */
    Selector drawSelector() {
        long fromMillis =
                random.nextBoolean() ? 0 : Ids.getTimeMillis(drawRequest().id());
        long toMillis = random.nextBoolean()
                ? Long.MAX_VALUE
                : Math.max(fromMillis, Ids.getTimeMillis(drawRequest().id()));
        return switch (random.nextInt(3)) {
            case 0 -> new Selector(drawPrincipal(), fromMillis, toMillis, null, null);
            case 1 ->
                new Selector(
                        null, fromMillis, toMillis, null, List.of(drawRequest().traceId()));
            default ->
                new Selector(
                        null,
                        0,
                        Long.MAX_VALUE,
                        LongStream.generate(() -> drawRequest().id())
                                .limit(1 + random.nextInt(4))
                                .sorted()
                                .distinct()
                                .toArray(),
                        null);
        };
    }

    private RequestInfo drawRequest() {
        return allRequests.get(random.nextInt(allRequests.size()));
    }

    private String drawPrincipal() {
        return "user" + random.nextInt(principalCount);
    }

    private void start(RequestInfo request) {
        runningRequests.add(request);
        allRequests.add(request);
    }

    private void addOps(StepBuilder step) {
        int opCount = random.nextInt(200) == 0 ? LargeRecordCache.MIN_OP_COUNT : 1 + random.nextInt(3);
        for (int op = 0; op < opCount; op++) {
            int fieldIndex = random.nextInt(fieldCount);
            String field = "field" + fieldIndex;
            List<Action> actions = actionsByField.get(fieldIndex);
            switch (actions.get(random.nextInt(actions.size()))) {
                case GET -> step.get(field);
                case GET_ALL -> step.getAll();
                case AT_LEAST -> step.atLeast(field, random.nextInt(-40, 40));
                case SET -> step.set(field, random.nextInt(3));
                case SET_BYTES -> step.put(field, new Value.Bytes(new byte[random.nextInt(2)]));
                case DELETE -> step.put(field, Value.ABSENT);
                case ADD -> step.add(field, random.nextInt(-2, 3));
                case EXTREME -> step.set(field, random.nextBoolean() ? Long.MAX_VALUE - 3 : Long.MIN_VALUE + 3);
                case APPLY -> step.apply(field, random.nextInt(5));
                case SEND -> start(step.send());
                case EMIT -> step.emit();
                case DISTANT_AT_LEAST -> step.atLeast(field, (random.nextBoolean() ? 1 : -1) * distantThreshold);
                case LARGE_ADD -> step.add(field, random.nextLong() >> random.nextInt(5));
            }
        }
    }
}
