package dev.untaint.benchmarks.workload;

import dev.untaint.api.HandlerFailedException;
import dev.untaint.api.Service;
import dev.untaint.examples.tamberlo.Gateway;
import dev.untaint.examples.tamberlo.Tamberlo;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.record.Value;
import it.unimi.dsi.fastutil.objects.Object2ObjectArrayMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs Tamberlo's handlers one request at a time on a state in memory, and records what each request did. Child
 * requests are returned to the caller instead of being run. Not thread-safe.
 */
public final class SerialInterpreter {
    private static final int COMMANDS_PER_MILLI = 9;
    private static final int IDS_PER_COMMAND = 4;

    /** A call of {@code request}. */
    public record Call(
            RequestInfo request,
            String service,
            String handler,
            String key,
            @Nullable Object input) {}

    /** A step, and the service that ran it. */
    public record ServiceStep(String service, StreamRecord.Step step) {}

    /** What one request did. */
    public static final class Trace {
        public final List<ServiceStep> steps = new ArrayList<>();
        public final List<Call> children = new ArrayList<>();

        final List<Call> calls = new ArrayList<>();

        /** The caller of each call but the root. */
        final List<Call> callers = new ArrayList<>();

        final List<Object> observations = new ArrayList<>();
        int depth;
        boolean hasFailed;

        /** Returns the number of steps that have operations. */
        long countSteps() {
            return steps.stream()
                    .filter(recorded -> !recorded.step.ops().isEmpty())
                    .count();
        }
    }

    private final Map<String, Service> services = new HashMap<>();
    private final Map<String, Map<String, Value>> fieldsByKey = new HashMap<>();
    private long idCount;

    public SerialInterpreter(int serviceCount) {
        new Tamberlo()
                .services(Map.of("service_count", Integer.toString(serviceCount)))
                .forEach(service -> services.put(service.name(), service));
    }

    /** Returns a new id. The times of successive ids advance at about the rate of Tamberlo's peak. */
    public long createId() {
        int idsPerMilli = COMMANDS_PER_MILLI * IDS_PER_COMMAND;
        long index = idCount++;
        return Ids.create(Ids.START_MILLIS + 1_000 + index / idsPerMilli, 0, false, (int) (index % idsPerMilli));
    }

    public Call createRootCall(UserRequest request) {
        RequestInfo info = new RequestInfo(createId(), Ids.NONE, request.user(), TraceId.NONE);
        return new Call(info, Gateway.NAME, request.kind().getHandlerName(), request.user(), request.body());
    }

    public Trace run(Call rootCall) {
        Trace trace = new Trace();
        try {
            new RecordingContext(this, trace, rootCall, "", 1).runHandler();
        } catch (HandlerFailedException _) {
            trace.hasFailed = true; // A listing is sold out. As in a cluster, the steps so far stay.
        }
        return trace;
    }

    /** Undoes the writes of {@code trace}, which is that of the last request. */
    void rollBack(Trace trace) {
        for (ServiceStep recorded : trace.steps.reversed()) {
            for (Op op : recorded.step.ops().reversed()) {
                if (op instanceof Op.Write write) {
                    setField(getFields(recorded.service, recorded.step.key()), write.field(), write.before());
                }
            }
        }
    }

    static void setField(Map<String, Value> fields, String field, Value value) {
        if (value instanceof Value.Absent) {
            fields.remove(field);
        } else {
            fields.put(field, value);
        }
    }

    Map<String, Value> getFields(String service, String key) {
        return fieldsByKey.computeIfAbsent(service + "/" + key, _ -> new Object2ObjectArrayMap<>());
    }

    Service getService(String name) {
        return Objects.requireNonNull(services.get(name));
    }
}
