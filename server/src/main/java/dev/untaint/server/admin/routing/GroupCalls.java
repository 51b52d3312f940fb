package dev.untaint.server.admin.routing;

import dev.untaint.core.report.block.ReportBlock;
import dev.untaint.core.report.scan.MemoryBudgetException;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Lists;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MappingIterator;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.node.ObjectNode;

/** Collects the parts of an answer from the leaders of the log groups. Thread-safe. */
public final class GroupCalls {
    private static final ObjectReader ROW_READER =
            Json.MAPPER.readerFor(ObjectNode.class).without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    /** A call on one group. */
    public interface GroupCall<T> {
        T call(int group) throws IOException;
    }

    private final Routing routing;
    private final LeaderClient leaders;

    GroupCalls(Routing routing, LeaderClient leaders) {
        this.routing = routing;
        this.leaders = leaders;
    }

    public int getGroupCount() {
        return routing.getGroupCount();
    }

    public <T> T get(int group, String target, Class<T> type, Duration timeout) throws IOException {
        try (InputStream body = leaders.get(group, Routing.addGroup(target, group), timeout)) {
            return Json.MAPPER.readValue(body, type);
        }
    }

    public <T> List<T> getFromAll(String target, Class<T> type, Duration timeout) throws InterruptedException {
        return callAll(group -> get(group, target, type, timeout));
    }

    /** Calls all groups at once, and returns their results in group order. */
    public <T> List<T> callAll(GroupCall<T> call) throws InterruptedException {
        List<Callable<T>> calls = IntStream.range(0, getGroupCount())
                .<Callable<T>>mapToObj(group -> () -> call.call(group))
                .toList();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            List<T> results = new ArrayList<>();
            for (Future<T> future : executor.invokeAll(calls)) {
                if (future.state() == Future.State.FAILED) {
                    throw switch (future.exceptionNow()) {
                        case ApiException error -> error;
                        case MemoryBudgetException error -> error;
                        case Throwable error -> ApiException.createUnavailable(error.toString());
                    };
                }
                results.add(future.resultNow());
            }
            return results;
        }
    }

    /** Passes the rows of one group's list to {@code sink}. The call is a POST if it has a {@code request}. */
    public void forEachRow(int group, String target, @Nullable Object request, Consumer<ObjectNode> sink)
            throws IOException {
        String method = request == null ? "GET" : "POST";
        try (InputStream body = leaders.call(
                        group, method, Routing.addGroup(target, group), request, LeaderClient.LONG_TIMEOUT);
                MappingIterator<ObjectNode> rows = ROW_READER.readValues(body)) {
            while (rows.hasNextValue()) {
                sink.accept(rows.nextValue());
            }
        }
    }

    /** Returns the rows of the lists of all groups, in any order. */
    public Lists.RowSource merge(String target) {
        return sink -> interleave(target, null, sink);
    }

    /** Reads the lists of all groups at once, and passes their rows to {@code sink} one at a time. */
    public void interleave(String target, @Nullable Object request, Consumer<ObjectNode> sink)
            throws InterruptedException {
        Consumer<ObjectNode> sharedSink = synchronize(sink);
        callAll(group -> {
            forEachRow(group, target, request, sharedSink);
            return group;
        });
    }

    /** Returns the blocks of the groups that {@code isSelected} accepts, in any order. */
    public ReportBlock.Source mergeBlocks(String target, IntPredicate isSelected) {
        return sink -> {
            Consumer<ReportBlock> sharedSink = synchronize(sink);
            callAll(group -> {
                if (isSelected.test(group)) {
                    try (InputStream body =
                            leaders.get(group, Routing.addGroup(target, group), LeaderClient.LONG_TIMEOUT)) {
                        ReportBlock.readAll(body, sharedSink);
                    }
                }
                return group;
            });
        };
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
