package dev.untaint.oracle.replay;

import dev.untaint.oracle.OperationEvaluator;
import dev.untaint.oracle.RequestIds;
import dev.untaint.oracle.Value;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs scripted handlers live, records their steps for an oracle, and takes each repair's state from that oracle. Each
 * step of a handler is a function, and its input and outputs are text.
 */
final class LiveSystem implements Application {
    static final String FORGER = "forger";

    /** The variables of one call. */
    static final class Frame {
        final String input;
        final long randomSeed;
        long number;
        int stepCount;

        Frame(String input, long randomSeed) {
            this.randomSeed = randomSeed;
            this.input = input;
        }
    }

    interface StepCode extends BiFunction<StepAccess, Frame, StepEnd> {}

    /** A call that runs step by step, so that a test can interleave requests. */
    final class LiveCall {
        final Request request;
        private final String path;
        private final Target target;
        private final Value.Bytes input;
        private final Handler handler;
        private final OutputIds ids;
        private final long randomSeed;
        private List<Reply> replies = List.of();
        private int stepIndex;
        private int calleeCount;

        private LiveCall(Request request, String path, Target target, Value.Bytes input) {
            this.request = request;
            this.path = path;
            this.target = target;
            this.input = input;
            CallSite site = new CallSite(request, null, target, 0, path, ++clock);
            randomSeed = clock;
            handler = createHandler(site, input);
            ids = new OutputIds(LiveSystem.this, site, null);
        }

        /** Runs one step and its callees, and returns the reply if it is the last. */
        @Nullable Reply runStep() {
            Order order = new Order(epoch, ++clock);
            Map<String, Value> fields = keys.computeIfAbsent(target.key(), _ -> new HashMap<>());
            KeyOverlay overlay = new KeyOverlay("s", fields, OperationEvaluator.NONE);
            StepAccess.Result result = new StepAccess(
                            overlay, ids, RequestIds.getTimeMillis(clock), replies, Integer.MAX_VALUE)
                    .runHandler(handler);
            Reply end = result.end() instanceof Reply reply ? reply : null;
            steps.add(new RecordedStep(
                    request,
                    path,
                    target,
                    stepIndex,
                    order,
                    RequestIds.getTimeMillis(clock),
                    stepIndex == 0 ? input : null,
                    stepIndex == 0 ? randomSeed : null,
                    stepIndex == 0 ? List.of() : List.of(replies),
                    result.actions(),
                    end));
            oracle.addStep(steps.getLast());
            stepIndex++;
            if (end == null || end.status() == Reply.Status.OK) {
                fields.putAll(overlay.getWrites());
                fields.values().removeIf(Value.ABSENT::equals);
            }
            for (Action action : result.actions()) {
                if (action instanceof Action.Send send) {
                    outbox.add(new RepairResult.Child(
                            new Request(send.childId(), request.id(), request.principal(), request.traceId()),
                            send.childId(),
                            send.target(),
                            send.input()));
                } else if (action instanceof Action.Emit emit) {
                    effectIds.add(emit.effectId());
                }
            }
            if (result.end() instanceof StepEnd.Wait(List<StepEnd.OutgoingCall> calls)) {
                replies = calls.stream().map(this::runCallee).toList();
            } else {
                replies = List.of();
            }
            return end;
        }

        Reply finish() {
            Reply reply = runStep();
            return reply != null ? reply : finish();
        }

        private Reply runCallee(StepEnd.OutgoingCall call) {
            String calleePath = (path.isEmpty() ? "" : path + ".") + calleeCount++;
            Reply reply = new LiveCall(request, calleePath, call.target(), call.input()).finish();
            return losesReplies ? Reply.ofFailure(Reply.Status.INTERRUPTED, "timeout") : reply;
        }
    }

    final ReplayOracle oracle = new ReplayOracle(OperationEvaluator.NONE);
    final List<RecordedStep> steps = new ArrayList<>();
    final Deque<RepairResult.Child> outbox = new ArrayDeque<>();
    final List<Long> effectIds = new ArrayList<>();
    final Set<Long> pendingEffectIds = new HashSet<>();
    final Set<Long> compensatedEffectIds = new HashSet<>();
    final Set<String> compensatedTypes = new HashSet<>();
    final List<Application> earlierVersions = new ArrayList<>();
    final Set<String> pinnedFields = new HashSet<>();
    final Set<String> unreplayableHandlers = new HashSet<>();
    final Map<Long, RepairClaim.Stop> claimedStops = new HashMap<>();
    final Set<Long> claimedUnsentIds = new HashSet<>();
    String markedPrincipal = FORGER;
    boolean losesReplies;

    private final Map<String, List<StepCode>> handlers = new HashMap<>();
    private final Map<Key, Map<String, Value>> keys = new HashMap<>();
    private final Map<List<Object>, Long> derivedIds = new HashMap<>();
    private int epoch;
    private long clock;
    private long versionStartTimestamp;

    static Value.Bytes encodeText(Object text) {
        return (Value.Bytes) Value.of(text.toString());
    }

    static String decodeText(@Nullable Value value) {
        return value instanceof Value.Bytes(byte[] bytes) ? new String(bytes, StandardCharsets.UTF_8) : "";
    }

    static Reply reply(Object output) {
        return new Reply(Reply.Status.OK, encodeText(output));
    }

    static StepEnd call(String key, String handler, Object input) {
        return new StepEnd.Wait(List.of(new StepEnd.OutgoingCall(Target.of("s", key, handler), encodeText(input))));
    }

