package dev.untaint.simulator.invariant;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.RecordedOutput;
import dev.untaint.model.record.StepDetails;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.step.DeploymentHistory;
import dev.untaint.simulator.replay.SentChild;
import dev.untaint.simulator.workload.ClientRequest;
import dev.untaint.simulator.workload.ExecutedStep;
import dev.untaint.simulator.workload.Instruction;
import dev.untaint.simulator.workload.Program;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * No step of any request has two records, and no request is listed as interrupted. Every step of a child request that
 * is not undone, and of an acknowledged command with an idempotency key, has one, up to where its program ends.
 * A call is exempt if its caller has recorded, as the reply to it, that the callee's service is retired.
 * A child that fails with such a refusal is the only exception, and must be listed.
 */
final class ResumptionInvariant implements Invariant {
    private record StepId(long requestId, String callPath, int stepIndex) {}

    @Override
    public String getPromise() {
        return "resumption";
    }

    @Override
    public void check(RunRecord run, Consumer<String> report) {
        Map<StepId, StreamRecord.Step> steps = new HashMap<>();
        run.forEachRecord(StreamRecord.Step.class, (durable, step) -> {
            if (step.hasHandlerRun()
                    && !ExecutedStep.isAborted(step)
                    && steps.put(
                                    new StepId(
                                            step.request().id(),
                                            step.callPath(),
                                            step.details().stepIndex()),
                                    step)
                            != null) {
                report.accept("a step ran twice: " + durable);
            }
        });

        Set<Long> refusedIds = steps.values().stream()
                .filter(ResumptionInvariant::endsRefusedChild)
                .map(step -> step.request().id())
                .collect(Collectors.toSet());
        Set<Long> listedIds = new HashSet<>();
        run.forEachRecord(
                StreamRecord.RequestStopped.class,
                (_, record) -> listedIds.add(record.entry().request().id()));
        run.forEachRecord(StreamRecord.RequestInterrupted.class, (_, record) -> {
            if (!listedIds.add(record.request().id())
                    || !refusedIds.contains(record.request().id())) {
                report.accept("it has " + record);
            }
        });
        for (SentChild child : SentChild.listAll(run.getDurableState())) {
            if (run.model().getClosures().stream().noneMatch(child::isRemovedBy)) {
                if (refusedIds.contains(child.request().id())
                        && !listedIds.contains(child.request().id())) {
                    report.accept("a retirement has failed " + child.request() + ", which is not listed");
                }
                new ProgramCheck(steps, child.request().id(), report)
                        .checkRequest(
                                run, run.calls().decodeProgram(child.send().input()));
            }
        }
        // A client's command does not wait for a deployment, nor without a limit for a query handler.
        Set<Long> exemptIds = steps.values().stream()
                .filter(step -> step.details().suspensions().stream()
                        .flatMap(suspension -> suspension.replies().stream())
                        .anyMatch(reply -> reply.outcome() == Outcome.UNAVAILABLE
                                || new String(reply.body(), StandardCharsets.UTF_8).contains("has no handler")))
                .map(step -> step.request().id())
                .collect(Collectors.toSet());
        for (ClientRequest request : run.acknowledgedRequests()) {
            if (request.getIdempotencyKey() != null
                    && !exemptIds.contains(request.getResponse().requestId())) {
                new ProgramCheck(steps, request.getResponse().requestId(), report)
                        .checkRequest(run, request.getProgram());
            }
        }
    }

    /** A reconciler's descendant has a worklist row instead. */
    private static boolean endsRefusedChild(StreamRecord.Step step) {
        return step.request().parentId() != Ids.NONE
                && !step.request().isReconcilerDescendant()
                && endsWithRefusal(step);
    }

    private static boolean endsWithRefusal(StreamRecord.Step step) {
        Outcome outcome = step.outcome();
        byte[] message = step.details().output();
        return outcome != null && message != null && DeploymentHistory.isRefusal(new RecordedOutput(outcome, message));
    }

