package dev.untaint.oracle.replay;

import dev.untaint.oracle.OperationEvaluator;
import dev.untaint.oracle.RequestIds;
import dev.untaint.oracle.Value;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumSet;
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
 * is empty. A new child with a delay, and a call in a new sleep, wait in the queue until they are due.
 */
final class Pass {
    /** What all passes of one repair share. */
    record Setup(
            Originals originals,
            OperationEvaluator evaluator,
            RepairClaim claim,
            int epoch,
            Map<Long, CallTrace> previousReplays,
            Outbox outbox,
            List<PinnedWrite> pinnedWrites) {}

    /** A write of an original to a pinned field. */
    record PinnedWrite(Order order, Request request, Key key, Action.Write write) {}

    /** Gets each step before its writes are applied. Its sends have the ids of the requests that they start. */
    interface StepListener {
        void onStep(Request request, Key key, Order order, List<Action> actions, KeyOverlay fields);
    }

    private record Waiting(Order order, CallRun call) {}

    private record Delivery(RepairResult.Child child, Order dueOrder) {}

    private record Root(Originals.Entry entry, RequestRun run) {}

    private static final int PREPARED_BATCH_SIZE = 256;
    private static final int MAX_NEW_CHILDREN = 1_000_000;

    final Application application;
    final State state;
    final Set<HandlerRun> openHandlers = new HashSet<>();
    /** In the order of their first stops. */
    final Map<Long, Set<StopCause>> stops = new LinkedHashMap<>();
    /** The root calls of the requests that did not repeat their originals. */
    final Map<Long, CallTrace> replays = new Long2ObjectOpenHashMap<>();
    /** The keys of {@link #replays}, which stays empty in a pass with a {@link ScopedState}. */
    final LongSet rerunIds = new LongOpenHashSet();

    /** By request, the replies of the root calls that differ from their originals'. */
    final Map<Long, Reply> responses = new HashMap<>();

    /** The children that were sent, whether or not they are in R. */
    final LongSet sentIds = new LongOpenHashSet();

    final List<RepairResult.Child> pendingChildren = new ArrayList<>();
    final List<RepairResult.Child> heldChildren = new ArrayList<>();
    final List<RepairResult.Child> newChildren = new ArrayList<>();
    final LongSet movedIds = new LongOpenHashSet();
    final List<RepairResult.Emit> emits = new ArrayList<>();
    final Causes.PassEmits causeEmits;
    boolean runsOtherCode;

    private final Setup setup;
    private final boolean isReplay;
    private final boolean isScoped;
    private final RemovedRequests removed;
    private final @Nullable StepListener listener;
    private final PriorityQueue<Waiting> waitingCalls = new PriorityQueue<>(Comparator.comparing(Waiting::order)
            .thenComparingInt(waiting -> waiting.call.getRequest().tieIndex)
            .thenComparing(waiting -> waiting.call.listCallIndexes(), Arrays::compare));
    private final Deque<CallRun> readyCalls = new ArrayDeque<>();
    private final List<Delivery> sentChildren = new ArrayList<>();
    private final Deque<Delivery> readyChildren = new ArrayDeque<>();
    private final Map<Long, Long> abortedIdsByReplacement = new HashMap<>();
    private int pinnedWriteIndex;

    /** The new children that an earlier pass has found sleeping at the cutover. */
    private final LongSet heldSleeperIds = new LongOpenHashSet();

    /** Those that this pass finds. */
    private final LongSet sleeperIds = new LongOpenHashSet();

    Pass(Setup setup, boolean isReplay, RemovedRequests removed, @Nullable StepListener listener) {
        this(setup, isReplay, removed, listener, new State(setup.evaluator));
    }

    /** Creates a replay of some requests, in which {@code state} supplies the writes of all others. */
    Pass(Setup setup, RemovedRequests removed, ScopedState state) {
        this(setup, true, removed, null, state);
    }

    private Pass(Setup setup, boolean isReplay, RemovedRequests removed, @Nullable StepListener listener, State state) {
        this.setup = setup;
        this.isReplay = isReplay;
        this.removed = removed;
        this.listener = listener;
        causeEmits = setup.originals.causes.new PassEmits();
        application = setup.claim.application();
        this.state = state;
        isScoped = state instanceof ScopedState;
    }

