package dev.untaint.oracle;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Counts violations and keeps a bounded number of descriptions per check. Thread-safe. */
final class Violations {
    private static final int MAX_EXAMPLES_PER_CHECK = 5;

    private final Map<Check, Long> counts = new EnumMap<>(Check.class);
    private final List<String> examples = new ArrayList<>();

    synchronized void add(Check check, String description) {
        if (counts.merge(check, 1L, Long::sum) <= MAX_EXAMPLES_PER_CHECK) {
            examples.add(check + ": " + description);
        }
    }

    synchronized Verdict createVerdict(long stepCount, List<Verdict.RepairStatistics> repairs) {
        return new Verdict(new EnumMap<>(counts), List.copyOf(examples), stepCount, repairs);
    }
}
