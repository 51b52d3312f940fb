package dev.untaint.benchmarks.generation;

import dev.untaint.benchmarks.profile.Profile;
import dev.untaint.benchmarks.workload.Phase;
import dev.untaint.benchmarks.workload.RequestKind;
import dev.untaint.benchmarks.workload.UserRequest;
import dev.untaint.benchmarks.workload.Workload;
import dev.untaint.examples.tamberlo.Config;
import dev.untaint.examples.tamberlo.Requests;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Adapts the commands after the incident so that the closure stays nearly the same. An operator first overwrites the
 * forged rates and the forged setting. Sales then keep writing the dirty balances, statistics and counters, but the
 * commands that could observe those are left out. Immutable.
 */
final class LaterHistory {
    private static final String OPERATOR = "operator-2";
    private static final long RESTORED_RATE = 8_500;
    private static final long RESTORED_SETTING = 14;

    private final List<UserRequest> corrections = new ArrayList<>();
    private final Set<String> dirtyBuyers = new HashSet<>();
    private final Set<String> dirtySellers = new HashSet<>();

    LaterHistory(Profile profile, Workload workload) {
        findCommands(workload, request -> request.user().equals(Workload.ATTACKER))
                .forEach(this::addForgery);
        for (UserRequest checkout : findCommands(workload, this::isDirtyCheckout)) {
            int listing = KeySpace.parseNumber(((Requests.Checkout) checkout.body()).listing());
            dirtySellers.add("s" + listing / profile.population().listingsPerSeller());
        }
    }

    /** Returns what takes the place of {@code request}, which is command {@code index} after the incident. */
    @Nullable UserRequest adapt(long index, UserRequest request) {
        if (index < corrections.size()) {
            return corrections.get((int) index);
        }
        boolean readsSales = request.kind() == RequestKind.REPRICE || request.kind() == RequestKind.REQUEST_PAYOUT;
        return isDirtyCheckout(request) || (readsSales && dirtySellers.contains(request.user())) ? null : request;
    }

    private boolean isDirtyCheckout(UserRequest request) {
        return request.kind() == RequestKind.CHECKOUT && dirtyBuyers.contains(request.user());
    }

    private void addForgery(UserRequest forgery) {
        if (forgery.body() instanceof Requests.ConfigChange(Requests.Envelope envelope, Config.Setting setting)) {
            var body = new Requests.ConfigChange(envelope, new Config.Setting(setting.name(), RESTORED_SETTING));
            corrections.add(new UserRequest(RequestKind.SET_SETTING, OPERATOR, body));
            return;
        }
        var change = (Requests.NumberChange) forgery.body();
        if (forgery.kind() == RequestKind.GRANT_POINTS) {
            dirtyBuyers.add(change.id());
        } else {
            dirtySellers.add(change.id());
            var body = new Requests.NumberChange(change.envelope(), change.id(), RESTORED_RATE);
            corrections.add(new UserRequest(RequestKind.SET_PAYOUT_RATE, OPERATOR, body));
        }
    }

    private static List<UserRequest> findCommands(Workload workload, Predicate<UserRequest> filter) {
        long count = workload.countRequests(Phase.HISTORY);
        int partCount = Runtime.getRuntime().availableProcessors();
        return IntStream.range(0, partCount)
                .parallel()
                .boxed()
                .flatMap(part -> LongStream.range(count * part / partCount, count * (part + 1) / partCount)
                        .mapToObj(workload.createSource(Phase.HISTORY))
                        .filter(filter))
                .toList();
    }
}
