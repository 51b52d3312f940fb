package dev.untaint.server.admin.http;

import io.javalin.config.JavalinConfig;
import io.javalin.http.Header;
import io.javalin.http.staticfiles.Location;
import java.util.Map;

/** Serves the web console's static files at the root path. They hold no data, so they need no token. */
public final class ConsoleFiles {
    /** Trusted Types without a policy make every API that parses a string as markup throw. */
    private static final String CONTENT_SECURITY_POLICY = "default-src 'none'; script-src 'self'; style-src 'self';"
            + " img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
            + " require-trusted-types-for 'script'; trusted-types 'none'";

    private ConsoleFiles() {}

    public static void register(JavalinConfig config) {
        config.staticFiles.add(files -> {
            files.directory = "/dev/untaint/console";
            files.location = Location.CLASSPATH;
            // Without a cache, a browser never mixes the modules of two versions.
            files.headers = Map.of(
                    Header.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY,
                    Header.X_CONTENT_TYPE_OPTIONS, "nosniff",
                    Header.REFERRER_POLICY, "no-referrer",
                    Header.CACHE_CONTROL, "no-store");
        });
    }
}
