package dev.untaint.server.admin.routing;

import com.github.luben.zstd.ZstdOutputStream;
import dev.untaint.core.cluster.LogNodeContext;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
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
            int group = parseGroup(context, text);
            if (group == node.getGroup()) {
                runOnLeader(context, group, timeout, onGroup);
            } else {
                leaders.forward(context, group, timeout);
            }
        };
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
                context -> {
                    setListType(context);
                    for (int group = 0; group < getGroupCount(); group++) {
                        try (InputStream lines = callGroup(context, group, LeaderClient.LONG_TIMEOUT)) {
                            lines.transferTo(context.res().getOutputStream());
                        }
                    }
                });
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

    /** Makes the call of {@code context} on one group, without its body. */
    public InputStream callGroup(Context context, int group, Duration timeout) throws IOException {
        String query = context.queryString() == null ? "" : "&" + context.queryString();
        return leaders.call(group, context.method().name(), addGroup(context.path(), group) + query, null, timeout);
    }

    /** Returns {@code target} with the parameter that makes it a call on one group. */
    static String addGroup(String target, int group) {
        return target + (target.contains("?") ? "&" : "?") + GROUP_PARAMETER + "=" + group;
    }

    public static boolean isGroupCall(Context context) {
        return context.queryParam(GROUP_PARAMETER) != null;
    }

    /** Serves a call that needs the parameter {@code group}. */
    public Handler onGroup(Handler handler) {
        return byGroup(LeaderClient.LONG_TIMEOUT, handler, _ -> {
            throw ApiException.createInvalid("the call needs the parameter " + GROUP_PARAMETER);
        });
    }

    public int getGroupCount() {
        return node.topology().get().getGroupCount();
    }

    /** Returns a test for the group that the call names, or else for all groups. */
    public IntPredicate selectGroups(Context context) {
        String text = context.queryParam(GROUP_PARAMETER);
        return group -> text == null || group == parseGroup(context, text);
    }

    private int parseGroup(Context context, String text) {
        return IntStream.range(0, getGroupCount())
                .filter(candidate -> text.equals(Integer.toString(candidate)))
                .findFirst()
                .orElseThrow(() -> LeaderClient.isForwarded(context)
                        ? ApiException.createUnavailable("this node does not know log group " + text + " yet")
                        : ApiException.createInvalid("group must be below " + getGroupCount() + ", but is " + text));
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
