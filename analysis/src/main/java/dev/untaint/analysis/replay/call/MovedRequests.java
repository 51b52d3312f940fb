package dev.untaint.analysis.replay.call;

import dev.untaint.analysis.replay.access.Access;
import dev.untaint.analysis.replay.field.PlacedStep;
import dev.untaint.analysis.replay.message.TargetSummary;
import dev.untaint.analysis.replay.message.TargetSummary.Target;
import dev.untaint.analysis.replay.read.LoadedRecord;
import dev.untaint.analysis.replay.state.CallData;
import dev.untaint.analysis.replay.state.CallLinks;
import dev.untaint.model.record.ByteSlice;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.ResumePoint;
import dev.untaint.model.repair.Pin;
import dev.untaint.model.replay.CallChanges;
import dev.untaint.model.replay.CallExecution;
import dev.untaint.model.replay.ExecutedStep;
import dev.untaint.model.replay.OutgoingCall;
import dev.untaint.model.step.CallTarget;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the requests whose calls and sends to one service and handler lose a key and gain another. */
final class MovedRequests {
    private final LongLinkedOpenHashSet keptTargets = new LongLinkedOpenHashSet(4);
    private final Set<Target> lostTargets = new LinkedHashSet<>();
    private final Set<Target> gainedTargets = new LinkedHashSet<>();
    private final LongLinkedOpenHashSet setFields = new LongLinkedOpenHashSet(4);
    private final Set<Pin> changedFields = new LinkedHashSet<>();

    private MovedRequests() {}

    /** Combines a settled call with the reports of its callees. A restored call is compared with its original. */
    static TargetSummary summarize(CallData data) {
        MovedRequests moves = new MovedRequests();
        List<ExecutedStep> baseSteps = data.wasRemoved ? data.original.steps : data.getBaseSteps();
        Target own = new Target(data.fields.name.service(), data.fields.name.key(), data.origin.handler());
        if (data.hasCaller() && !baseSteps.isEmpty() && data.committedCount > 0) {
            moves.keptTargets.add(hashTarget(own));
        } else if (data.hasCaller() && !baseSteps.isEmpty()) {
            moves.lostTargets.add(own);
        } else if (data.hasCaller() && data.committedCount > 0) {
            moves.gainedTargets.add(own);
        }
        baseSteps.forEach(step -> addSends(step.ops(), moves.lostTargets));
        data.placed.subList(0, data.committedCount).forEach(step -> moves.addStep(data, step));
        if (!baseSteps.isEmpty()) {
            addRejectedCalls(data, data.findBaseExecution(), moves.lostTargets);
        }
        if (data.committedCount > 0) {
            addRejectedCalls(data, data.chosen, moves.gainedTargets);
        }
        for (CallLinks.Callee callee : data.links.callees.values()) {
            if (callee.report() != null) {
                moves.addSummary(callee.report().targets());
            }
        }
        return moves.build();
    }

    /** Like {@link #summarize}, for a callee that keeps its only step, which has no send. */
    static TargetSummary summarizeUnchanged(LoadedRecord record) {
        List<Long> setFields = new ArrayList<>(0);
        record.getAccesses().fields().forEach((field, access) -> {
            if (Access.hasPart(access.access(), Access.Put.class)) {
                setFields.add(hashField(record.service, field));
            }
        });
        long target = hashTarget(
                new Target(record.service, record.key, record.getStep().handler()));
        return new TargetSummary(List.of(target), List.of(), List.of(), setFields, List.of());
    }

    /** Returns null unless the request of the settled {@code root} moves. */
    static CallChanges.@Nullable Move findMove(CallData root) {
        TargetSummary summary = summarize(root);
        Map<List<String>, Target> lostByHandler = new HashMap<>();
        summary.lostTargets().forEach(lost -> lostByHandler.putIfAbsent(List.of(lost.service(), lost.handler()), lost));
        for (Target gained : summary.gainedTargets()) {
            Target lost = lostByHandler.get(List.of(gained.service(), gained.handler()));
            if (lost != null) {
                var setFields = new LongLinkedOpenHashSet(summary.setFields());
                List<Pin> candidates = summary.changedFields().stream()
                        .filter(pin -> setFields.contains(hashField(pin.service(), pin.field())))
                        .toList();
                return new CallChanges.Move(gained.service(), gained.handler(), lost.key(), gained.key(), candidates);
            }
        }
        return null;
    }

    private static void addSends(List<Op> ops, Set<Target> targets) {
        for (Op op : ops) {
            if (op instanceof Op.Send send) {
                targets.add(new Target(send.service(), send.key(), send.handler()));
            }
        }
    }

    /** No callee reports a call that its caller's shard refuses. {@code execution} is null for the original. */
    private static void addRejectedCalls(CallData data, @Nullable CallExecution execution, Set<Target> targets) {
        if (execution != null) {
            execution.steps().forEach(step -> addRejectedTargets(data, step.calls(), targets));
        } else if (data.outline != null) {
            addRejectedTargets(data, data.outline.calls(), targets);
        }
    }

    private static void addRejectedTargets(CallData data, List<OutgoingCall> calls, Set<Target> targets) {
        for (OutgoingCall outgoing : calls) {
            CallTarget target = outgoing.rejected() ? data.findTarget(outgoing) : null;
            if (target != null) {
                targets.add(new Target(target.service(), target.key(), target.handler()));
            }
        }
    }

    private void addStep(CallData data, PlacedStep placed) {
        String service = data.fields.name.service();
        addSends(placed.getOps(), gainedTargets);
        for (Op op : placed.getOps()) {
            if (op instanceof Op.Put put) {
                setFields.add(hashField(service, put.field()));
            }
        }
        ExecutedStep step = placed.step();
        for (ResumePoint.ObservedField read :
                step == null ? List.<ResumePoint.ObservedField>of() : step.observedFields()) {
            if (!read.value().equals(data.fields.getRecordedValue(read.field(), placed.site()))) {
                changedFields.add(new Pin(service, read.field()));
            }
        }
    }

    private void addSummary(TargetSummary summary) {
        keptTargets.addAll(summary.keptTargets());
        lostTargets.addAll(summary.lostTargets());
        gainedTargets.addAll(summary.gainedTargets());
        setFields.addAll(summary.setFields());
        changedFields.addAll(summary.changedFields());
    }

    private TargetSummary build() {
        for (Target target : lostTargets) {
            if (gainedTargets.contains(target)) {
                keptTargets.add(hashTarget(target));
            }
        }
        return new TargetSummary(
                List.copyOf(keptTargets),
                listUnkept(lostTargets),
                listUnkept(gainedTargets),
                List.copyOf(setFields),
                List.copyOf(changedFields));
    }

    private List<Target> listUnkept(Set<Target> targets) {
        return targets.isEmpty()
                ? List.of()
                : targets.stream()
                        .filter(target -> !keptTargets.contains(hashTarget(target)))
                        .toList();
    }

    private static long hashTarget(Target target) {
        return ByteSlice.computeHash(hashField(target.service(), target.key()), target.handler());
    }

    private static long hashField(String service, String field) {
        return ByteSlice.computeHash(ByteSlice.computeHash(0, service), field);
    }
}
