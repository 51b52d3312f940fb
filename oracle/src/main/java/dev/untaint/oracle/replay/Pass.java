package dev.untaint.oracle.replay;

import dev.untaint.oracle.OperationEvaluator;
import dev.untaint.oracle.Value;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs every command outside R serially, from an empty state.
 *
 * <p>A call whose next step has a later timestamp of its own waits in a priority queue. Any other step inherits the
 * present timestamp, and runs at once from a stack, which is depth-first program order. Children start when the stack
 * is empty.
 */
final class Pass {
    /** What all passes of one repair share. */
    record Setup(
            Originals originals,
            OperationEvaluator evaluator,
            RepairClaim claim,
            int epoch,
            Map<Long, CallTrace> previousReplays,
            Map<Long, Long> deliveredIds,
            List<PinnedWrite> pinnedWrites) {
        /** Returns the id of the request that {@code send} starts. */
        long getDeliveredId(Action.Send send) {
            return deliveredIds.getOrDefault(send.childId(), send.childId());
        }
    }

    /** A write of an original to a pinned field. */
    record PinnedWrite(Order order, Request request, Key key, Action.Write write) {}

    /** Gets each step before its writes are applied. */
    interface StepListener {
        void onStep(Request request, Key key, Order order, List<Action> actions, KeyOverlay fields);
    }

    private record Waiting(Order order, CallRun call) {}

    private record Root(Originals.Entry entry, RequestRun run) {}

    private static final int PREPARED_BATCH_SIZE = 256;

    final Application application;
    final State state;
    final Set<HandlerRun> openHandlers = new HashSet<>();
    /** In the order of their first stops. */
    final Map<Long, Set<StopCause>> stops = new LinkedHashMap<>();
    /** The root calls of the requests that did not repeat their originals. */
    final Map<Long, CallTrace> replays = new Long2ObjectOpenHashMap<>();
    /** The keys of {@link #replays}, which stays empty in a pass with {@link KeyLogs}. */
    final LongSet rerunIds = new LongOpenHashSet();

    /** By request, the replies of the root calls that differ from their originals'. */
    final Map<Long, Reply> responses = new HashMap<>();

    /** The children that were sent, whether or not they are in R. */
    final LongSet sentIds = new LongOpenHashSet();

    final List<RepairResult.Child> pendingChildren = new ArrayList<>();
    final List<RepairResult.Child> removedChildren = new ArrayList<>();
    final List<RepairResult.Emit> emits = new ArrayList<>();

    private final Setup setup;
    private final boolean isReplay;
    private final boolean isScoped;
    private final Predicate<Request> isRemoved;
    private final @Nullable StepListener listener;
    private final PriorityQueue<Waiting> waitingCalls = new PriorityQueue<>(Comparator.comparing(Waiting::order));
    private final Deque<CallRun> readyCalls = new ArrayDeque<>();
    private final List<RepairResult.Child> newChildren = new ArrayList<>();
    private final Deque<RepairResult.Child> readyChildren = new ArrayDeque<>();
    private int pinnedWriteIndex;

    Pass(Setup setup, boolean isReplay, Predicate<Request> isRemoved, @Nullable StepListener listener) {
        this(setup, isReplay, isRemoved, listener, new State(setup.evaluator));
    }

    /** Creates a replay of some requests, in which {@code logs} supplies the steps of all others. */
    Pass(Setup setup, Predicate<Request> isRemoved, KeyLogs logs) {
        this(setup, true, isRemoved, null, logs.createState());
    }

    private Pass(
            Setup setup, boolean isReplay, Predicate<Request> isRemoved, @Nullable StepListener listener, State state) {
        this.setup = setup;
        this.isReplay = isReplay;
        this.isRemoved = isRemoved;
        this.listener = listener;
        application = setup.claim.application();
        this.state = state;
        isScoped = state instanceof KeyLogs.ScopedState;
    }

    Pass run() {
        try {
            streamRoots().forEachOrdered(root -> {
                runWaitingCalls(root.entry.firstOrder);
                startRoot(root);
                runReadyCalls(Order.FIRST);
            });
            runWaitingCalls(Order.LAST);
            applyPinnedWrites(_ -> true);
            return this;
        } finally {
            openHandlers.forEach(HandlerRun::close);
        }
    }

    /** Returns false if a difference stops every request. */
    boolean isReplay() {
        return isReplay;
    }

    boolean isPinned(Key key, String field) {
        return setup.claim.isPinned().test(key.service(), field);
    }

    void pushCall(CallRun call) {
        readyCalls.push(call);
    }

    void stopRequest(long requestId, Set<StopCause> causes) {
        stops.computeIfAbsent(requestId, _ -> causes).addAll(causes);
    }

    void endRequest(RequestRun request, CallTrace root) {
        if (!request.differsFromOriginal) {
            return;
        }
        long id = request.request.id();
        rerunIds.add(id);
        if (!isScoped) {
            replays.put(id, root);
        }
        if (root.reply != null && request.original.reply != null && !root.reply.matches(request.original.reply)) {
            responses.put(id, root.reply);
        }
    }

