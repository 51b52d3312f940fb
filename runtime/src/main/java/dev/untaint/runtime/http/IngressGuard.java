package dev.untaint.runtime.http;

import dev.untaint.api.Authenticator;
import dev.untaint.api.ErrorCode;
import dev.untaint.api.Service;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.tls.ClusterTls;
import dev.untaint.transport.NodeEventLoop;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whose request reaches the ingress, and with which principal. Confined to the event loop.
 *
 * <p>With TLS, only a trusted gateway may send {@code Untaint-Principal}. Without TLS every
 * client counts as one. A call without that header goes to the service's {@link Authenticator}. If there is none, a
 * gateway's call is anonymous, and any other is refused. Health checks and metrics are open.
 */
public final class IngressGuard implements RequestHandler {
    /** Beyond this many running authenticator calls, requests get 429. */
    static final int MAX_AUTHENTICATIONS = 1_024;

    private static final Logger LOG = LoggerFactory.getLogger(IngressGuard.class);
    private static final long AUTHENTICATION_TIMEOUT_MILLIS = 5_000;

    private final RequestHandler ingress;
    private final @Nullable Authenticator authenticator;
    private final Supplier<ClusterFile> clusterFile;
    private final NodeEventLoop loop;
    private final boolean tlsEnabled;
    private List<String> gatewayNames = List.of();
    private Set<String> gatewaySubjects = Set.of();
    private int authenticationCount;
    private long failureCount;

    private IngressGuard(
            RequestHandler ingress, Service service, Supplier<ClusterFile> clusterFile, NodeEventLoop loop) {
        this.ingress = ingress;
        this.authenticator = service.authenticator();
        this.clusterFile = clusterFile;
        this.loop = loop;
        this.tlsEnabled = clusterFile.get().settings().tlsEnabled();
    }

    /** Returns {@code ingress} itself if there is nothing to check. The list of gateways follows the cluster file. */
    public static RequestHandler protect(
            RequestHandler ingress, Service service, Supplier<ClusterFile> clusterFile, NodeEventLoop loop) {
        IngressGuard guard = new IngressGuard(ingress, service, clusterFile, loop);
        return guard.tlsEnabled || guard.authenticator != null ? guard : ingress;
    }

    @Override
    public void handle(HttpRequest head, byte[] body, Responder respond) {
        boolean isGateway = !tlsEnabled || isGateway(head.headers().get(ClientCertificateHandler.SUBJECT));
        boolean hasPrincipal = head.headers().contains(CallRequest.PRINCIPAL);
        boolean isCall = head.method().equals(HttpMethod.POST);
        if (isCall && !hasPrincipal && authenticator != null) {
            authenticate(authenticator, head, body, respond);
        } else if (isGateway || !isCall) {
            ingress.handle(head, body, respond);
        } else {
            String subject = hasPrincipal ? "the Untaint-Principal header" : "this request";
            respond.accept(
                    Responses.createUnauthorized(subject + " needs the client certificate of one of trusted_gateways"));
        }
    }

    private boolean isGateway(String subject) {
        List<String> names = clusterFile.get().settings().trustedGateways();
        if (!names.equals(gatewayNames)) {
            gatewayNames = names;
            gatewaySubjects = names.stream()
                    .map(name -> ClusterTls.getSubject(name).getName())
                    .collect(Collectors.toSet());
        }
        return gatewaySubjects.contains(subject);
    }

    private void authenticate(Authenticator serviceAuthenticator, HttpRequest head, byte[] body, Responder respond) {
        if (authenticationCount >= MAX_AUTHENTICATIONS) {
            respond.accept(Responses.createRefusal(
                    head,
                    ErrorCode.OVERLOADED,
                    "the shard has reached its limit of " + MAX_AUTHENTICATIONS + " running authentications"));
            return;
        }
        authenticationCount++;
        CompletableFuture<@Nullable String> result = new CompletableFuture<>();
        Thread thread = ThrottledThreads.startThread(() -> {
            try {
                // It may have timed out while it waited for a carrier thread.
                if (!result.isDone()) {
                    result.complete(serviceAuthenticator.authenticate(head.headers()::get));
                }
            } catch (Throwable e) {
                result.completeExceptionally(e);
            }
            loop.execute(() -> authenticationCount--);
        });
        var _ = result.orTimeout(AUTHENTICATION_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .whenCompleteAsync(
                        (principal, failure) -> {
                            if (failure == null) {
                                continueCall(principal, head, body, respond);
                            } else {
                                thread.interrupt();
                                failCall(failure, head, respond);
                            }
                        },
                        loop);
    }

    private void continueCall(@Nullable String principal, HttpRequest head, byte[] body, Responder respond) {
        if (principal == null) {
            respond.accept(Responses.createUnauthorized("the service's authenticator refused the request"));
            return;
        }
        try {
            // A header holds one byte per character.
            ByteBuffer utf8 = StandardCharsets.UTF_8.newEncoder().encode(CharBuffer.wrap(principal));
            head.headers()
                    .set(
                            CallRequest.PRINCIPAL,
                            StandardCharsets.ISO_8859_1.decode(utf8).toString());
        } catch (IllegalArgumentException | CharacterCodingException invalidCharacter) {
            failCall(invalidCharacter, head, respond);
            return;
        }
        ingress.handle(head, body, respond);
    }

    /** The client is not told the cause. It is logged at powers of two, so that clients cannot fill the disk. */
    private void failCall(Throwable cause, HttpRequest head, Responder respond) {
        if (Long.bitCount(++failureCount) == 1) {
            LOG.warn("The authenticator failed, {} times so far", failureCount, cause);
        }
        respond.accept(Responses.createRefusal(head, ErrorCode.UNAVAILABLE, "the service's authenticator failed"));
    }
}
