package dev.untaint.client;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.tls.ClusterTls;
import java.net.http.HttpClient;

/** Builders of HTTP/1.1 clients that have a cluster's certificates, if it uses TLS. */
public final class HttpClients {
    private HttpClients() {}

    /** See {@link ClusterTls#createAdminClientContext}. */
    public static HttpClient.Builder createAdminBuilder(ClusterFile cluster) {
        HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        ClusterTls.find(cluster).map(ClusterTls::createAdminClientContext).ifPresent(builder::sslContext);
        return builder;
    }

    /** See {@link ClusterTls#createIngressClientContext}. */
    public static HttpClient.Builder createIngressBuilder(ClusterFile cluster) {
        HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        ClusterTls.find(cluster).map(ClusterTls::createIngressClientContext).ifPresent(builder::sslContext);
        return builder;
    }
}
