package dev.untaint.config.http;

import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpResponse.BodySubscribers;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;

/** Makes HTTP calls that may take minutes on a live node, and fail within seconds on one that is paused or cut off. */
public final class ProbedCalls {
    private static final Duration LATE_PROBE = Duration.ofMillis(400);

    private ProbedCalls() {}

    /**
     * Sends {@code request}. The call, or a read of its body, throws {@link IOException} once the node has not answered
     * a health check within {@code probeTimeout}. The connection is then closed.
     */
    public static HttpResponse<InputStream> sendRequest(HttpClient http, HttpRequest request, Duration probeTimeout)
            throws IOException, InterruptedException {
        Probe probe = createProbe(http, request, probeTimeout);
        return sendRequest(http, request, probe, probe);
    }

    /**
     * Like {@link #sendRequest}, but the wait for the headers also ends if a health check is late and another node has
     * the role that the call needs.
     *
     * @param isReplaced asks the other nodes; it is called repeatedly while the health check is late
     */
    public static HttpResponse<InputStream> sendRequestUnlessReplaced(
            HttpClient http, HttpRequest request, Duration probeTimeout, BooleanSupplier isReplaced)
            throws IOException, InterruptedException {
        Probe probe = createProbe(http, request, probeTimeout);
        return sendRequest(http, request, () -> runUnlessReplaced(probe, isReplaced), probe);
    }

    private static void runUnlessReplaced(Probe probe, BooleanSupplier isReplaced)
            throws IOException, InterruptedException {
        FutureTask<Boolean> check = new FutureTask<>(() -> {
            probe.run();
            return true;
        });
        Thread thread = Thread.startVirtualThread(check);
        try {
            while (!thread.join(LATE_PROBE)) {
                if (isReplaced.getAsBoolean()) {
                    throw new HttpTimeoutException("another node has taken the role");
                }
            }
            if (check.state() == Future.State.FAILED) {
                throw new IOException(check.exceptionNow());
            }
        } finally {
            check.cancel(true);
        }
    }

    /**
     * Like {@link #sendRequest}, but only a probe's timeout ends the call. A process that stops closes its listener
     * first, and then answers the calls that it has.
     */
    public static HttpResponse<InputStream> sendUnrepeatableRequest(
            HttpClient http, HttpRequest request, Duration probeTimeout) throws IOException, InterruptedException {
        Probe probe = createProbe(http, request, probeTimeout);
        Probe timeoutProbe = () -> {
            try {
                probe.run();
            } catch (IOException failure) {
                if (failure instanceof HttpTimeoutException) {
                    throw failure;
                }
            }
        };
        return sendRequest(http, request, timeoutProbe, timeoutProbe);
    }

    private static Probe createProbe(HttpClient http, HttpRequest request, Duration timeout) {
        return () -> http.send(
                HttpRequest.newBuilder(request.uri().resolve("/health/live"))
                        .timeout(timeout)
                        .build(),
                BodyHandlers.discarding());
    }

    private static HttpResponse<InputStream> sendRequest(
            HttpClient http, HttpRequest request, Probe headerProbe, Probe bodyProbe)
            throws IOException, InterruptedException {
        String address = request.uri().getAuthority();
        FutureTask<HttpResponse<InputStream>> call = new FutureTask<>(() -> http.send(
                request,
                _ -> BodySubscribers.<InputStream, InputStream>mapping(
                        BodySubscribers.ofInputStream(), body -> new ProbedBody(body, address, bodyProbe))));
        Thread.startVirtualThread(call);
        Thread prober = headerProbe.startThread(_ -> call.cancel(true));
        try {
            return call.get();
        } catch (CancellationException _) {
            throw new HttpTimeoutException(address + " does not answer its health check");
        } catch (ExecutionException error) {
            throw switch (error.getCause()) {
                case IOException cause -> cause;
                case RuntimeException cause -> throw cause;
                case null, default -> new IOException(error);
            };
        } finally {
            prober.interrupt();
            call.cancel(true);
        }
    }
}
