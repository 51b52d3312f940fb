package dev.untaint.examples.tamberlo;

import static dev.untaint.examples.tamberlo.Tamberlo.CORE_SERVICES;
import static dev.untaint.examples.tamberlo.Tamberlo.MAX_SERVICE_COUNT;

import dev.untaint.api.CallResult;
import dev.untaint.api.CommandContext;
import dev.untaint.api.CommandRef;
import dev.untaint.api.Field;
import dev.untaint.api.ParallelCalls;
import dev.untaint.api.ParallelQueries;
import dev.untaint.api.QueryContext;
import dev.untaint.api.QueryRef;
import dev.untaint.api.Service;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The generated services, which stand for search, fraud checks, analytics and the like. Each keeps an event counter per
 * key and calls further supporting services, as a {@link CallTree} says. Load is uneven over services and keys.
 *
 * <p>In a deployment of only the twelve core services, the catalog serves these calls.
 */
final class SupportingServices {
    private static final Field<Long> EVENT_COUNT = Field.int64("event_count");
    private static final long EVENT_QUOTA = 1_000_000_000;

    /** One in this many of a command's supporting calls records an event. The others check the quota. */
    private static final int WRITE_INTERVAL = 3;

    /** A uniform variable raised to 1 / (1 - 0.6) approximates Zipf 0.6. */
    private static final double KEY_SKEW = 2.5;

    private static final double SERVICE_SKEW = 1.5;

    private final List<String> names;
    private final List<Handlers> hosts;
    private final int keyCount;

    SupportingServices(int serviceCount, int keyCount) {
        if (keyCount < 1) {
            throw new IllegalArgumentException("supporting_key_count must be positive, but is " + keyCount);
        }
        this.keyCount = keyCount;
        if (serviceCount < CORE_SERVICES.size() || serviceCount > MAX_SERVICE_COUNT) {
            throw new IllegalArgumentException("service_count must be in %d..%d for tamberlo, but is %d"
                    .formatted(CORE_SERVICES.size(), MAX_SERVICE_COUNT, serviceCount));
        }
        names = IntStream.range(0, serviceCount - CORE_SERVICES.size())
                .mapToObj(index -> "support" + index)
                .toList();
        hosts = (names.isEmpty() ? List.of(Catalog.NAME) : names)
                .stream().map(Handlers::of).toList();
    }

    List<String> getNames() {
        return names;
    }

    List<Service.Builder> define() {
        return names.stream()
                .map(name -> addHandlers(Service.named(name), name))
                .toList();
    }

    Service.Builder addFallbackHandlers(Service.Builder catalog) {
        return names.isEmpty() ? addHandlers(catalog, Catalog.NAME) : catalog;
    }

    /** Adds a query's calls of the subtrees of {@code tree}, and returns their results. */
    List<CallResult<Long>> addQueryCalls(ParallelQueries calls, CallTree tree) {
        var results = new ArrayList<CallResult<Long>>();
        for (CallTree subtree : tree.split()) {
            results.add(calls.add(selectHost(subtree).countEvents(), selectKey(subtree), subtree));
        }
        return results;
    }

    /** Adds a command's calls of the subtrees of {@code tree}. */
    void addCommandCalls(ParallelCalls calls, CallTree tree) {
        for (CallTree subtree : tree.split()) {
            Handlers host = selectHost(subtree);
            if (subtree.size() == 1 && !recordsEvent(subtree)) {
                calls.add(host.checkQuota(), selectKey(subtree));
            } else {
                calls.add(host.processEvent(), selectKey(subtree), subtree);
            }
        }
    }

    private Service.Builder addHandlers(Service.Builder service, String name) {
        Handlers handlers = Handlers.of(name);
        return service.query(handlers.countEvents(), this::countEvents)
                .query(handlers.checkQuota(), SupportingServices::checkQuota)
                .voidCommand(handlers.processEvent(), this::processEvent);
    }

    private long countEvents(QueryContext context, CallTree tree) {
        long eventCount = context.getOrDefault(EVENT_COUNT, 0L);
        if (tree.size() > 1) {
            ParallelQueries calls = context.parallel();
            List<CallResult<Long>> results = addQueryCalls(calls, tree);
            calls.join();
            for (CallResult<Long> result : results) {
                eventCount += result.get();
            }
        }
        return eventCount;
    }

    private static boolean checkQuota(QueryContext context) {
        return !context.atLeast(EVENT_COUNT, EVENT_QUOTA);
    }

    private void processEvent(CommandContext context, CallTree tree) {
        if (checkQuota(context) && recordsEvent(tree)) {
            context.add(EVENT_COUNT, 1);
        }
        if (tree.size() > 1) {
            ParallelCalls calls = context.parallel();
            addCommandCalls(calls, tree);
            calls.join();
        }
    }

    private static boolean recordsEvent(CallTree tree) {
        return tree.seed() % WRITE_INTERVAL == 0;
    }

    private Handlers selectHost(CallTree tree) {
        return hosts.get(selectIndex(tree.seed(), hosts.size(), SERVICE_SKEW));
    }

    private String selectKey(CallTree tree) {
        return "e" + selectIndex(tree.seed() >> 15, keyCount, KEY_SKEW);
    }

    /** Maps the low 15 bits of {@code bits} to an index below {@code count}, low indexes more often. */
    private static int selectIndex(int bits, int count, double skew) {
        return (int) (count * Math.pow((bits & 0x7fff) / (double) 0x8000, skew));
    }

    private record Handlers(
            QueryRef<CallTree, Long> countEvents,
            QueryRef<Void, Boolean> checkQuota,
            CommandRef<CallTree, Void> processEvent) {
        static Handlers of(String service) {
            return new Handlers(
                    QueryRef.of(service, "count_events", CallTree.class, Long.class),
                    QueryRef.of(service, "check_quota", Boolean.class),
                    CommandRef.of(service, "process_event", CallTree.class));
        }
    }
}
