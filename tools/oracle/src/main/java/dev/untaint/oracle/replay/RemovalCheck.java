package dev.untaint.oracle.replay;

import dev.untaint.oracle.Check;
import dev.untaint.oracle.Op;
import dev.untaint.oracle.Oracle;
import dev.untaint.oracle.Repair;
import dev.untaint.oracle.Selector;
import dev.untaint.oracle.ShardId;
import dev.untaint.oracle.Step;
import dev.untaint.oracle.Value;
import dev.untaint.oracle.Violations;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/**
 * Justifies the members of a removal. It hands the previous corrected history, with the live steps since, to {@link
 * Oracle} as if that had been recorded. Pinned fields are left out, as no observation of them can change.
 */
final class RemovalCheck implements Pass.StepListener {
    private static final Set<Check> CHECKS = EnumSet.of(Check.JUSTIFIED, Check.CLOSED_UNDER_SEND);

    private final Pass.Setup setup;
    private final RemovedRequests earlier;
    private final Oracle oracle;
    private final Set<ShardId> shards = new HashSet<>();
    private final Map<Key, Queue<RecordedStep>> supersededSteps = new HashMap<>();
    private long position;

    RemovalCheck(Pass.Setup setup, RemovedRequests earlier, LongSet memberIds, LongSet markedIds) {
        this.setup = setup;
        this.earlier = earlier;
        oracle = new Oracle(
                List.of(new Repair(Selector.ofRequestIds(markedIds), memberIds.toLongArray(), markedIds.toLongArray())),
                setup.evaluator());
        setup.originals().supersededSteps.stream()
                .filter(step -> !earlier.contains(step.request()))
                .forEach(step -> supersededSteps
                        .computeIfAbsent(step.target().key(), _ -> new ArrayDeque<>())
                        .add(step));
    }

    @Override
    public void onStep(Request request, Key key, Order order, List<Action> actions, KeyOverlay fields) {
        Queue<RecordedStep> attempts = supersededSteps.get(key);
        while (attempts != null
                && !attempts.isEmpty()
                && order.isAfter(attempts.element().order())) {
            RecordedStep attempt = attempts.remove();
            addStep(attempt.request(), key, attempt.order(), attempt.actions(), fields);
        }
        addStep(request, key, order, actions, fields);
    }

    private void addStep(Request request, Key key, Order order, List<Action> actions, KeyOverlay fields) {
        List<Op> ops = new ArrayList<>();
        for (Action action : actions) {
            Object observation = fields.runAction(action);
            boolean sendsEarlierMember =
                    action instanceof Action.Send send && earlier.contains(request.createChild(send.childId(), order));
            if (!sendsEarlierMember
                    && !(action instanceof Action.FieldAction access
                            && setup.claim().isPinned(key, access.field(), order))) {
                ops.add(convertAction(action, observation, fields));
            }
        }
        if (actions.stream().anyMatch(Action.Emit.class::isInstance)) {
            // A consequence counts as a child of its cause's emitter.
            for (long id : setup.originals().causes.listConsequenceIds(request.id())) {
                Originals.Entry entry = setup.originals().findEntry(id, setup.epoch());
                if (entry != null && !earlier.contains(entry.request)) {
                    ops.add(new Op.Send(id));
                }
            }
        }
        ShardId shard = new ShardId(key.service(), 0);
        shards.add(shard);
        oracle.addStep(new Step(
                shard,
                ++position,
                key.name(),
                request.id(),
                request.senderId(),
                request.principal(),
                request.traceId(),
                ops));
    }

    void reportViolations(Violations violations) {
        shards.forEach(shard -> oracle.addActivation(shard, ++position, 1));
        for (String example : oracle.replay().finish().examples()) {
            Check check = Check.valueOf(example.substring(0, example.indexOf(':')));
            if (CHECKS.contains(check)) {
                violations.add(check, "as repair 1 of the history before epoch " + setup.epoch() + ", " + example);
            }
        }
    }

    private Op convertAction(Action action, Object observation, KeyOverlay fields) {
        return switch (action) {
            case Action.Get(String field) -> new Op.Get(field, Op.Get.UNKNOWN_VERSION);
            case Action.DerivedRead read -> fields.runDerivedRead(read);
            case Action.GetAll _ -> new Op.GetAll();
            case Action.AtLeast(String field, long threshold) ->
                new Op.AtLeast(field, threshold, observation.equals(true));
            case Action.Put(String field, Value value) -> new Op.Set(field, value);
            case Action.Add(String field, long delta) -> new Op.Add(field, delta);
            case Action.Apply(String field, String operation, Value argument) ->
                new Op.Apply(field, operation, argument, fields.getValue(field));
            case Action.Send send -> new Op.Send(send.childId());
            case Action.Emit emit -> new Op.Emit(Long.toString(emit.effectId()), emit.type());
        };
    }
}
