package dev.untaint.server.admin.format;

import io.javalin.http.Context;
import io.javalin.security.RouteRole;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.eclipse.jetty.util.MultiMap;
import org.eclipse.jetty.util.UrlEncoded;

/**
 * The query parameters that a route accepts, as the last argument of its registration. A route without it accepts none.
 * Javalin ignores a parameter that is malformed, repeated or unknown, and an ignored filter or bound widens a result.
 */
public record QueryCheck(List<String> names) implements RouteRole {
    public static QueryCheck accept(String... names) {
        return new QueryCheck(List.of(names));
    }

    /** Accepts {@code filters}, and the parameters that choose the form of a list. */
    public static QueryCheck acceptList(List<String> filters) {
        return new QueryCheck(filters).add("limit", "cursor", "format");
    }

    public QueryCheck add(String... otherNames) {
        return new QueryCheck(
                Stream.concat(names.stream(), Stream.of(otherNames)).toList());
    }

    /** Returns the parameters that a route with {@code roles} accepts. */
    public static List<String> listNames(Set<? extends RouteRole> roles) {
        return roles.stream()
                .flatMap(role -> role instanceof QueryCheck check ? check.names.stream() : Stream.<String>empty())
                .toList();
    }

    /** Throws 400 unless each parameter of the call is well-formed, given once, and accepted by its route. */
    public static void checkCall(Context context) {
        String query = Objects.requireNonNullElse(context.queryString(), "");
        MultiMap<String> parameters = new MultiMap<>();
        try {
            UrlEncoded.decodeUtf8To(query, 0, query.length(), parameters::add, false, false, false);
        } catch (IllegalArgumentException _) {
            throw ApiException.createInvalid(
                    "the query " + query + " is not percent-encoded UTF-8; write a percent sign as %25");
        }
        List<String> accepted = listNames(context.routeRoles());
        parameters.forEach((name, values) -> {
            if (!accepted.contains(name)) {
                throw ApiException.createInvalid("unknown parameter " + name
                        + (accepted.isEmpty() ? "; this call has none" : "; expected one of " + accepted));
            } else if (values.size() > 1) {
                throw ApiException.createInvalid("the parameter " + name + " is given " + values.size() + " times");
            }
        });
    }
}
