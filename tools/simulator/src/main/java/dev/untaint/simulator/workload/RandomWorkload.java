package dev.untaint.simulator.workload;

import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.selector.Inclusion;
import dev.untaint.model.selector.Selector;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.cluster.ShardNode;
import dev.untaint.simulator.environment.EventQueue;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Offers random requests of users and forgers, and creates random repairs that overlap in time and in fields. */
public final class RandomWorkload {
    private static final List<String> FORGERS = List.of("forger-0", "forger-1", "forger-2");
    private static final int MAX_REPAIRS = 3;
    private static final int MAX_MIXED_REPAIRS = 6;
    private static final int PROBE_COUNT = 30;
    private static final long PROBE_MICROS = 4_000_000;
    private static final int MAX_SELECTED_REQUESTS = 3;

    private final Cluster cluster;
    private final EventQueue events;
    private final Clients clients;
    private final Administrator administrator;
    private final Responder responder;
    private final List<ServiceKey> keys;
    private final ProgramGenerator generator;
    private final double forgeryProbability;
    private final double keyProbability;
    /** Each run has its own mix of the commands that exercise particular rules of a replay. */
    private final List<Supplier<Program>> specialCommands;

    private final double divergenceProbability;
    private final @Nullable ReplayWorkload replays;
    private long endMicros;

    /** {@code deployment} is null if all repairs are removals, and no program depends on what it reads. */
    public RandomWorkload(
            Cluster cluster,
            Clients clients,
            Administrator administrator,
            Responder responder,
            List<ServiceKey> keys,
            @Nullable Deployment deployment) {
        this.cluster = cluster;
        this.events = cluster.getEvents();
        this.clients = clients;
        this.administrator = administrator;
        this.responder = responder;
        this.keys = keys;
        generator = new ProgramGenerator(events, keys, deployment != null);
        replays = deployment == null ? null : new ReplayWorkload(cluster, administrator, deployment, keys);
        specialCommands = Stream.<Supplier<Program>>of(
                        generator::drawChainLink,
                        generator::drawBranchingCommand,
                        generator::drawSlowSender,
                        generator::drawSleepingCommand)
                .filter(_ -> deployment != null && events.drawBoolean(0.35))
                .toList();
        divergenceProbability = deployment == null ? 0 : events.drawElement(List.of(0.0, 0.0, 0.4));
        keyProbability = events.drawElement(List.of(0.0, 0.1, 0.5));
        forgeryProbability = events.getRandom().nextDouble(0.03, 0.4);
    }

    /** Schedules {@code requestCount} requests, in bursts, and the repairs within the next {@code durationMicros}. */
    public void start(long durationMicros, int requestCount) {
        endMicros = events.getMicros() + durationMicros;
        long burstMicros = 0;
        for (int request = 0; request < requestCount; request++) {
            if (events.drawBoolean(0.3)) {
                burstMicros = events.getRandom().nextLong(durationMicros);
            }
            events.schedule(burstMicros + events.drawMicros(0.1, 30), this::submitRequest);
        }
        for (String forger : FORGERS) {
            if (events.drawBoolean(0.15)) {
                events.schedule(
                        events.getRandom().nextLong(durationMicros),
                        new ContainmentWorkload(cluster, clients, responder, keys, forger)::start);
            }
        }
        for (int repair = events.getRandom().nextInt(replays == null ? MAX_REPAIRS : MAX_MIXED_REPAIRS);
                repair >= 0;
                repair--) {
            // One repair is always applied and never cancelled, so that no run is without one.
            boolean isOptional = repair > 0;
            events.schedule(
                    events.getRandom().nextLong(durationMicros / 4, durationMicros), () -> createRepair(isOptional));
        }
    }

    /** Submits a few requests at once, so that they race with a phase of a repair. */
    public void submitBurst() {
        for (int request = events.getRandom().nextInt(5); request > 0; request--) {
            events.schedule(events.drawMicros(0.05, 20), this::submitRequest);
        }
    }

    /** Keeps using the keys of a shard that has a fault, for about as long as a lease lasts. */
    public void probeShard(ShardNode shard) {
        List<ServiceKey> ownedKeys = keys.stream()
                .filter(key -> cluster.getOwner(key.service(), key.key()).equals(shard))
                .toList();
        for (int probe = 0; probe < PROBE_COUNT && !ownedKeys.isEmpty(); probe++) {
            ServiceKey key = events.drawElement(ownedKeys);
            Program program = events.drawBoolean(0.75)
                    ? Program.createQuery(key, new Instruction.GetAll())
                    : new Program(key, false, generator.drawProgram(false).instructions());
            events.schedule(events.getRandom().nextLong(PROBE_MICROS), () -> submitProgram(program));
            endMicros = Math.max(endMicros, events.getMicros() + PROBE_MICROS);
        }
    }

    /** Returns whether every scheduled request and repair has been submitted. */
    public boolean isFinished() {
        return events.getMicros() >= endMicros;
    }

    private void submitRequest() {
        if (events.drawBoolean(divergenceProbability)) {
            // It could not be resumed after an upgrade, so it has no idempotency key.
            Program program = replays == null || events.drawBoolean(0.5)
                    ? generator.drawDivergingCommand()
                    : generator.drawCommandWithRemovedCode(replays.hasRemovableHandler() && events.drawBoolean(0.8));
            submitAttempt("user", program, null);
        } else {
            submitProgram(
                    !specialCommands.isEmpty() && events.drawBoolean(0.5)
                            ? events.drawElement(specialCommands).get()
                            : generator.drawProgram(events.drawBoolean(0.35)));
        }
    }

