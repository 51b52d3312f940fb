package dev.untaint.server.admin.routing;

import com.github.luben.zstd.ZstdOutputStream;
import dev.untaint.control.group.LogGroup;
import dev.untaint.model.topology.Topology;
import dev.untaint.protocol.environment.LogNodeContext;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.http.ListLimiter;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.HttpStatus;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.commons.io.output.CloseShieldOutputStream;
import tools.jackson.core.JsonGenerator;

/** Wraps handlers so that they run where their data is: on the coordinator, or on the leaders of the log groups. */
public final class Routing {
    /** Writes the lines of one log group. */
    public interface ListWriter {
        void write(JsonGenerator json) throws Exception;
    }

    /** Checks a call, and returns what writes its lines. */
    public interface ListFactory {
        ListWriter create(Context context) throws Exception;
    }

    /** Reads from log groups that must have the layout {@code topology}. */
    public interface LayoutCall<T> {
        T call(Topology topology) throws IOException, InterruptedException;
    }

    static final String LAYOUT_MISMATCH = "layout_mismatch";

    private static final Duration LAYOUT_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration LAYOUT_RETRY_INTERVAL = Duration.ofMillis(20);
    private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration LEADER_RETRY_INTERVAL = Duration.ofMillis(100);
    private static final String GROUP_PARAMETER = "group";
    private static final int ZSTD_LEVEL = 1;

    private final LogNodeContext node;
    private final LocalReplicas local;
    private final LeaderClient leaders;

    Routing(LogNodeContext node, LocalReplicas local, LeaderClient leaders) {
        this.local = local;
        this.node = node;
        this.leaders = leaders;
    }

    /** Runs {@code handler} on the coordinator, whose state then has all that was acknowledged before the call. */
    public Handler onCoordinator(Duration timeout, Handler handler) {
        return context -> runOnLeader(context, LeaderClient.COORDINATOR, timeout, _ -> {
            local.confirmLeadership(context);
            handler.handle(context);
        });
    }

    /**
     * With the parameter {@code group}, runs {@code onGroup} on that group's leader, and otherwise {@code onCluster}.
     */
    public Handler byGroup(Duration timeout, Handler onGroup, Handler onCluster) {
        return context -> {
            String text = context.queryParam(GROUP_PARAMETER);
            if (text == null) {
                onCluster.handle(context);
                return;
            }
            int group = parseGroup(text);
            if (group == node.getGroup()) {
                runOnLeader(context, group, timeout, _ -> {
                    // Versions only increase, so all that the handler reads between the checks has this layout.
                    requireLayoutVersion(context);
                    onGroup.handle(context);
                    requireLayoutVersion(context);
                });
            } else {
                leaders.forward(context, group, timeout);
            }
        };
    }

    /**
     * Like {@link #byGroup}, where only nodes can use the response of {@code onGroup}. Each call of a client runs
     * {@code onCluster}, which must apply {@link #selectGroups}.
     */
    public Handler byClusterPart(Duration timeout, Handler onGroup, Handler onCluster) {
        Handler partHandler = byGroup(timeout, onGroup, onCluster);
        return context -> (isPartOfClusterCall(context) ? partHandler : onCluster).handle(context);
    }

    private void requireLayoutVersion(Context context) {
        String expected = context.header(LeaderClient.LAYOUT_VERSION_HEADER);
        if (expected == null
                || expected.equals(Integer.toString(node.topology().get().getVersion()))) {
            return;
        }
        int version = local.readGroup(LogGroup::getTopology).getVersion(); // A follower responds with 503.
        throw new ApiException(
                HttpStatus.PRECONDITION_FAILED,
                LAYOUT_MISMATCH,
                "log group " + node.getGroup() + " has layout version " + version + ", expected " + expected);
    }

