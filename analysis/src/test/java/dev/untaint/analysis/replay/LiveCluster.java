package dev.untaint.analysis.replay;

import dev.untaint.analysis.history.MemoryHistory;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.id.Ids;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.HeldChild;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RecordedOutput;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StepDetails;
import dev.untaint.model.record.StoredStream;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Suspension;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.Closure;
import dev.untaint.model.replay.DerivedIds;
import dev.untaint.model.replay.StepOrder;
import dev.untaint.model.step.CallOutput;
import dev.untaint.model.step.CallTarget;
import dev.untaint.model.step.Digests;
import dev.untaint.model.step.Invocation;
import dev.untaint.model.step.KeyView;
import dev.untaint.model.step.Limits;
import dev.untaint.model.step.StepEnds;
import dev.untaint.model.step.StepExecutor;
import dev.untaint.model.step.StepParameters;
import dev.untaint.model.step.StepResult;
import dev.untaint.model.step.StepSink;
import dev.untaint.model.store.StoredField;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs requests step by step in a random interleaving, on shards with skewed clocks, and records them as shards do. */
final class LiveCluster {
    private final class Call implements StepSink {
        final RequestInfo request;
        final String path;
        final CallTarget target;
        final @Nullable Call caller;
        final TestCode.Steps steps;
        final ShardInfo shard;
        final List<Suspension> suspensions = new ArrayList<>();
        List<Call> callees = List.of();

        @Nullable RecordedOutput output;

        @Nullable StepResult wait;

        int calleeCount;
        int stepIndex;
        boolean hasRecord;
        long timestamp;
        final long randomSeed = random.nextLong() | 1;

        Call(RequestInfo request, String path, CallTarget target, @Nullable Call caller, long timestamp) {
            this.request = request;
            this.path = path;
            this.target = target;
            this.caller = caller;
            this.timestamp = timestamp;
            shard = getOwner(target.service(), target.key());
            steps = code.createSteps(
                    new Invocation(request, path, target.key(), target.handler(), target.input(), randomSeed));
        }

        @Override
        public long createId() {
            return LiveCluster.this.createId();
        }

        @Override
        public void onStepEnded(StepResult result) {}
    }

    private record StoredKey(NavigableMap<String, StoredField> fields) implements KeyView {
        @Override
        public Value getValue(String field) {
            return fields.getOrDefault(field, StoredField.ABSENT).value();
        }

        @Override
        public long getVersion(String field) {
            return fields.getOrDefault(field, StoredField.ABSENT).version();
        }

        @Override
        public NavigableMap<String, Value> getAll(Limits limits) {
            NavigableMap<String, Value> values = new TreeMap<>();
            fields.forEach((field, stored) -> values.put(field, stored.value()));
            values.values().removeIf(Value.ABSENT::equals);
            return values;
        }

        @Override
        public int countFields(long limit) {
            return 0;
        }
    }

    record HeldEntry(ShardInfo shard, HeldChild child) {}

    final TestCode code = new TestCode();
    final Topology topology;
    final List<MemoryHistory> histories;

    /** If present, it counts the lookups and record reads of the engines that are created afterwards. */
    @Nullable AtomicLong accessCount;

    final List<Closure>[] closures;

    /** Gets each step, with its service. */
    BiConsumer<String, StreamRecord.Step> onStep = (_, _) -> {};

    /** Replaces a step before it is appended, or loses it by returning null. */
    Function<StreamRecord.Step, StreamRecord.@Nullable Step> recordFilter = step -> step;

    /** By the id under which a repair holds them. */
    final Map<Long, HeldEntry> heldChildren = new LinkedHashMap<>();

    /** The streams that were copied to their groups, which hides the records that had expired. */
    final List<StoredStream> copiedStreams = new ArrayList<>();

    /** The start of the retention of the next repair. */
    long retainedFromMillis;

    /** The next repair may lack the records before this time, unless it is 0. */
    long coveredFromMillis;

    /** The next events of HTTP calls. Any further one is a response. */
    final Deque<CallOutput> httpEvents = new ArrayDeque<>();

    /** False for the records of release 0.3.0, which lack a step without ops after a sleep. */
    boolean recordsWakeups = true;

    int epoch;
    long nowMillis = Ids.START_MILLIS + 100_000;

    /** For live steps. A replay has the default limits. */
    Limits limits = Limits.DEFAULTS;

    private final SplittableRandom random;
    private final Map<List<String>, StoredKey> keys = new HashMap<>();
    private final List<Call> runnable = new ArrayList<>();
    private final long[] positions = new long[3];
    private final long[] timestamps = new long[3];
    private int idCount;

