package dev.untaint.server.admin.format;

import static java.util.stream.Collectors.joining;

import dev.untaint.control.coordinator.ContainmentStatus;
import dev.untaint.model.id.Ids;
import dev.untaint.model.repair.Containment;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The containments as the admin API shows them. */
public record ContainmentStatusJson(
        boolean inForce,
        List<String> waitingFor,
        long heldEffects,
        long heldChildren,
        List<String> uncounted,
        boolean allEffectsHeld,
        List<String> warnings,
        List<Entry> containments) {

    public record Entry(
            String principal,
            @Nullable String from,
            String createdAt,
            @Nullable Long taintedRequests,
            @Nullable String problem) {}

    public static ContainmentStatusJson of(ContainmentStatus status) {
        return new ContainmentStatusJson(
                status.waitingFor().isEmpty(),
                status.waitingFor(),
                status.heldEffects(),
                status.heldChildren(),
                status.uncounted(),
                status.holdingAll(),
                listWarnings(status),
                status.entries().stream()
                        .map(ContainmentStatusJson::convertEntry)
                        .toList());
    }

    private static List<String> listWarnings(ContainmentStatus status) {
        List<String> warnings = new ArrayList<>();
        for (ContainmentStatus.Entry entry : status.entries()) {
            if (!entry.problem().isEmpty()) {
                warnings.add("all effects of the cluster are held, also clean ones, until the closure of "
                        + entry.containment().principal() + " can be traced again: " + entry.problem());
            }
        }
        if (!status.blockingRequestIds().isEmpty()) {
            warnings.add("untainted effects or child requests wait for unfinished commands, which can still taint"
                    + " them; the oldest unfinished requests are "
                    + status.blockingRequestIds().stream()
                            .map(Ids::formatRequestId)
                            .collect(joining(", "))
                    + "; `untaint abort` ends one with an idempotency key that its client has abandoned;"
                    + " if these ids keep changing, the wait ends with a pause of such commands, or with the lift");
        }
        if (!status.uncounted().isEmpty()) {
            warnings.add("the held counts are incomplete: there is none for " + String.join(", ", status.uncounted()));
        }
        Long pinnedMillis = status.pinnedMillis();
        if (pinnedMillis != null) {
            warnings.add("the history since " + Json.formatTime(pinnedMillis)
                    + " does not expire, because a containment has a tainted request of that time");
        }
        Long lossMillis = status.lossMillis();
        if (lossMillis != null) {
            warnings.add("the effects of all requests from before the accepted loss at " + Json.formatTime(lossMillis)
                    + " are held, because a lost record may have tainted them; a repair cancels only those that it"
                    + " finds tainted, and the lift executes the others");
        }
        return warnings;
    }

    private static Entry convertEntry(ContainmentStatus.Entry entry) {
        Containment containment = entry.containment();
        return new Entry(
                containment.principal(),
                containment.fromMillis() == 0 ? null : Json.formatTime(containment.fromMillis()),
                Json.formatTime(containment.createdMillis()),
                entry.taintedRequests(),
                entry.problem().isEmpty() ? null : entry.problem());
    }
}