    /** Returns the values that the fields which the step reads had before it. */
    Map<String, Value> commitStep(Request request, Key key, Order order, List<Action> actions) {
        if (listener != null) {
            listener.onStep(request, key, order, actions, state.createOverlay(key));
        }
        KeyOverlay overlay = state.createOverlay(key);
        Map<String, Value> readFields = overlay.copyReadFields(actions);
        for (Action action : actions) {
            if (action instanceof Action.Write) {
                overlay.runAction(action);
            } else if (action instanceof Action.Send send) {
                newChildren.add(new RepairResult.Child(
                        request.createChild(setup.getDeliveredId(send)), send.childId(), send.target(), send.input()));
            } else if (action instanceof Action.Emit emit) {
                emits.add(new RepairResult.Emit(request.id(), key, emit.type(), emit.payload()));
            }
        }
        overlay.getWrites().forEach((field, value) -> {
            if (!isPinned(key, field)) {
                state.writeField(key, field, value);
            }
        });
        return readFields;
    }

    LongSet listUnsentIds(RemovedRequests removed) {
        return LongOpenHashSet.toSet(setup.originals.getEntries().stream()
                .filter(entry -> entry.request.isChild()
                        && entry.firstOrder.epoch() < setup.epoch
                        && !sentIds.contains(entry.request.id())
                        && !removed.contains(entry.request))
                .mapToLong(entry -> entry.request.id()));
    }

    private void runWaitingCalls(Order end) {
        while (!waitingCalls.isEmpty() && end.isAfter(waitingCalls.element().order)) {
            Waiting next = waitingCalls.remove();
            state.advanceTo(next.order);
            applyPinnedWrites(next.order::isAfter);
            next.call.runStep(next.order);
            applyPinnedWrites(next.order::equals);
            runReadyCalls(next.order);
        }
    }

    private void runReadyCalls(Order now) {
        while (!readyCalls.isEmpty() || !newChildren.isEmpty() || !readyChildren.isEmpty()) {
            if (readyCalls.isEmpty()) {
                newChildren.reversed().forEach(readyChildren::push);
                newChildren.clear();
                deliverChild(readyChildren.pop());
                continue;
            }
            CallRun call = readyCalls.pop();
            Order order = call.findOriginalOrder();
            if (order != null && order.isAfter(now)) {
                waitingCalls.add(new Waiting(order, call));
            } else {
                call.runStep(now);
            }
        }
    }

    private void deliverChild(RepairResult.Child child) {
        sentIds.add(child.request().id());
        if (isRemoved.test(child.request())) {
            removedChildren.add(child);
            return;
        }
        Originals.Entry entry = setup.originals.findEntry(child.request().id(), setup.epoch);
        if (entry == null) {
            pendingChildren.add(child);
        } else {
            startRequest(entry, createRun(entry), child.input());
        }
    }

    /** A scoped pass reproduces the originals on other threads, which does not depend on its state. */
    private Stream<Root> streamRoots() {
        Stream<Originals.Entry> entries = setup.originals.listRootRequests().stream()
                .filter(entry -> entry.firstOrder.epoch() < setup.epoch
                        && (entry.request.isChild() || !isRemoved.test(entry.request)));
        if (!isScoped) {
            return entries.map(entry -> new Root(entry, createRun(entry)));
        }
        return entries.gather(Gatherers.windowFixed(PREPARED_BATCH_SIZE))
                .gather(Gatherers.mapConcurrent(Runtime.getRuntime().availableProcessors(), batch -> {
                    List<Root> roots = batch.stream()
                            .map(entry -> new Root(entry, createRun(entry)))
                            .toList();
                    roots.forEach(root -> root.run.listStopCauses());
                    return roots;
                }))
                .flatMap(List::stream);
    }

    /** A root is a child request if its sender is outside the scope, and so repeats its send. */
    private void startRoot(Root root) {
        Request request = root.entry.request;
        if (request.isChild()) {
            sentIds.add(request.id());
        }
        CallTrace original = root.run.original;
        if (!isRemoved.test(request)) {
            startRequest(root.entry, root.run, null);
        } else if (original.target != null && original.input != null) {
            removedChildren.add(new RepairResult.Child(request, request.id(), original.target, original.input));
        }
    }

    private RequestRun createRun(Originals.Entry entry) {
        CallTrace previous = setup.previousReplays.get(entry.request.id());
        CallTrace original = previous != null
                ? Objects.requireNonNull(previous.original)
                : setup.originals.decodeOriginal(entry, setup.epoch);
        return new RequestRun(this, entry.request, original, previous);
    }

    /** {@code input} is null unless this pass has sent the request. */
    private void startRequest(Originals.Entry entry, RequestRun run, Value.@Nullable Bytes input) {
        CallTrace root = new CallTrace(run.original, run.original.target, input);
        pushCall(new CallRun(this, run, null, root, run.previous));
        for (Originals.ResultSend result : entry.resultSends) {
            if (setup.originals.isLastResultSend(result, setup.epoch)) {
                commitStep(entry.request, result.key(), entry.firstOrder, List.of(result.send()));
            }
        }
    }

    private void applyPinnedWrites(Predicate<Order> isDue) {
        List<PinnedWrite> writes = setup.pinnedWrites;
        while (pinnedWriteIndex < writes.size() && isDue.test(writes.get(pinnedWriteIndex).order)) {
            PinnedWrite pinned = writes.get(pinnedWriteIndex++);
            KeyOverlay overlay = state.createOverlay(pinned.key);
            overlay.runAction(pinned.write);
            state.writeField(pinned.key, pinned.write.field(), overlay.getValue(pinned.write.field()));
        }
    }
}