    private record ProgramCheck(Map<StepId, StreamRecord.Step> steps, long requestId, Consumer<String> report) {
        /** Only the oracle can follow a branch, and it does not model the retirement of a service. */
        void checkRequest(RunRecord run, Program program) {
            if (!hasBranch(program)) {
                checkCall("", program);
            } else if (!hasRefusedCall() && !run.histories().isComplete(requestId)) {
                report.accept("a step of request " + requestId + " never ran, or not as its program says");
            }
        }

        private static boolean hasBranch(Program program) {
            return program.instructions().stream()
                    .anyMatch(instruction -> instruction instanceof Instruction.Choose
                            || (instruction instanceof Instruction.Call call
                                    && call.callees().stream().anyMatch(ProgramCheck::hasBranch)));
        }

        private boolean hasRefusedCall() {
            return steps.values().stream()
                    .filter(step -> step.request().id() == requestId)
                    .anyMatch(step -> endsWithRefusal(step)
                            || step.details().suspensions().stream()
                                    .flatMap(suspension -> suspension.replies().stream())
                                    .anyMatch(DeploymentHistory::isRefusal));
        }

        /** Returns whether the caller has recorded that this call was refused, and the callee has no record. */
        private boolean wasRefusedAsRetired(@Nullable RecordedOutput reply, String path, Program callee) {
            return reply != null
                    && reply.outcome() == Outcome.INVALID_REQUEST
                    && new String(reply.body(), StandardCharsets.UTF_8)
                            .equals(DeploymentHistory.describeRetirement(
                                    callee.target().service()))
                    && streamSteps(path).findAny().isEmpty();
        }

        /** Returns the reply to the call number {@code calleeIndex} of a step, which the caller's next record has. */
        private @Nullable RecordedOutput findReply(String path, int stepIndex, int calleeIndex) {
            return streamSteps(path)
                    .filter(details -> details.stepIndex() > stepIndex)
                    .min(Comparator.comparingInt(StepDetails::stepIndex))
                    .filter(details -> !details.incomplete())
                    .map(details -> details.suspensions()
                            .get(details.suspensions().size() - (details.stepIndex() - stepIndex))
                            .replies()
                            .get(calleeIndex))
                    .orElse(null);
        }

        private Stream<StepDetails> streamSteps(String path) {
            return steps.values().stream()
                    .filter(step ->
                            step.request().id() == requestId && step.callPath().equals(path))
                    .map(StreamRecord.Step::details);
        }

        /** Returns whether the call has succeeded. */
        boolean checkCall(String path, Program program) {
            int stepIndex = 0;
            int calleeCount = 0;
            for (Instruction instruction : program.instructions()) {
                switch (instruction) {
                    case Instruction.Compute _, Instruction.Load _, Instruction.Reduce _, Instruction.ReadInput _ -> {}
                    case Instruction.Sleep _ -> stepIndex++;
                    case Instruction.Choose _, Instruction.IfUpgraded _, Instruction.EmitRemovedType _ ->
                        throw new IllegalArgumentException("cannot follow " + instruction);
                    case Instruction.Return _ -> {
                        return true;
                    }
                    case Instruction.Fail _ -> {
                        return false;
                    }
                    case Instruction.Call(List<Program> callees, boolean ignoresFailures) -> {
                        boolean succeeded = true;
                        for (int index = 0; index < callees.size(); index++) {
                            Program callee = callees.get(index);
                            String calleePath = (path.isEmpty() ? "" : path + ".") + calleeCount++;
                            succeeded &= !wasRefusedAsRetired(findReply(path, stepIndex, index), calleePath, callee)
                                    && checkCall(calleePath, callee);
                        }
                        if (!succeeded && !ignoresFailures) {
                            return false;
                        }
                        stepIndex++;
                    }
                    case Instruction.FieldAccess _,
                            Instruction.Send _,
                            Instruction.Emit _,
                            Instruction.PlusRegister _ -> {
                        StepId id = new StepId(requestId, path, stepIndex);
                        StreamRecord.Step step = steps.get(id);
                        if (step == null) {
                            report.accept(id + " never ran");
                        }
                        if (step == null || step.details().callOutcome() != null) {
                            return step != null && step.details().callOutcome() == Outcome.OK;
                        }
                    }
                }
            }
            return true;
        }
    }
}
