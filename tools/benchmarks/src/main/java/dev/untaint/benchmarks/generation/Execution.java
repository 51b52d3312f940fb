package dev.untaint.benchmarks.generation;

import dev.untaint.api.HandlerRef;
import dev.untaint.benchmarks.workload.UserRequest;
import dev.untaint.examples.tamberlo.Gateway;
import dev.untaint.model.id.Ids;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.TraceId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * One user request with its descendants, which run atomically at the time of its slot. A speculative execution reads
 * the fields while another thread writes them, and changes nothing before {@link #commit}. Owned by one thread at a
 * time.
 */
final class Execution {
    private static final int USUAL_ACCESS_COUNT = 48;

    /** The records of the shards that this process needs, in order. */
    final List<Draft> drafts = new ArrayList<>();

    private final Map<String, ServiceState> services;
    private final Schedule schedule;
    private final long slot;
    private final UserRequest request;
    private final boolean speculative;
    private final List<Access> accesses = new ArrayList<>(USUAL_ACCESS_COUNT);
    private final List<Runnable> children = new ArrayList<>();
    private boolean abandoned;
    private int idCount;
    private int stepCount;
    private long firstTimestamp;

    Execution(
            Map<String, ServiceState> services,
            Schedule schedule,
            long slot,
            UserRequest request,
            boolean speculative) {
        this.services = services;
        this.schedule = schedule;
        this.slot = slot;
        this.request = request;
        this.speculative = speculative;
    }

    Execution run() {
        long id = createId(getService(Gateway.NAME).getShardId(request.user()));
        var info = new RequestInfo(id, Ids.NONE, request.user(), TraceId.NONE);
        HandlerRef<?, ?> handler = getService(Gateway.NAME)
                .getHandler(request.kind().getHandlerName())
                .ref();
        new GeneratorContext(this, info, null, new OutgoingCall<>(handler, request.user(), request.body()))
                .runHandler();
        for (int index = 0; index < children.size(); index++) {
            children.get(index).run();
        }
        return this;
    }

    /**
     * Applies the writes, if every observation still holds. Otherwise it runs the request again. One thread calls this
     * for all executions, in the order of their slots.
     *
     * @return the execution that took effect
     */
    Execution commit() {
        int appliedCount = 0;
        while (appliedCount < accesses.size() && accesses.get(appliedCount).apply()) {
            appliedCount++;
        }
        if (appliedCount == accesses.size() && !abandoned) {
            return this;
        }
        accesses.subList(0, appliedCount).reversed().forEach(Access::rollBack);
        return new Execution(services, schedule, slot, request, false).run();
    }

    void addAccess(Access access) {
        if (speculative) {
            accesses.add(access);
        } else if (!access.apply()) {
            throw new IllegalStateException("a field changed during the serial execution of slot " + slot);
        }
    }

    /** Makes {@link #commit} run the request again, because it has an observation that no access can validate. */
    void abandonSpeculation() {
        abandoned = true;
    }

    /** Runs {@code child} after the request that sends it. */
    void addChild(Runnable child) {
        children.add(child);
    }

    ServiceState getService(String name) {
        return Objects.requireNonNull(services.get(name), name);
    }

    long createId(int shardId) {
        return schedule.createId(slot, shardId, idCount++);
    }

    void countStep() {
        stepCount++;
    }

    int getStepCount() {
        return stepCount;
    }

    /** Gives the steps consecutive counters, from {@code minTimestamp} on, and returns the next free timestamp. */
    long assignTimestamps(long minTimestamp) {
        firstTimestamp = Math.max(minTimestamp, Timestamps.createFirst(schedule.getTimeMillis(slot)));
        return getTimestamp(stepCount);
    }

    /** Returns the timestamp that the step after {@code ordinal} others would have on shard 0. */
    long getTimestamp(int ordinal) {
        return firstTimestamp + (long) ordinal * NodeIds.MAX_SHARDS;
    }
}
