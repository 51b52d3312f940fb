package dev.untaint.simulator.workload;

import dev.untaint.model.record.Op;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.simulator.cluster.DurableRecord;
import dev.untaint.simulator.cluster.DurableState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What service code saw and did in one step with at least one op, whether or not the step became durable. */
public final class ExecutedStep {
    /** The result of a write that applied. */
    public static final String WRITTEN = "written";
    /** The result of an add that did not apply. */
    public static final String FAILED = "failed";

    /** {@code result} is a value, a map of fields, a boolean, {@link #WRITTEN} or {@link #FAILED}. */
    public record Access(Instruction.FieldAccess instruction, Object result) {}

    private final long requestId;
    private final ServiceKey target;
    private final List<ExecutedStep> dependencies;
    private final List<Access> accesses = new ArrayList<>();
    private @Nullable DurableRecord record;

    ExecutedStep(long requestId, ServiceKey target, List<ExecutedStep> dependencies) {
        this.requestId = requestId;
        this.target = target;
        this.dependencies = List.copyOf(dependencies);
    }

    public ServiceKey getTarget() {
        return target;
    }

    /** Returns the steps of the request whose results could have reached this step. */
    public List<ExecutedStep> getDependencies() {
        return dependencies;
    }

    public List<Access> getAccesses() {
        return accesses;
    }

    public @Nullable DurableRecord findRecord() {
        return record;
    }

    public long getDurableTimestamp() {
        return record == null ? DurableState.NEVER : record.timestamp();
    }

    public boolean wasAborted() {
        return record != null && record.record() instanceof StreamRecord.Step step && isAborted(step);
    }

    /** Returns whether {@code step} has only the reads of an aborted step, which a resumable call runs again. */
    public static boolean isAborted(StreamRecord.Step step) {
        return step.ops().stream()
                        .allMatch(op -> op instanceof Op.Get
                                || op instanceof Op.GetAll
                                || op instanceof Op.AtLeast
                                || op instanceof Op.DerivedRead)
                && step.details().incomplete()
                && step.details().resumePoint() == null
                && step.details().callOutcome() == null;
    }

    void setRecord(DurableRecord record) {
        this.record = record;
    }

    @Override
    public String toString() {
        return "the step of " + requestId + " on " + target + (record == null ? "" : " at " + record.position()) + " "
                + accesses;
    }
}
