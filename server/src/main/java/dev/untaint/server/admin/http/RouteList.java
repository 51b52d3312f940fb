package dev.untaint.server.admin.http;

import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.QueryCheck;
import io.javalin.config.JavalinConfig;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Lists the server's routes with their query parameters, against which {@code docs/openapi.yaml} is tested. */
public final class RouteList {
    private RouteList() {}

    /** Serves the routes that are registered after this call, at {@code path}. */
    public static void register(JavalinConfig config, String path) {
        Map<String, List<String>> parametersByRoute = new TreeMap<>();
        config.events.handlerAdded(route -> parametersByRoute.put(
                route.getHttpMethod().name() + " " + route.getPath(), QueryCheck.listNames(route.getRoles())));
        config.routes.get(path, context -> Json.respond(context, parametersByRoute));
    }
}
