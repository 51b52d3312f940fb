package dev.untaint.oracle;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Counts violations and keeps a bounded number of descriptions per check. Thread-safe. */
public final class Violations {
    private static final int MAX_EXAMPLES_PER_CHECK = 5;
    private static final int MAX_WRITTEN_CHARS = 2_000;

    private final Map<Check, Long> counts = new EnumMap<>(Check.class);
    private final List<String> examples = new ArrayList<>();

    public synchronized void add(Check check, String description) {
        if (counts.merge(check, 1L, Long::sum) <= MAX_EXAMPLES_PER_CHECK) {
            examples.add(check + ": " + description);
        }
    }

    /** Reports each row that is not equally often in {@code expected} and in {@code reported}. */
    public <T> void compareRows(Check check, Collection<T> expected, Collection<T> reported) {
        Map<T, Integer> surplus = new LinkedHashMap<>();
        reported.forEach(row -> surplus.merge(row, 1, Integer::sum));
        expected.forEach(row -> surplus.merge(row, -1, Integer::sum));
        surplus.forEach((row, count) -> {
            if (count != 0) {
                add(check, (count > 0 ? "unexpected " : "missing ") + row);
            }
        });
    }

    public synchronized long getCount() {
        return counts.values().stream().mapToLong(count -> count).sum();
    }

    public synchronized Verdict createVerdict(long stepCount, List<Verdict.RepairStatistics> repairs) {
        return new Verdict(new EnumMap<>(counts), List.copyOf(examples), stepCount, repairs);
    }

    public synchronized void writeTo(DataOutput output) throws IOException {
        for (Check check : Check.values()) {
            output.writeLong(counts.getOrDefault(check, 0L));
        }
        output.writeInt(examples.size());
        for (String example : examples) {
            output.writeUTF(example.substring(0, Math.min(example.length(), MAX_WRITTEN_CHARS)));
        }
    }

    /** Adds what {@link #writeTo} wrote, without the examples of checks that already have enough. */
    public synchronized void mergeFrom(DataInput input) throws IOException {
        Map<Check, Long> earlierCounts = new EnumMap<>(counts);
        for (Check check : Check.values()) {
            long count = input.readLong();
            if (count > 0) {
                counts.merge(check, count, Long::sum);
            }
        }
        for (int count = input.readInt(); count > 0; count--) {
            String example = input.readUTF();
            Check check = Check.valueOf(example.substring(0, example.indexOf(':')));
            if (earlierCounts.getOrDefault(check, 0L) < MAX_EXAMPLES_PER_CHECK) {
                examples.add(example);
            }
        }
    }
}