    /** Returns a pass that continues this scoped one, which has ended and stays as it is, with {@code otherRemoved}. */
    Pass fork(RemovedRequests otherRemoved) {
        Pass fork = new Pass(setup, otherRemoved, ((ScopedState) state).fork());
        stops.forEach((id, causes) -> fork.stops.put(id, EnumSet.copyOf(causes)));
        fork.rerunIds.addAll(rerunIds);
        fork.responses.putAll(responses);
        fork.sentIds.addAll(sentIds);
        fork.pendingChildren.addAll(pendingChildren);
        fork.heldChildren.addAll(heldChildren);
        fork.newChildren.addAll(newChildren);
        fork.movedIds.addAll(movedIds);
        fork.emits.addAll(emits);
        fork.runsOtherCode = runsOtherCode;
        return fork;
    }

    /** Returns the first pass in which no new child sleeps at the cutover. */
    Pass run() {
        Pass pass = run(setup.originals.listRootRequests());
        while (!pass.sleeperIds.isEmpty()) {
            heldSleeperIds.addAll(pass.sleeperIds);
            pass = new Pass(setup, isReplay, removed, listener);
            pass.heldSleeperIds.addAll(heldSleeperIds);
            pass.run(setup.originals.listRootRequests());
        }
        return pass;
    }

    /** Runs {@code roots}, which are in the order of their first steps, and their descendants. */
    Pass run(List<Originals.Entry> roots) {
        try {
            streamRoots(roots).forEachOrdered(root -> {
                runWaitingCalls(root.entry.firstOrder);
                startRoot(root);
                runReadyCalls(Order.FIRST);
            });
            runWaitingCalls(Order.LAST);
            applyPinnedWrites(_ -> true);
            if (isScoped && !sleeperIds.isEmpty()) {
                throw new IllegalStateException("the new children " + sleeperIds + " sleep at the cutover");
            }
            return this;
        } finally {
            openHandlers.forEach(HandlerRun::close);
        }
    }

    /** Returns false if a difference stops every request. */
    boolean isReplay() {
        return isReplay;
    }

    boolean isPinned(Key key, String field, Order order) {
        return setup.claim.isPinned(key, field, order);
    }

    /** Returns when the step after a new sleep runs. {@code order} is that of the step before it. */
    Order computeWakeOrder(RequestRun request, Order order, long durationMillis) {
        Order wakeOrder = durationMillis == 0
                ? order
                : setup.outbox.createOrder(
                        order,
                        application.deriveWakeTimestamp(order.timestamp(), durationMillis, request.request.id()));
        Order lastOrder = findLastOrder(request, order);
        if (lastOrder != null) {
            return wakeOrder.isAfter(lastOrder) ? lastOrder : wakeOrder;
        } else if (wakeOrder.epoch() >= setup.epoch) {
            sleeperIds.add(request.request.id());
        }
        return wakeOrder;
    }

    /**
     * No sleep outlasts the original's last step. Those of the replacement of an aborted child end in the last
     * millisecond before the cutover of the first repair that runs it.
     */
    private @Nullable Order findLastOrder(RequestRun request, Order predecessor) {
        long id = request.request.id();
        if (request.original != null) {
            return request.original.lastOrder;
        } else if (findAbortedChild(id) == null) {
            return null;
        }
        long timestamp = RequestIds.addMillis(setup.outbox.getFirstCutoverTimestamp(id), -1);
        return setup.outbox.createOrder(predecessor, application.deriveWakeTimestamp(timestamp, 0, id));
    }

    void pushCall(CallRun call) {
        readyCalls.push(call);
    }

    void stopRequest(long requestId, Set<StopCause> causes) {
        stops.computeIfAbsent(requestId, _ -> causes).addAll(causes);
    }

