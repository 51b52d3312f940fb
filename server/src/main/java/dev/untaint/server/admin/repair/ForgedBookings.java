package dev.untaint.server.admin.repair;

import dev.untaint.analysis.history.History;
import dev.untaint.analysis.history.Index;
import dev.untaint.analysis.selection.GroupHistory;
import dev.untaint.control.coordinator.Coordinator;
import dev.untaint.control.coordinator.Repair;
import dev.untaint.control.group.LogGroup;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Terms;
import dev.untaint.model.repair.Containment;
import dev.untaint.model.repair.ContainmentScope;
import dev.untaint.model.topology.Topology;
import dev.untaint.server.admin.format.Json;
import dev.untaint.server.admin.routing.AccessControl;
import dev.untaint.server.admin.routing.AdminServices;
import dev.untaint.server.admin.routing.LeaderClient;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Finds the reconcilers that have booked a payload which a repair has corrected during a containment. Their steps stay,
 * and a later reconciler books the difference back. So no repair can cancel what follows from them without making the
 * books wrong, and only the containment holds it. Thread-safe.
 */
final class ForgedBookings {
    private static final String PATH = AccessControl.INTERNAL_PATH + "forged-bookings";
    private static final int MAX_LISTED_BOOKINGS = 10;

    private final AdminServices services;

    ForgedBookings(AdminServices services) {
        this.services = services;
    }

    void register(RoutesConfig routes) {
        routes.get(PATH, services.routing().onGroup(this::searchGroup));
    }

    /** Returns why the lift of {@code containment} needs a person. It throws if a group that may know is down. */
    Optional<String> findError(Containment containment, long retentionMillis) throws InterruptedException {
        long holdMillis = containment.getEarliestHoldMillis();
        if (services.local().readCoordinator(Coordinator::listStatuses).stream()
                .noneMatch(status -> mayCorrectBooking(status.repair().state(), holdMillis))) {
            return Optional.empty();
        }
        String target = PATH + "?hold_millis=" + holdMillis + "&start_millis="
                + containment.getSearchStartMillis(retentionMillis);
        List<String> bookings = services.groups().getFromAll(target, String[].class, LeaderClient.LONG_TIMEOUT).stream()
                .flatMap(Arrays::stream)
                .toList();
        if (bookings.isEmpty()) {
            return Optional.empty();
        }
        return Optional.of("reconcilers have booked payloads that a later repair has corrected: "
                + String.join(", ", bookings.subList(0, Math.min(bookings.size(), MAX_LISTED_BOOKINGS)))
                + (bookings.size() > MAX_LISTED_BOOKINGS ? ", and more" : "")
                + ". No repair cancels the effects of their child requests and of their readers,"
                + " so remove those requests first");
    }

    /** No reconciler precedes the first repair. */
    private static boolean mayCorrectBooking(Repair.State state, long holdMillis) {
        return switch (state) {
            case Repair.Committed commit -> commit.epoch() > 1;
            case Repair.Done done -> done.commit().epoch() > 1 && done.doneMillis() >= holdMillis;
            default -> false;
        };
    }

    private void searchGroup(Context context) {
        long holdMillis = context.queryParamAsClass("hold_millis", Long.class).get();
        long startMillis = context.queryParamAsClass("start_millis", Long.class).get();
        GroupHistory repairs = services.openHistory();
        History history = repairs.getHistory();
        Topology topology = services.local().readGroup(LogGroup::getTopology);
        List<String> bookings = new ArrayList<>();
        long term = Terms.ofPrincipal(RequestInfo.RECONCILER_PRINCIPAL);
        history.find(Index.PRINCIPAL, term, history.findFirstOffset(startMillis), history.getEndOffset(), stored -> {
            if (stored.record() instanceof StreamRecord.Step step
                    && step.request().isReconciler()
                    && step.details().cause() != null
                    && ContainmentScope.isCorrectedSince(step.details().cause(), repairs.getClosures(), holdMillis)) {
                bookings.add(Ids.formatRequestId(step.request().id()) + " on "
                        + topology.getShard(stored.shardId()).service() + "/" + step.key());
            }
            return bookings.size() <= MAX_LISTED_BOOKINGS;
        });
        Json.respond(context, bookings);
    }
}