    @SuppressWarnings({"unchecked", "rawtypes"})
    LiveCluster(SplittableRandom random, int groupCount) {
        this.random = random;
        topology = new Topology(
                groupCount,
                IntStream.range(0, 3)
                        .mapToObj(id -> new ShardInfo(id, "s" + id, 0, id % groupCount))
                        .toList());
        histories = Stream.generate(() -> new MemoryHistory(() -> topology))
                .limit(groupCount)
                .toList();
        closures = Stream.generate(ArrayList::new).limit(groupCount).toArray(List[]::new);
    }

    ShardInfo getOwner(String service, String key) {
        return Objects.requireNonNull(topology.findOwner(service, key));
    }

    KeyView getKey(String service, String key) {
        return keys.computeIfAbsent(List.of(service, key), _ -> new StoredKey(new TreeMap<>()));
    }

    long createId() {
        return Ids.create(nowMillis, 0, false, idCount++ % Ids.SEQUENCE_COUNT);
    }

    /** Returns an order that no further step precedes. */
    StepOrder getKnownOrder() {
        return StepOrder.create(epoch, Timestamps.createFirst(nowMillis));
    }

    /** Returns a timestamp that follows all steps so far, and precedes all further ones. */
    long createCutoverTimestamp() {
        nowMillis = Math.max(
                        nowMillis,
                        Timestamps.getTimeMillis(Arrays.stream(timestamps).max().orElseThrow()))
                + 1;
        return Timestamps.createFirst(nowMillis);
    }

    /** Delivers a held child, and returns its new id. */
    long releaseChild(long heldId) {
        HeldEntry entry = Objects.requireNonNull(heldChildren.remove(heldId));
        StreamRecord.SendAdded added = entry.child.createRelease(createId());
        append(entry.shard, added);
        sendChild(added.sender(), added.send(), 0);
        return added.send().childId();
    }

    /** Runs the first step of a client's request, and returns its id. */
    long startRequest(String principal, CallTarget target) {
        RequestInfo request = new RequestInfo(createId(), Ids.NONE, principal, TraceId.NONE);
        runStep(new Call(request, "", target, null, 0));
        return request.id();
    }

    void sendChild(RequestInfo sender, Op.Send send, long timestamp) {
        runnable.add(new Call(
                sender.createChild(send.childId()),
                "",
                new CallTarget(send.service(), send.key(), send.handler(), false, send.input()),
                null,
                timestamp));
    }

    void runSteps(int maxCount) {
        for (int count = 0; count < maxCount && !runnable.isEmpty(); count++) {
            runStep(runnable.remove(random.nextInt(runnable.size())));
        }
    }

    /** Runs the next step of a request, which may be a pending child. Returns false if it has ended. */
    boolean runRequestStep(long requestId) {
        Optional<Call> next =
                runnable.stream().filter(call -> call.request.id() == requestId).findFirst();
        next.ifPresent(runnable::remove);
        next.ifPresent(this::runStep);
        return next.isPresent();
    }

    /** Runs all requests that have started to their end, but starts no child request. */
    void drain() {
        for (List<Call> started = listStartedCalls(); !started.isEmpty(); started = listStartedCalls()) {
            Call call = started.get(random.nextInt(started.size()));
            runnable.remove(call);
            runStep(call);
        }
    }

    private List<Call> listStartedCalls() {
        return runnable.stream()
                .filter(call -> call.caller != null || call.hasRecord)
                .toList();
    }

    /** Returns the input of each child request that has not started, by its id. */
    Map<Long, Value> listPendingChildren() {
        return runnable.stream()
                .filter(call -> call.caller == null && !call.hasRecord)
                .collect(Collectors.toMap(call -> call.request.id(), call -> new Value.Bytes(call.target.input())));
    }

    void abortRequests(LongPredicate isRemoved) {
        runnable.removeIf(call -> isRemoved.test(call.request.id()));
        heldChildren.keySet().removeIf(isRemoved::test);
    }

    long append(ShardInfo shard, StreamRecord record) {
        ByteWriter writer = new ByteWriter();
        writer.writeBytes(StreamRecord.CODEC.encode(record));
        histories.get(shard.group()).append(shard.id(), ++positions[shard.id()], writer.toByteArray(), nowMillis);
        return positions[shard.id()];
    }

    /** Appends a step on the key k of the service s0, for which no handler runs. Returns its timestamp. */
    long appendShardStep(RequestInfo request, String path, Op op) {
        ShardInfo shard = getOwner("s0", "k");
        long timestamp =
                Timestamps.createNext(Math.max(timestamps[shard.id()], Timestamps.createFirst(nowMillis)), shard.id());
        timestamps[shard.id()] = timestamp;
        append(
                shard,
                new StreamRecord.Step(
                        request,
                        path,
                        "k",
                        "",
                        nowMillis,
                        epoch,
                        List.of(op),
                        null,
                        0,
                        null,
                        timestamp,
                        StepDetails.create(null)));
        return timestamp;
    }

