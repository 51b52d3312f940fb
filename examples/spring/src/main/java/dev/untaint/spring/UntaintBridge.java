package dev.untaint.spring;

import dev.untaint.api.Application;
import dev.untaint.api.ErrorCode;
import dev.untaint.api.HandlerRef;
import dev.untaint.api.Service;
import dev.untaint.api.UntaintException;
import dev.untaint.runtime.Caller;
import dev.untaint.runtime.EmbeddedShard;
import jakarta.servlet.http.HttpServletRequest;
import java.nio.file.Path;
import java.security.Principal;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.http.HttpStatus;
import org.springframework.http.HttpStatusCode;
import org.springframework.http.ResponseEntity;
import org.springframework.web.client.RestClient;
import org.springframework.web.server.ResponseStatusException;

/** All the glue that a Spring application needs: it starts the shard, and turns a servlet request into a call. */
class UntaintBridge implements AutoCloseable {
    private record SingleService(String name, Service service) implements Application {
        @Override
        public List<Service> services(Map<String, String> settings) {
            return List.of(service);
        }
    }

    private final EmbeddedShard shard;

    UntaintBridge(
            @Value("${untaint.cluster-file}") String clusterFile,
            @Value("${untaint.node}") String nodeName,
            @Value("${server.tomcat.threads.max:200}") int serverThreadCount,
            Service service) {
        shard = EmbeddedShard.start(
                Path.of(clusterFile), nodeName, new SingleService("shop", service), serverThreadCount / 2);
    }

    /**
     * Returns a client for {@code callOverHttp}. A transient status is an outage, which a child request waits out. If
     * the server has already run a command, Untaint reports an unknown outcome instead, and repeats nothing.
     */
    static RestClient createClient(String baseUrl) {
        return RestClient.builder()
                .baseUrl(baseUrl)
                .defaultStatusHandler(
                        status -> status.is5xxServerError()
                                || status.isSameCodeAs(HttpStatus.REQUEST_TIMEOUT)
                                || status.isSameCodeAs(HttpStatus.TOO_MANY_REQUESTS),
                        (_, response) -> {
                            throw new UntaintException(
                                    ErrorCode.UNAVAILABLE, "a service answered " + response.getStatusCode());
                        })
                .build();
    }

    /** The principal is whoever the application's own security has authenticated. */
    <I, O> ResponseEntity<O> call(HttpServletRequest request, HandlerRef<I, O> handler, String key, @Nullable I input) {
        Principal user = request.getUserPrincipal();
        Caller caller = new Caller(
                user == null ? "" : user.getName(),
                request.getHeader("traceparent"),
                request.getHeader(EmbeddedShard.CONTEXT_HEADER),
                request.getHeader("Idempotency-Key"),
                request.getHeader(EmbeddedShard.CAUSE_HEADER));
        try {
            EmbeddedShard.Result<O> result = shard.call(caller, handler, key, input);
            return ResponseEntity.ok()
                    .headers(headers -> headers.setAll(result.headers()))
                    .body(result.output());
        } catch (UntaintException e) {
            throw new ResponseStatusException(HttpStatusCode.valueOf(e.code().httpStatus()), e.getMessage(), e);
        }
    }

    EmbeddedShard getShard() {
        return shard;
    }

    @Override
    public void close() {
        shard.close();
    }
}
