package dev.untaint.simulator.workload;

import dev.untaint.model.record.CallId;
import dev.untaint.model.record.Cause;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.Value;
import dev.untaint.model.step.CodeDigests;
import dev.untaint.model.step.Execution;
import dev.untaint.model.step.HandlerCode;
import dev.untaint.model.step.HandlerInfo;
import dev.untaint.model.step.Invocation;
import dev.untaint.model.step.ServiceCode;
import dev.untaint.model.step.ServiceCode.PayloadChange;
import dev.untaint.model.step.StepContext;
import dev.untaint.model.step.StepDriver;
import dev.untaint.model.step.StepResult;
import dev.untaint.simulator.environment.SimulatedProcess;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The code of every simulated service, in one process: a command handler and a query handler that run programs. */
public record ProgramService(
        CallRegistry registry,
        EffectSink sink,
        SimulatedProcess process,
        Set<ServiceOperation> operations,
        Deployment deployment,
        int version,
        HeapShortage heapShortage)
        implements ServiceCode {
    private record EarlierCode(ProgramService service, int version) implements HandlerCode {
        @Override
        public String getVersion() {
            return Deployment.formatVersion(version);
        }

        @Override
        public @Nullable HandlerInfo findHandler(String name) {
            return service.deployment.registersHandler(version, name) ? service.describeHandler(name) : null;
        }

        @Override
        public void runHandler(Invocation invocation, StepDriver driver) {
            driver.runExecution(
                    new ProgramInterpreter(service.registry, service.getRevision(version, invocation), invocation));
        }
    }

    @Override
    public String getVersion() {
        return Deployment.formatVersion(version);
    }

    @Override
    public List<HandlerCode> listEarlierVersions() {
        return deployment.listEarlierVersions(version).stream()
                .<HandlerCode>map(earlier -> new EarlierCode(this, earlier))
                .toList();
    }

    @Override
    public @Nullable HandlerInfo findHandler(String name) {
        return deployment.findRevision(version, name) == null ? null : describeHandler(name);
    }

    private int getRevision(int codeVersion, Invocation invocation) {
        return Objects.requireNonNull(deployment.findRevision(codeVersion, invocation.handler()));
    }

    private @Nullable HandlerInfo describeHandler(String name) {
        if (process.isOutdated() && name.equals(Program.COMMAND_HANDLER)) {
            return null;
        }
        return new HandlerInfo(
                name.equals(Program.QUERY_HANDLER) || name.equals(Program.REMOVABLE_HANDLER),
                true,
                deployment.isReplayable(name));
    }

    @Override
    public CodeDigests getDigests() {
        return new CodeDigests(
                !process.isOutdated() && deployment.isReplayable(Program.COMMAND_HANDLER) ? 1 : 0,
                2L * version + (process.isOutdated() ? 1 : 0),
                List.copyOf(getReconciledTypes()),
                deployment.getCompensatedTypes());
    }

    @Override
    public Execution createExecution(Invocation invocation) {
        deployment.addExecution(
                new CallId(invocation.request().id(), invocation.callPath()),
                new ServiceKey(
                        registry.decodeProgram(invocation.input()).target().service(), invocation.key()),
                version);
        return new ProgramExecution(registry, getRevision(version, invocation), process, heapShortage, invocation);
    }

    @Override
    public long createRandomSeed(long requestId, String callPath) {
        return registry.drawSecretSeed();
    }

    @Override
    public void runHandler(Invocation invocation, StepDriver driver) {
        driver.runExecution(new ProgramInterpreter(registry, getRevision(version, invocation), invocation) {
            @Override
            @Nullable StepResult executeOp(Instruction instruction, StepContext step) {
                StepResult error = heapShortage.drawHandlerError();
                return error != null ? error : super.executeOp(instruction, step);
            }
        });
    }

    @Override
    public Set<String> getReconciledTypes() {
        return process.isOutdated() ? Set.of() : Set.copyOf(deployment.getReconciledTypes());
    }

    @Override
    public Execution createReconciliation(Invocation invocation, PayloadChange change) {
        return new ReconcilerExecution(registry, change);
    }

    @Override
    public List<String> getPinnedFields() {
        return deployment.getPinnedFields();
    }

    @Override
    public boolean hasOperation(String name) {
        return operations.contains(ServiceOperation.valueOf(name));
    }

    @Override
    public Value applyOperation(String name, Value current, Value argument) {
        heapShortage.allocateInOperation();
        return ServiceOperation.valueOf(name).apply(current, argument);
    }

    @Override
    public void executeEffect(long effectId, String type, byte[] payload, Consumer<Boolean> onCompletion) {
        sink.deliver(effectId, payload, false, process, onCompletion);
    }

    @Override
    public void executeEffect(Op.Emit emit, Supplier<Cause> cause, Consumer<Boolean> onCompletion) {
        executeEffect(emit.effectId(), emit.type(), emit.payload(), onCompletion);
        sink.publishCause(cause.get());
    }

    @Override
    public boolean hasEffectType(String type) {
        return !process.isOutdated() && !type.equals(Instruction.EmitRemovedType.TYPE);
    }

    @Override
    public boolean hasCompensator(String type) {
        return deployment.getCompensatedTypes().contains(type);
    }

    @Override
    public void compensateEffect(long effectId, String type, byte[] payload, Consumer<Boolean> onCompletion) {
        sink.deliver(effectId, payload, true, process, onCompletion);
    }
}