    void write(String service, String key, String field, long position, Value value) {
        ((StoredKey) getKey(service, key)).fields.put(field, StoredField.create(position, value));
    }

    private void runStep(Call call) {
        nowMillis += 1 + random.nextInt(40);
        List<RecordedOutput> replies = call.callees.stream()
                .map(callee -> Objects.requireNonNull(callee.output))
                .toList();
        if (call.wait != null) {
            var kind = call.wait instanceof StepResult.Call
                    ? Suspension.Kind.CALLS
                    : call.wait instanceof StepResult.Sleep ? Suspension.Kind.SLEEP : Suspension.Kind.EXTERNAL;
            if (kind == Suspension.Kind.EXTERNAL) {
                CallOutput event =
                        Objects.requireNonNullElse(httpEvents.poll(), new CallOutput(Outcome.OK, new byte[] {7}));
                replies = List.of(new RecordedOutput(event.outcome(), event.body()));
            }
            call.suspensions.add(new Suspension(kind, Digests.digestResult(call.wait), replies));
        }
        var executor = new StepExecutor(
                getKey(call.target.service(), call.target.key()),
                call,
                new StepParameters(
                        limits,
                        code,
                        StepParameters.Mode.COMMAND,
                        nowMillis,
                        replies.stream()
                                .map(reply -> new CallOutput(reply.outcome(), reply.body()))
                                .toList(),
                        false,
                        0));
        StepResult result = TestCode.runStep(call.steps, executor);
        CallOutput output = StepEnds.findOutput(result, true, false);
        List<Op> ops =
                output != null && output.outcome() != Outcome.OK ? executor.getObservations() : executor.getOps();
        if (!ops.isEmpty()
                || executor.hasReadTime()
                || executor.hasUsedRandom()
                || (recordsWakeups && call.wait instanceof StepResult.Sleep)
                || (call.stepIndex == 0 ? call.caller == null : output != null)) {
            recordStep(call, ops, output, executor.hasUsedRandom());
        }
        call.stepIndex++;
        if (output != null) {
            endCall(call, new RecordedOutput(output.outcome(), output.body()));
            return;
        }
        call.wait = result;
        call.callees = (result instanceof StepResult.Call(List<CallTarget> targets) ? targets : List.<CallTarget>of())
                .stream()
                        .map(target -> new Call(
                                call.request,
                                DerivedIds.createCalleePath(call.path, call.calleeCount++),
                                target,
                                call,
                                call.timestamp))
                        .toList();
        runnable.addAll(call.callees.isEmpty() ? List.of(call) : call.callees);
    }

    private void endCall(Call call, RecordedOutput output) {
        call.output = output;
        if (call.caller != null) {
            call.caller.timestamp = Math.max(call.caller.timestamp, call.timestamp);
            if (call.caller.callees.stream().allMatch(callee -> callee.output != null)) {
                runnable.add(call.caller);
            }
        }
    }

    private void recordStep(Call call, List<Op> ops, @Nullable CallOutput output, boolean usesRandom) {
        int shardId = call.shard.id();
        long skewedTimestamp = Timestamps.createFirst(nowMillis + 60L * shardId);
        call.timestamp = Timestamps.createNext(
                Math.max(Math.max(call.timestamp, timestamps[shardId]), skewedTimestamp), shardId);
        timestamps[shardId] = call.timestamp;
        boolean isRoot = call.caller == null;
        byte[] input = call.hasRecord ? null : call.target.input();
        Outcome outcome = output == null ? null : output.outcome();
        var step = new StreamRecord.Step(
                call.request,
                call.path,
                call.target.key(),
                call.target.handler(),
                nowMillis,
                epoch,
                ops,
                isRoot ? input : null,
                isRoot && !call.hasRecord && call.request.parentId() != Ids.NONE ? nowMillis : 0,
                isRoot ? outcome : null,
                call.timestamp,
                new StepDetails(
                        call.stepIndex,
                        isRoot ? null : input,
                        List.copyOf(call.suspensions),
                        false,
                        outcome,
                        isRoot && output != null ? output.body() : null,
                        List.of(),
                        null,
                        null,
                        false,
                        List.of(),
                        usesRandom ? call.randomSeed : 0));
        call.hasRecord = true;
        call.suspensions.clear();
        StreamRecord.Step filtered = recordFilter.apply(step);
        long position = filtered == null ? 0 : append(call.shard, filtered);
        onStep.accept(call.target.service(), step);
        for (Op op : ops) {
            if (op instanceof Op.Write written) {
                write(call.target.service(), call.target.key(), written.field(), position, written.after());
            } else if (op instanceof Op.Send send) {
                sendChild(call.request, send, call.timestamp);
            }
        }
    }
}
