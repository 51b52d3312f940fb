package dev.untaint.server.admin.search;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.Index;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Terms;
import dev.untaint.model.topology.Topology;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.format.Parameters;
import dev.untaint.server.admin.routing.AccessControl;
import dev.untaint.server.admin.routing.AdminServices;
import dev.untaint.server.admin.routing.GroupCalls;
import dev.untaint.server.admin.routing.LeaderClient;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.Optional;
import java.util.regex.Pattern;

/** Detects a principal's name that is probably mistyped: one without any command in the history. Thread-safe. */
public final class KnownPrincipals {
    private static final String PATH = AccessControl.INTERNAL_PATH + "has-commands";
    private static final Pattern SURROUNDING_SPACE = Pattern.compile("^[\\s\\p{Z}\\p{Cf}]|[\\s\\p{Z}\\p{Cf}]$");
    private static final int REPLACEMENT_CHARACTER = 0xFFFD;

    /** One group's answer. The first constant that any group gives is the cluster's. */
    private enum Response {
        FOUND,
        UNAVAILABLE,
        NOT_FOUND
    }

    private final AdminServices services;

    public KnownPrincipals(AdminServices services) {
        this.services = services;
    }

    public void register(RoutesConfig routes) {
        routes.get(PATH, services.routing().onGroup(this::searchGroup));
    }

    /** Returns why {@code principal} may not be the name that was meant. */
    public Optional<String> findError(String principal) throws InterruptedException {
        Response response = queryGroups(principal);
        String subject = "the principal \"" + principal + "\" has no command in ";
        return switch (response) {
            case FOUND -> Optional.empty();
            case UNAVAILABLE -> Optional.of(subject + "the log groups that answer" + describeDefect(principal));
            case NOT_FOUND -> Optional.of(subject + "the retained history" + describeDefect(principal));
        };
    }

    private static String describeDefect(String principal) {
        if (principal.indexOf(REPLACEMENT_CHARACTER) >= 0) {
            return ", and its name has U+FFFD, which a locale without UTF-8 substitutes for non-ASCII characters";
        }
        return SURROUNDING_SPACE.matcher(principal).find() ? ", and its name starts or ends with white space" : "";
    }

    private Response queryGroups(String principal) throws InterruptedException {
        try {
            return services.routing()
                    .callInCommonLayout(topology -> Collections.min(
                            GroupCalls.callAll(topology, group -> queryGroup(topology, group, principal))));
        } catch (ApiException _) {
            return Response.UNAVAILABLE; // A handover that does not end must not prevent a containment.
        }
    }

    private Response queryGroup(Topology topology, int group, String principal) {
        String target = PATH + "?principal=" + URLEncoder.encode(principal, StandardCharsets.UTF_8);
        try {
            return services.groups().get(topology, group, target, Boolean.class, LeaderClient.SHORT_TIMEOUT)
                    ? Response.FOUND
                    : Response.NOT_FOUND;
        } catch (IOException | ApiException _) {
            return Response.UNAVAILABLE; // An outage of one group must not prevent a containment.
        }
    }

    private void searchGroup(Context context) {
        String principal = Parameters.require(context, "principal");
        History history = services.openHistory().getHistory();
        boolean[] found = {false};
        history.find(Index.PRINCIPAL, Terms.ofPrincipal(principal), 0, history.getEndOffset(), stored -> {
            found[0] = stored.record() instanceof StreamRecord.Step step
                    && step.request().principal().equals(principal);
            return !found[0];
        });
        Json.respond(context, found[0]);
    }
}
