package dev.untaint.server.admin.http;

import io.javalin.config.JavalinConfig;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.Filter;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import java.util.EnumSet;

/** Runs HEAD as GET, whose body Jetty then omits. Javalin would respond with 200 without running the handler. */
public final class HeadRequests {
    private HeadRequests() {}

    public static void register(JavalinConfig config) {
        Filter filter =
                (request, response, chain) -> chain.doFilter(replaceHead((HttpServletRequest) request), response);
        config.jetty.modifyServletContextHandler(
                handler -> handler.addFilter(filter, "/*", EnumSet.of(DispatcherType.REQUEST)));
    }

    private static HttpServletRequest replaceHead(HttpServletRequest request) {
        if (!request.getMethod().equals("HEAD")) {
            return request;
        }
        return new HttpServletRequestWrapper(request) {
            @Override
            public String getMethod() {
                return "GET";
            }
        };
    }
}
