package dev.untaint.server.admin.repair;

import dev.untaint.control.group.LogGroup;
import dev.untaint.model.id.Timestamps;
import dev.untaint.protocol.environment.ClusterClock;
import dev.untaint.server.admin.format.ApiException;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.routing.AccessControl;
import dev.untaint.server.admin.routing.AdminServices;
import dev.untaint.server.admin.routing.LeaderClient;
import io.javalin.config.RoutesConfig;
import java.io.IOException;
import java.util.Collections;

/** Determines the time of a repair's creation, at which its selector ends at the latest. Thread-safe. */
record SelectorEnd(AdminServices services) {
    private static final String PATH = AccessControl.INTERNAL_PATH + "latest-request-time";

    void register(RoutesConfig routes) {
        routes.get(
                PATH,
                services.routing()
                        .onGroup(context ->
                                Json.respond(context, services.local().readGroup(LogGroup::getLatestRequestMillis))));
    }

    /** Returns a time that covers every command which was acknowledged before the call, once that time has come. */
    long awaitEndMillis() throws InterruptedException {
        long agreedMillis = services.local().getAgreedTimeMillis();
        long latestRequestMillis = Collections.max(services.groups().callAllInAnyLayout(this::getLatestRequestMillis));
        long endMillis = ClusterClock.getSelectorEndMillis(agreedMillis, latestRequestMillis);
        Thread.sleep(Math.clamp(endMillis - services.local().getAgreedTimeMillis(), 0, Timestamps.MAX_SKEW_MILLIS));
        return endMillis;
    }

    private long getLatestRequestMillis(int group) {
        try {
            return services.groups().getInAnyLayout(group, PATH, Long.class, LeaderClient.SHORT_TIMEOUT);
        } catch (IOException | ApiException _) {
            return Long.MAX_VALUE; // A repair can be created while a group is down.
        }
    }
}