    /** Some commands have an idempotency key, and are repeated whatever their responses are. */
    private void submitProgram(Program program) {
        String principal = events.drawBoolean(forgeryProbability) ? events.drawElement(FORGERS) : "user";
        String key = program.isQuery() || !events.drawBoolean(keyProbability)
                ? null
                : "key-" + clients.getRequests().size();
        submitAttempt(principal, program, key);
        for (int count = key == null ? 0 : events.getRandom().nextInt(4); count > 0; count--) {
            long delayMicros = events.drawBoolean(0.5)
                    ? events.drawMicros(0.1, 1_000)
                    : events.getRandom().nextLong(PROBE_MICROS);
            clients.scheduleRepetition(delayMicros, () -> submitAttempt(principal, program, key));
            endMicros = Math.max(endMicros, events.getMicros() + delayMicros);
        }
    }

    private void submitAttempt(String principal, Program program, @Nullable String idempotencyKey) {
        ShardNode owner =
                cluster.getOwner(program.target().service(), program.target().key());
        List<ShardNode> siblings = cluster.getShardNodes(program.target().service());
        ShardNode sibling = siblings.get(events.getRandom().nextInt(siblings.size()));
        ShardNode server = events.drawBoolean(0.7) ? owner : sibling;
        clients.submit(events.drawElement(server.getInstances()), principal, program, idempotencyKey);
    }

    private void createRepair(boolean isOptional) {
        boolean isApplied = !isOptional || events.drawBoolean(0.5);
        LongFunction<Selector> createSelector = drawInclusion(drawSelector());
        Consumer<Long> onCreated = repairId -> {
            if (isOptional && events.drawBoolean(0.2)) {
                submitLater(new MetadataCommand.Cancel(repairId, Administrator.CANCEL_REASON));
            }
            if (!isApplied && events.drawBoolean(0.9)) {
                submitLater(administrator.createApply(repairId, events.drawBoolean(0.1) ? 3 : Long.MAX_VALUE));
            }
        };
        if (replays == null) {
            administrator.createRepair(createSelector, isApplied, onCreated);
        } else {
            replays.createRepair(createSelector, isOptional, isApplied, onCreated);
        }
    }

    private void submitLater(MetadataCommand command) {
        administrator.submitAfter(events.drawMicros(1, 3_000), command);
    }

    /** Adds the id of one command and the trace of another to some selectors. */
    private LongFunction<Selector> drawInclusion(LongFunction<Selector> createSelector) {
        List<ClientRequest> commands = clients.getRequests().stream()
                .filter(request -> !request.getProgram().isQuery() && request.isAcknowledged())
                .toList();
        if (commands.isEmpty() || !events.drawBoolean(0.2)) {
            return createSelector;
        }
        long[] ids = {events.drawElement(commands).getResponse().requestId()};
        List<TraceId> traceIds =
                events.drawBoolean(0.5) ? List.of(events.drawElement(commands).getTraceId()) : List.of();
        return nowMillis -> createSelector.apply(nowMillis).withInclusion(new Inclusion(ids, traceIds, nowMillis));
    }

    private LongFunction<Selector> drawSelector() {
        List<ClientRequest> commands = clients.getRequests().stream()
                .filter(request -> !request.getProgram().isQuery())
                .toList();
        long windowMillis = events.drawMicros(200, 10_000) / EventQueue.MICROS_PER_MILLI;
        boolean hasStart = events.drawBoolean(cluster.getOptions().hasShortRetention() ? 0.9 : 0.4);
        LongFunction<Long> getStart = nowMillis -> hasStart ? nowMillis - windowMillis : 0;
        if (commands.isEmpty() || events.drawBoolean(0.6)) {
            String principal = events.drawElement(FORGERS);
            return nowMillis -> new Selector(principal, getStart.apply(nowMillis), nowMillis, null, null);
        }
        List<ClientRequest> selected = Stream.generate(() -> events.drawElement(commands))
                .limit(MAX_SELECTED_REQUESTS)
                .distinct()
                .toList();
        long[] ids = selected.stream()
                .filter(ClientRequest::isAcknowledged)
                .mapToLong(request -> request.getResponse().requestId())
                .sorted()
                .toArray();
        if (ids.length > 0 && events.drawBoolean(0.5)) {
            long[] excludedIds = commands.stream()
                    .filter(request ->
                            request.isAcknowledged() && !selected.contains(request) && events.drawBoolean(0.5))
                    .mapToLong(request -> request.getResponse().requestId())
                    // A repetition of a selected command has its id, and a selector never has an id in both lists.
                    .filter(id -> Arrays.binarySearch(ids, id) < 0)
                    .sorted()
                    .toArray();
            return nowMillis -> new Selector(null, 0, nowMillis, ids, null, excludedIds);
        }
        List<TraceId> traceIds =
                selected.stream().map(ClientRequest::getTraceId).sorted().toList();
        return nowMillis -> new Selector(null, getStart.apply(nowMillis), nowMillis, null, traceIds);
    }
}
