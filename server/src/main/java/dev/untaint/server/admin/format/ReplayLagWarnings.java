package dev.untaint.server.admin.format;

import dev.untaint.model.repair.CommandThrottle;
import dev.untaint.model.repair.ReplayLag;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/** Describes, for a repair's status, that its replay is behind the live traffic, and what it throttles. */
final class ReplayLagWarnings {
    private static final int MAX_NAMED_THROTTLES = 8;

    /** A throttle with fewer changed requests covers a whole handler, since no key tells them from the others. */
    private static final int MIN_TAINTED_PERCENT = 90;

    private ReplayLagWarnings() {}

    static List<String> listWarnings(ReplayLag lag) {
        List<String> warnings = new ArrayList<>();
        if (lag.isDiverging()) {
            warnings.add("the replay is " + Math.ceilDiv(lag.lagMillis(), 1_000)
                    + " s behind the live traffic, and is not catching up");
        }
        List<String> names = lag.throttles().stream()
                .sorted(Comparator.comparingInt(CommandThrottle::changedPercent))
                .map(ReplayLagWarnings::describeThrottle)
                .distinct()
                .toList();
        if (!names.isEmpty()) {
            int omittedCount = names.size() - MAX_NAMED_THROTTLES;
            warnings.add("these requests are throttled until the commit, so that the replay catches up: "
                    + names.stream().limit(MAX_NAMED_THROTTLES).collect(Collectors.joining("; "))
                    + (omittedCount > 0 ? "; and " + omittedCount + " more" : ""));
        }
        return warnings;
    }

    private static String describeThrottle(CommandThrottle throttle) {
        String keys = throttle.isExactKey()
                ? " on the key \"" + throttle.key() + "\""
                : throttle.key().isEmpty() ? "" : " on keys that start with \"" + throttle.key() + "\"";
        return throttle.service() + "/" + throttle.handler() + keys
                + (throttle.changedPercent() < MIN_TAINTED_PERCENT ? ", including its untainted ones" : "");
    }
}