    /**
     * Runs {@code call} with this node's layout, and again after each {@link LayoutMismatchException}. Only groups
     * with equal layout versions hold every stream exactly once. Throws 503 if they do not agree within the timeout.
     */
    public <T> T callInCommonLayout(LayoutCall<T> call) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + LAYOUT_TIMEOUT.toNanos();
        while (true) {
            try {
                return call.call(node.topology().get());
            } catch (LayoutMismatchException error) {
                if (System.nanoTime() - deadlineNanos >= 0) {
                    throw ApiException.createUnavailable("the layout is changing: " + error.getMessage());
                }
            } catch (IOException error) {
                throw new UncheckedIOException(error);
            }
            Thread.sleep(LAYOUT_RETRY_INTERVAL);
        }
    }

    /**
     * Returns {@code call} with retries after a 503, for a part of a list. They apply once the response has started,
     * since the client can then no longer retry, and an election would cut the list off.
     */
    public static <T> LayoutCall<T> addRetriesIfCommitted(Context context, LayoutCall<T> call) {
        return topology -> {
            long deadlineNanos = System.nanoTime() + LEADER_TIMEOUT.toNanos();
            ListLimiter.suspendCall(context);
            while (true) {
                try {
                    return resumeList(context, call.call(topology));
                } catch (ApiException error) {
                    if (!error.isUnavailable()
                            || !context.res().isCommitted()
                            || System.nanoTime() - deadlineNanos >= 0) {
                        throw error;
                    }
                }
                Thread.sleep(LEADER_RETRY_INTERVAL);
            }
        };
    }

    private static <T> T resumeList(Context context, T part) throws IOException, InterruptedException {
        try {
            ListLimiter.resumeCall(context);
            return part;
        } catch (ApiException | InterruptedException error) {
            if (part instanceof Closeable stream) {
                stream.close();
            }
            throw error;
        }
    }

    /**
     * Streams the lines of one group, or of all groups in turn.
     *
     * @param prepareList runs on a group's leader, and throws any error before the response starts
     */
    public Handler asGroupList(ListFactory prepareList) {
        return byGroup(
                LeaderClient.LONG_TIMEOUT,
                context -> {
                    ListWriter writer = prepareList.create(context);
                    try (OutputStream body = openListBody(context);
                            JsonGenerator json = Json.MAPPER.createGenerator(body)) {
                        context.res().flushBuffer();
                        writer.write(json);
                    }
                },
                context -> callInCommonLayout(topology -> relayGroupLists(context, topology)));
    }

    private Context relayGroupLists(Context context, Topology topology) throws IOException, InterruptedException {
        if (context.res().isCommitted()) {
            throw ApiException.createUnavailable("the layout changed while the list was sent");
        }
        context.res().resetBuffer();
        setListType(context);
        for (int group = 0; group < topology.getGroupCount(); group++) {
            try (InputStream lines = openGroupList(context, topology, group)) {
                lines.transferTo(context.res().getOutputStream());
            }
        }
        return context;
    }

    private InputStream openGroupList(Context context, Topology topology, int group)
            throws IOException, InterruptedException {
        LayoutCall<InputStream> call = layout -> leaders.callInLayout(
                layout.getVersion(), group, getGroupTarget(context, group), null, LeaderClient.LONG_TIMEOUT);
        return addRetriesIfCommitted(context, call).call(topology);
    }

    /** Returns the body for JSON Lines. Closing it leaves the response open, so that a failure can still abort it. */
    public static OutputStream openListBody(Context context) throws IOException {
        boolean compressed = setListType(context);
        OutputStream out = CloseShieldOutputStream.wrap(context.res().getOutputStream());
        return compressed ? new BufferedOutputStream(new ZstdOutputStream(out, ZSTD_LEVEL).setChecksum(true)) : out;
    }

    /** Returns whether the list is compressed. Each group's part is a frame, so other nodes relay it unchanged. */
    private static boolean setListType(Context context) {
        String compression = context.queryParam("compression");
        if (compression != null && !compression.equals("zstd")) {
            throw ApiException.createInvalid("compression must be zstd, but is " + compression);
        }
        context.contentType(compression == null ? Json.LINES_TYPE : "application/zstd");
        return compression != null;
    }

    private static String getGroupTarget(Context context, int group) {
        return addGroup(context.path(), group) + (context.queryString() == null ? "" : "&" + context.queryString());
    }

    /** Returns {@code target} with the parameter that makes it a call on one group. */
    public static String addGroup(String target, int group) {
        return target + (target.contains("?") ? "&" : "?") + GROUP_PARAMETER + "=" + group;
    }

    public static boolean isGroupCall(Context context) {
        return context.queryParam(GROUP_PARAMETER) != null;
    }

    /** Returns whether a node makes this call on one group, as a part of a client's call on all of them. */
    public static boolean isPartOfClusterCall(Context context) {
        return context.header(LeaderClient.LAYOUT_VERSION_HEADER) != null
                && AccessControl.getIdentity(context).name().equals(AccessControl.ROOT_NAME);
    }

    /** Serves a call that needs the parameter {@code group}. */
    public Handler onGroup(Handler handler) {
        return onGroup(LeaderClient.LONG_TIMEOUT, handler);
    }

    public Handler onGroup(Duration timeout, Handler handler) {
        return byGroup(timeout, handler, _ -> {
            throw ApiException.createInvalid("the call needs the parameter " + GROUP_PARAMETER);
        });
    }

    public int getGroupCount() {
        return node.topology().get().getGroupCount();
    }

    /** Returns a test for the group that the call names, or else for all groups. */
    public IntPredicate selectGroups(Context context) {
        String text = context.queryParam(GROUP_PARAMETER);
        if (text == null) {
            return _ -> true;
        }
        int selectedGroup = parseGroup(text);
        return group -> group == selectedGroup;
    }

    /** Throws 503 for a group that is only in the cluster file, since other nodes may have it in their layout. */
    private int parseGroup(String text) {
        int group = IntStream.range(
                        0, Math.max(getGroupCount(), node.fileGroupCount().getAsInt()))
                .filter(candidate -> text.equals(Integer.toString(candidate)))
                .findFirst()
                .orElseThrow(() ->
                        ApiException.createInvalid("group must be below " + getGroupCount() + ", but is " + text));
        if (group >= getGroupCount()) {
            throw ApiException.createUnavailable(
                    "log group " + group + " is not yet in this node's layout, only in its cluster file;"
                            + " unless it is being added, add it with `untaint cluster add-group`");
        }
        return group;
    }

    private void runOnLeader(Context context, int group, Duration timeout, Handler handler) throws Exception {
        try {
            handler.handle(context);
        } catch (ApiException error) {
            if (!error.isUnavailable()
                    || LeaderClient.isForwarded(context)
                    || context.res().isCommitted()) {
                throw error;
            }
            context.res().resetBuffer(); // The leader's list starts at its first row again.
            leaders.forward(context, group, timeout);
        }
    }
}