    void endRequest(RequestRun request, CallTrace root) {
        long id = request.request.id();
        if (request.isMovedBy(root)) {
            movedIds.add(id);
        }
        if (!request.differsFromOriginal) {
            return;
        }
        rerunIds.add(id);
        if (!isScoped) {
            replays.put(id, root);
        }
        Reply originalReply = request.original == null ? null : request.original.reply;
        if (root.reply != null && originalReply != null && !root.reply.matches(originalReply)) {
            responses.put(id, root.reply);
        }
    }

    /** Returns the fields before the step. */
    Map<String, Value> commitStep(Request request, Key key, Order order, List<Action> actions) {
        if (listener != null) {
            List<Action> resolved = actions.stream()
                    .map(action -> action instanceof Action.Send send
                            ? new Action.Send(
                                    resolveChild(request, send, order).id(),
                                    send.target(),
                                    send.input(),
                                    send.delayMillis())
                            : action)
                    .toList();
            listener.onStep(request, key, order, resolved, state.createOverlay(key));
        }
        KeyOverlay overlay = state.createOverlay(key);
        Map<String, Value> readFields = state.copyFields(key, actions);
        for (Action action : actions) {
            if (action instanceof Action.Write) {
                overlay.runAction(action);
            } else if (action instanceof Action.Send send) {
                Request child = resolveChild(request, send, order);
                sentChildren.add(new Delivery(
                        new RepairResult.Child(child, send.childId(), send.target(), send.input()),
                        computeDueOrder(child.id(), order, send.delayMillis())));
            } else if (action instanceof Action.Emit emit) {
                emits.add(new RepairResult.Emit(request.id(), key, emit.type(), emit.payload(), emit.delayMillis()));
                causeEmits.addEmit(emits.getLast(), order);
            }
        }
        overlay.getWrites().forEach((field, value) -> {
            if (!isPinned(key, field, order)) {
                state.writeField(key, field, value);
            }
        });
        return readFields;
    }

    RepairResult createResult(
            List<RepairResult.FieldChange> changes,
            Set<RepairResult.PinnedField> markedPinnedWrites,
            Map<Long, Set<StopCause>> stopCauses,
            EffectPairing effects) {
        return new RepairResult(
                setup.epoch,
                changes,
                responses,
                pendingChildren,
                heldChildren,
                newChildren,
                listUnsentIds(),
                markedPinnedWrites,
                stopCauses,
                rerunIds,
                movedIds,
                runsOtherCode,
                effects);
    }

