package dev.untaint.server.admin.routing;

import dev.untaint.analysis.report.block.ReportBlock;
import dev.untaint.analysis.report.scan.MemoryBudgetException;
import dev.untaint.model.topology.Topology;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Lists;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MappingIterator;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.node.ObjectNode;

/**
 * Collects the parts of an answer from the leaders of the log groups. Each part is of the same layout version, so the
 * answer has every stream exactly once. Thread-safe.
 */
public final class GroupCalls {
    private static final ObjectReader ROW_READER =
            Json.MAPPER.readerFor(ObjectNode.class).without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    /** A call on one group. */
    public interface GroupCall<T> {
        T call(int group) throws IOException;
    }

    private interface PartReader {
        void readPart(InputStream body) throws IOException;
    }

    private final Routing routing;
    private final LeaderClient leaders;

    GroupCalls(Routing routing, LeaderClient leaders) {
        this.routing = routing;
        this.leaders = leaders;
    }

    /** Returns a part that does not depend on which streams the group holds. */
    public <T> T getInAnyLayout(int group, String target, Class<T> type, Duration timeout) throws IOException {
        try (InputStream body = leaders.get(group, Routing.addGroup(target, group), timeout)) {
            return Json.MAPPER.readValue(body, type);
        }
    }

    /** Call it within {@link Routing#callInCommonLayout}. */
    public <T> T get(Topology topology, int group, String target, Class<T> type, Duration timeout) throws IOException {
        try (InputStream body = openPart(topology, group, target, null, timeout)) {
            return Json.MAPPER.readValue(body, type);
        }
    }

    public <T> List<T> getFromAll(String target, Class<T> type, Duration timeout) throws InterruptedException {
        return routing.callInCommonLayout(
                topology -> callAll(topology, group -> get(topology, group, target, type, timeout)));
    }

    /** Calls this node's list of groups at once, without a check of their layouts. */
    public <T> List<T> callAllInAnyLayout(GroupCall<T> call) throws InterruptedException {
        return callAll(routing.getGroupCount(), call);
    }

    /** Calls all groups of {@code topology} at once, and returns their results in group order. */
    public static <T> List<T> callAll(Topology topology, GroupCall<T> call) throws InterruptedException {
        return callAll(topology.getGroupCount(), call);
    }

    private static <T> List<T> callAll(int groupCount, GroupCall<T> call) throws InterruptedException {
        List<Callable<T>> calls = IntStream.range(0, groupCount)
                .<Callable<T>>mapToObj(group -> () -> call.call(group))
                .toList();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            List<T> results = new ArrayList<>();
            for (Future<T> future : executor.invokeAll(calls)) {
                if (future.state() == Future.State.FAILED) {
                    throw switch (future.exceptionNow()) {
                        case ApiException error -> error;
                        case MemoryBudgetException error -> error;
                        case LayoutMismatchException error -> error;
                        case Throwable error -> ApiException.createUnavailable(error.toString());
                    };
                }
                results.add(future.resultNow());
            }
            return results;
        }
    }

    /** Returns the rows of the lists of all groups, in any order. */
    public Lists.RowSource merge(String target) {
        return sink -> interleave(target, null, sink);
    }

    /**
     * Reads the lists of all groups at once, and passes their rows to {@code sink} one at a time. The call is a POST if
     * it has a {@code request}.
     */
    public void interleave(String target, @Nullable Object request, Consumer<ObjectNode> sink)
            throws InterruptedException {
        Consumer<ObjectNode> sharedSink = synchronize(sink);
        readParts(target, request, _ -> true, body -> {
            try (MappingIterator<ObjectNode> rows = ROW_READER.readValues(body)) {
                while (rows.hasNextValue()) {
                    sharedSink.accept(rows.nextValue());
                }
            }
        });
    }

    /** Returns the blocks of the groups that {@code isSelected} accepts, in any order. */
    public ReportBlock.Source mergeBlocks(String target, IntPredicate isSelected) {
        return sink -> {
            Consumer<ReportBlock> sharedSink = synchronize(sink);
            readParts(target, null, isSelected, body -> ReportBlock.readAll(body, sharedSink));
        };
    }

    /** Reads no part until all groups have accepted the layout, since what {@code reader} got cannot be retracted. */
    private void readParts(String target, @Nullable Object request, IntPredicate isSelected, PartReader reader)
            throws InterruptedException {
        Queue<InputStream> bodies = new ConcurrentLinkedQueue<>();
        try {
            routing.callInCommonLayout(topology -> {
                closeAll(bodies);
                return callAll(
                        topology,
                        group -> isSelected.test(group)
                                && bodies.add(openPart(topology, group, target, request, LeaderClient.LONG_TIMEOUT)));
            });
            callAll(bodies.size(), index -> {
                try (InputStream body = bodies.remove()) {
                    reader.readPart(body);
                }
                return index;
            });
        } finally {
            closeAll(bodies);
        }
    }

    private InputStream openPart(
            Topology topology, int group, String target, @Nullable Object request, Duration timeout)
            throws IOException {
        return leaders.callInLayout(topology.getVersion(), group, Routing.addGroup(target, group), request, timeout);
    }

    private static void closeAll(Queue<InputStream> bodies) {
        for (InputStream body; (body = bodies.poll()) != null; ) {
            IOUtils.closeQuietly(body);
        }
    }

    /** Returns a consumer that lets one thread at a time call {@code sink}. */
    public static <T> Consumer<T> synchronize(Consumer<T> sink) {
        Object lock = new Object();
        return item -> {
            synchronized (lock) {
                sink.accept(item);
            }
        };
    }
}
