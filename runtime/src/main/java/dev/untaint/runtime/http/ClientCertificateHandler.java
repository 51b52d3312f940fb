package dev.untaint.runtime.http;

import dev.untaint.config.tls.ClusterTls;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AsciiString;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells {@link IngressGuard} who is on one TLS connection: it overwrites {@link #SUBJECT} in every request. Confined to
 * the event loop.
 */
final class ClientCertificateHandler extends ChannelInboundHandlerAdapter {
    /** The subject of the client's verified certificate, or empty if it has none. */
    static final AsciiString SUBJECT = AsciiString.cached("untaint-client-subject");

    private static final Logger LOG = LoggerFactory.getLogger(ClientCertificateHandler.class);

    private final SSLEngine engine;
    private @Nullable String subject;

    private ClientCertificateHandler(SSLEngine engine) {
        this.engine = engine;
    }

    /** Adds TLS to a pipeline that ends with the HTTP decoder. A client may omit its certificate. */
    static void addTls(ChannelPipeline pipeline, SSLContext context) {
        SSLEngine engine = ClusterTls.createEngine(context, false);
        engine.setWantClientAuth(true);
        pipeline.addFirst(new SslHandler(engine)).addLast(new ClientCertificateHandler(engine));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (message instanceof HttpRequest head) {
            if (subject == null) {
                subject = readSubject();
            }
            head.headers().set(SUBJECT, subject);
        }
        context.fireChannelRead(message);
    }

    /** Anyone can fail a handshake, so that is no reason for a warning. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof DecoderException && cause.getCause() instanceof SSLException failure) {
            LOG.debug("TLS failed with {}", context.channel().remoteAddress(), failure);
            context.fireExceptionCaught(failure);
        } else {
            context.fireExceptionCaught(cause);
        }
    }

    private String readSubject() {
        try {
            return engine.getSession().getPeerPrincipal().getName();
        } catch (SSLPeerUnverifiedException _) {
            return "";
        }
    }
}