    private LongSet listUnsentIds() {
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
            pushTiedCalls(next);
            next.call.runStep(next.order);
            applyPinnedWrites(next.order::equals);
            runReadyCalls(next.order);
        }
    }

    /** Calls of one request that wake together precede the children that any of them sends. */
    private void pushTiedCalls(Waiting first) {
        List<CallRun> calls = new ArrayList<>(0);
        while (!waitingCalls.isEmpty()
                && waitingCalls.element().order.equals(first.order)
                && waitingCalls.element().call.getRequest() == first.call.getRequest()) {
            calls.add(waitingCalls.remove().call);
        }
        calls.reversed().forEach(readyCalls::push);
    }

    private void runReadyCalls(Order now) {
        while (!readyCalls.isEmpty() || !sentChildren.isEmpty() || !readyChildren.isEmpty()) {
            if (readyCalls.isEmpty()) {
                sentChildren.reversed().forEach(readyChildren::push);
                sentChildren.clear();
                deliverChild(readyChildren.pop(), now);
                continue;
            }
            CallRun call = readyCalls.pop();
            Order order = call.findOrder(now);
            if (order != null && order.isAfter(now)) {
                if (order.epoch() < setup.epoch || call.getRequest().original != null) {
                    waitingCalls.add(new Waiting(order, call));
                }
            } else {
                call.runStep(now);
            }
        }
    }

    /** Returns the request that {@code send} starts, after all releases and aborts of its children. */
    private Request resolveChild(Request sender, Action.Send send, Order order) {
        Request child = sender.createChild(send.childId(), order);
        while (true) {
            long nextId = removed.isOnlyAborted(child)
                    ? application.deriveReplacementId(child.id())
                    : setup.outbox.getReleasedId(child.id());
            if (nextId == child.id()) {
                return child;
            }
            sentIds.add(child.id());
            if (removed.isOnlyAborted(child)) {
                abortedIdsByReplacement.put(nextId, child.id());
            }
            child = sender.createChild(nextId, order);
        }
    }

    /**
     * The replacement of an aborted child is due at that child's first step if its send is past the retention of the
     * repair that first runs it.
     */
    private Order computeDueOrder(long childId, Order sendOrder, long delayMillis) {
        Order dueOrder = setup.outbox.computeDueOrder(sendOrder, delayMillis);
        Originals.Entry aborted = findAbortedChild(childId);
        if (aborted == null || dueOrder.isAfter(aborted.firstOrder)) {
            return dueOrder;
        }
        CallTrace previous = setup.previousReplays.get(childId);
        boolean isPastRetention = (previous != null && !previous.steps.isEmpty())
                ? aborted.firstOrder.equals(previous.steps.getFirst().order())
                : RequestIds.getTimeMillis(sendOrder.timestamp()) < setup.claim.retainedFromMillis();
        return isPastRetention ? aborted.firstOrder : dueOrder;
    }

    private Originals.@Nullable Entry findAbortedChild(long replacementId) {
        Long abortedId = abortedIdsByReplacement.get(replacementId);
        return abortedId == null ? null : setup.originals.findEntry(abortedId, setup.epoch);
    }

    private void deliverChild(Delivery delivery, Order now) {
        RepairResult.Child child = delivery.child;
        sentIds.add(child.request().id());
        if (removed.contains(child.request())) {
            return;
        }
        Originals.Entry entry = setup.originals.findEntry(child.request().id(), setup.epoch);
        Outbox.Entry waiting = setup.outbox.findEntry(child.request().id(), child.input());
        if (entry != null) {
            pushCall(createRun(entry).createRoot(null, child.input()));
        } else if (waiting != null) {
            (waiting.isHeld() ? heldChildren : pendingChildren).add(child);
        } else if (delivery.dueOrder.epoch() >= setup.epoch
                || heldSleeperIds.contains(child.request().id())) {
            heldChildren.add(child);
        } else {
            startNewChild(child, delivery.dueOrder, now);
        }
    }

    private void startNewChild(RepairResult.Child child, Order dueOrder, Order now) {
        newChildren.add(child);
        if (newChildren.size() > MAX_NEW_CHILDREN) {
            throw new IllegalStateException("a pass has more than " + MAX_NEW_CHILDREN + " new children");
        }
        CallRun root = new RequestRun(
                        this,
                        child.request(),
                        null,
                        setup.previousReplays.get(child.request().id()))
                .createRoot(child.target(), child.input());
        root.getRequest().tieIndex = newChildren.size();
        if (dueOrder.isAfter(now)) {
            waitingCalls.add(new Waiting(dueOrder, root));
        } else {
            pushCall(root);
        }
    }

    /** A scoped pass reproduces the originals on other threads, which does not depend on its state. */
    private Stream<Root> streamRoots(List<Originals.Entry> rootEntries) {
        Stream<Originals.Entry> entries = rootEntries.stream()
                .filter(entry -> entry.firstOrder.epoch() < setup.epoch
                        && (entry.request.isChild() || !removed.contains(entry.request)));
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
        if (!removed.contains(request) && causeEmits.stopsRequest(root.run, setup.claim, removed)) {
            Set<StopCause> causes = root.run.listStopCauses();
            causes.add(StopCause.CAUSE_CHANGED);
            stopRequest(request.id(), causes);
        } else if (!removed.contains(request)) {
            pushCall(root.run.createRoot(null, null));
        } else if (request.isChild() && removed.isOnlyAborted(request)) {
            throw new IllegalStateException("the scope lacks the sender of the aborted child " + request.id());
        }
    }

    private RequestRun createRun(Originals.Entry entry) {
        CallTrace previous = setup.previousReplays.get(entry.request.id());
        CallTrace original = previous != null
                ? Objects.requireNonNull(previous.original)
                : setup.originals.decodeOriginal(entry, setup.epoch);
        return new RequestRun(this, entry.request, original, previous);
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
