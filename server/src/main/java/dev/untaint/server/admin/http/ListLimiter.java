package dev.untaint.server.admin.http;

import dev.untaint.server.admin.format.ApiException;
import io.javalin.config.JavalinConfig;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.Filter;
import jakarta.servlet.ServletRequest;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.io.AbstractEndPoint;

/**
 * Bounds the lists that are being sent, since each holds large records until its client has read them. A call beyond
 * the bound closes the connection of a client that has stopped reading, or else waits briefly. Thread-safe.
 */
public final class ListLimiter {
    private static final Pattern LIST_PATH = Pattern.compile(
            "/v1/(history|requests|key-history|audit|children" + "|repairs/[^/]+/(?!summary|closure|replica)[^/]).*");
    private static final long STALL_MILLIS = 1_000;
    private static final long POLL_MILLIS = 100;
    private static final long TIMEOUT_MILLIS = 3_000;

    private static final long RESUME_TIMEOUT_MILLIS = 30_000;
    private static final String LIMITER_ATTRIBUTE = "list-limiter";

    private final int maxCallCount;
    private final Predicate<Context> isLimited;
    private final Set<AbstractEndPoint> endPoints = new HashSet<>();

    /** When each counted list that waits for a log group has started to, in nanoseconds. */
    private final Map<AbstractEndPoint, Long> waitStartNanos = new HashMap<>();

    public ListLimiter(int maxCallCount, Predicate<Context> isLimited) {
        this.maxCallCount = maxCallCount;
        this.isLimited = isLimited;
    }

    /** The access control must be registered first. */
    public void register(JavalinConfig config) {
        config.routes.before("/v1/*", context -> {
            if (context.method().equals(HandlerType.GET)
                    && LIST_PATH.matcher(context.path()).matches()
                    && isLimited.test(context)) {
                startCall(getEndPoint(context.req()), TIMEOUT_MILLIS);
                context.attribute(LIMITER_ATTRIBUTE, this);
            }
        });
        // A page is sent after Javalin's last handler.
        Filter filter = (request, response, chain) -> {
            AbstractEndPoint endPoint = getEndPoint(request);
            try {
                chain.doFilter(request, response);
            } finally {
                endCall(endPoint);
            }
        };
        config.jetty.modifyServletContextHandler(
                handler -> handler.addFilter(filter, "/v1/*", EnumSet.of(DispatcherType.REQUEST)));
    }

    /**
     * Lets another call take the place of a list once that has waited a second for a log group. Its client may be gone,
     * which only a write would show.
     */
    public static void suspendCall(Context context) {
        if (context.attribute(LIMITER_ATTRIBUTE) instanceof ListLimiter limiter) {
            limiter.startWait(getEndPoint(context.req()));
        }
    }

    /** Counts a list again after {@link #suspendCall}, or throws 503 if the bound is reached for too long. */
    public static void resumeCall(Context context) throws InterruptedException {
        if (context.attribute(LIMITER_ATTRIBUTE) instanceof ListLimiter limiter) {
            limiter.startCall(getEndPoint(context.req()), RESUME_TIMEOUT_MILLIS);
        }
    }

    private void startCall(AbstractEndPoint endPoint, long timeoutMillis) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
        while (!tryStartCall(endPoint)) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw ApiException.createUnavailable("this node is sending its limit of " + maxCallCount + " lists");
            }
            findStalled().ifPresent(AbstractEndPoint::close);
            Thread.sleep(POLL_MILLIS);
        }
    }

    private synchronized boolean tryStartCall(AbstractEndPoint endPoint) {
        waitStartNanos.remove(endPoint);
        if (endPoints.size() >= maxCallCount && !endPoints.contains(endPoint)) {
            long nowNanos = System.nanoTime();
            waitStartNanos.entrySet().stream()
                    .filter(wait -> nowNanos - wait.getValue() >= TimeUnit.MILLISECONDS.toNanos(STALL_MILLIS))
                    .map(Map.Entry::getKey)
                    .findAny()
                    .ifPresent(this::endCall);
        }
        return endPoints.contains(endPoint) || (endPoints.size() < maxCallCount && endPoints.add(endPoint));
    }

    private synchronized void startWait(AbstractEndPoint endPoint) {
        if (endPoints.contains(endPoint)) {
            waitStartNanos.putIfAbsent(endPoint, System.nanoTime());
        }
    }

    private synchronized void endCall(AbstractEndPoint endPoint) {
        endPoints.remove(endPoint);
        waitStartNanos.remove(endPoint);
    }

    private synchronized Optional<AbstractEndPoint> findStalled() {
        return endPoints.stream()
                .filter(endPoint -> endPoint.getWriteFlusher().isPending() && endPoint.getIdleFor() >= STALL_MILLIS)
                .max(Comparator.comparingLong(AbstractEndPoint::getIdleFor));
    }

    private static AbstractEndPoint getEndPoint(ServletRequest request) {
        return (AbstractEndPoint) ServletContextRequest.getServletContextRequest(request)
                .getConnectionMetaData()
                .getConnection()
                .getEndPoint();
    }
}