    static StepEnd sleep() {
        return new StepEnd.Sleep(0);
    }

    static long getNumber(StepAccess step, String field) {
        return step.get(field) instanceof Value.Int(long number) ? number : 0;
    }

    static long getRepliedNumber(StepAccess step) {
        return Long.parseLong(decodeText(step.getReplies().getFirst().body()));
    }

    /** Returns a reply with {@code number}. */
    static Reply setNumber(StepAccess step, String field, long number) {
        step.write(new Action.Put(field, Value.of(number)));
        return reply(number);
    }

    LiveSystem() {
        defineHandler("get", (step, frame) -> reply(getNumber(step, frame.input)));
        defineHandler("set", (step, frame) -> {
            int separator = frame.input.indexOf('=');
            return setNumber(
                    step, frame.input.substring(0, separator), Long.parseLong(frame.input.substring(separator + 1)));
        });
    }

    void defineHandler(String name, StepCode... steps) {
        handlers.put(name, List.of(steps));
    }

    /** Defines a handler that runs {@code step} until it replies. */
    void defineLoop(String name, StepCode step) {
        handlers.put(name, Collections.nCopies(Integer.MAX_VALUE, step));
    }

    LiveCall startCommand(String principal, String key, String handler, String input) {
        return new LiveCall(
                new Request(++clock, RequestIds.NONE, principal, ""),
                "",
                Target.of("s", key, handler),
                encodeText(input));
    }

    long runCommand(String key, String handler, String input) {
        return finishCommand(startCommand("user", key, handler, input));
    }

    long runForgery(String key, String handler, String input) {
        return finishCommand(startCommand(FORGER, key, handler, input));
    }

    LiveCall startChild() {
        RepairResult.Child child = outbox.remove();
        return new LiveCall(child.request(), "", child.target(), child.input());
    }

    RepairResult replay(long... removedIds) {
        return applyRepair(RepairClaim.Kind.REPLAY, 0, removedIds);
    }

    /** Applies a repair that marks the forger's commands so far, and claims that R is {@code removedIds}. */
    RepairResult applyRepair(RepairClaim.Kind kind, int undoneEpoch, long... removedIds) {
        long lastId = clock;
        String principal = markedPrincipal;
        RepairResult result = oracle.applyRepair(
                new RepairClaim(
                        kind,
                        undoneEpoch,
                        ++clock,
                        request -> undoneEpoch == 0 && request.principal().equals(principal) && request.id() <= lastId,
                        (_, field) -> pinnedFields.contains(field),
                        this,
                        new LongOpenHashSet(removedIds),
                        new LongOpenHashSet(claimedUnsentIds),
                        claimedStops,
                        0,
                        (_, _) -> 0),
                new EffectFacts(id -> !pendingEffectIds.contains(id), compensatedEffectIds::contains));
        epoch++;
        keys.clear();
        oracle.copyCorrectedState().forEach((key, fields) -> keys.put(key, new HashMap<>(fields)));
        outbox.clear();
        outbox.addAll(result.pendingChildren());
        return result;
    }

    void advanceClock(long millis) {
        clock = RequestIds.addMillis(clock, millis);
    }

    /** From now on, the version of all earlier steps is missing, so their handlers are other code. */
    void replaceVersion() {
        versionStartTimestamp = ++clock;
    }

    void releaseChild(RepairResult.Child child) {
        oracle.releaseChild(epoch, child.request().id(), child.request().id());
        outbox.add(child);
    }

    /** Returns the id of the new effect. */
    long releaseEffect(RepairResult.Emit emit) {
        effectIds.add(++clock);
        oracle.releaseEffect(epoch, clock, emit);
        return clock;
    }

    Value getValue(String key, String field) {
        return keys.getOrDefault(new Key("s", key), Map.of()).getOrDefault(field, Value.ABSENT);
    }

    @Override
    public boolean isReplayable(Target root) {
        return !unreplayableHandlers.contains(root.handler());
    }

    @Override
    public Handler createHandler(CallSite call, Value.Bytes input) {
        Iterator<StepCode> steps =
                Objects.requireNonNull(handlers.get(call.target().handler())).iterator();
        Frame frame = new Frame(decodeText(input), Objects.requireNonNullElse(call.originalSeed(), 0L));
        return step -> {
            StepEnd end = steps.next().apply(step, frame);
            frame.stepCount++;
            return end;
        };
    }

    @Override
    public long deriveChildId(CallSite call, Target target, long delayMillis, int occurrence) {
        return deriveId(call.request().id(), call.target(), target, delayMillis, occurrence);
    }

    @Override
    public long deriveEffectId(CallSite call, String type, int occurrence) {
        return deriveId(call.request().id(), call.target(), type, occurrence);
    }

    @Override
    public boolean hasReconciler(String service, String effectType) {
        return effectType.equals("payout");
    }

    @Override
    public boolean hasCompensator(String service, String effectType) {
        return compensatedTypes.contains(effectType);
    }

    @Override
    public long deriveReplacementId(long abortedId) {
        return deriveId(abortedId);
    }

    @Override
    public List<Code> listVersions(CallSite call, Order order) {
        return Stream.concat(Stream.of(this), earlierVersions.stream())
                .map(code -> new Code(code, code != this || order.timestamp() < versionStartTimestamp, code == this))
                .toList();
    }

    private long deriveId(Object... site) {
        return derivedIds.computeIfAbsent(List.of(site), _ -> ++clock);
    }

    private static long finishCommand(LiveCall root) {
        root.finish();
        return root.request.id();
    }
}
