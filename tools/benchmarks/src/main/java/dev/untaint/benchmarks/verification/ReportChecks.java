package dev.untaint.benchmarks.verification;

import dev.untaint.benchmarks.load.Sample;
import dev.untaint.benchmarks.load.SampleLog;
import dev.untaint.client.RepairStatus;
import dev.untaint.examples.tamberlo.Pricing;
import dev.untaint.oracle.JsonValues;
import dev.untaint.oracle.Value;
import dev.untaint.oracle.Verdict;
import dev.untaint.oracle.Verification;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Compares what the clients and the report of a cluster's first repair say with what the oracle finds. */
final class ReportChecks {
    static final int EPOCH = 1;

    private ReportChecks() {}

    /** Passes each successful command to {@code check}, on several threads. */
    static void forEachAcknowledgement(Collection<SampleLog> samples, Consumer<Sample> check) {
        samples.forEach(log -> log.stream()
                .parallel()
                .filter(sample -> sample.kind().isCommand() && sample.isSuccessful())
                .forEach(check));
    }

    static Map<String, Long> checkChanges(
            Verification verification, List<CompressedList> lists, Predicate<JsonNode> filter) {
        var countsByService = new ConcurrentSkipListMap<String, Long>();
        lists.forEach(list -> list.forEachBlock(block -> {
            List<JsonNode> lines = block.stream().filter(filter).toList();
            for (JsonNode line : lines) {
                verification.checkChange(
                        EPOCH,
                        line.required("service").stringValue(),
                        line.required("key").stringValue(),
                        line.required("field").stringValue(),
                        JsonValues.parse(line.path("before")),
                        JsonValues.parse(line.path("after")));
            }
            addCounts(countsByService, lines, "service");
        }));
        return countsByService;
    }

    static Map<String, Map<String, Long>> countEffects(List<CompressedList> lists) {
        var counts = new ConcurrentSkipListMap<String, Map<String, Long>>();
        lists.forEach(list -> list.forEachBlock(lines -> lines.stream()
                .collect(Collectors.groupingBy(line -> line.required("type").stringValue()))
                .forEach((type, effects) -> addCounts(
                        counts.computeIfAbsent(type, _ -> new ConcurrentSkipListMap<>()), effects, "status"))));
        return counts;
    }

    /** Counts {@code lines} by the value of their {@code member}. */
    private static void addCounts(Map<String, Long> counts, List<JsonNode> lines, String member) {
        lines.stream()
                .collect(Collectors.groupingBy(line -> line.required(member).stringValue(), Collectors.counting()))
                .forEach((value, count) -> counts.merge(value, count, Long::sum));
    }

    static List<String> findViolations(RepairStatus status, Closure closure, Verdict verdict) {
        Verdict.RepairStatistics statistics = verdict.repairs().getFirst();
        List<String> violations = listViolations(verdict);
        checkCount(violations, "marked_requests", status.getMarkedRequests(), closure.getMarkedCount());
        checkCount(violations, "tainted_requests", status.getTaintedRequests(), statistics.memberCount());
        checkCount(violations, "changed_fields", status.getChangedFields(), statistics.changedFieldCount());
        return violations;
    }

    static List<String> listViolations(Verdict verdict) {
        var violations = new ArrayList<>(verdict.examples());
        if (!verdict.isVerified()) {
            violations.addFirst("violations by check: " + verdict.violationCounts());
        }
        return violations;
    }

    static void checkCount(List<String> violations, String member, long reported, long expected) {
        if (reported != expected) {
            violations.add("the repair's status has " + member + " " + reported + ", expected " + expected);
        }
    }

    static Value evaluateOperation(String service, String operation, Value current, Value argument) {
        if (!operation.equals(Pricing.KEEP_MAXIMUM.name()) || !(argument instanceof Value.Int(long candidate))) {
            throw new IllegalArgumentException(
                    "service " + service + " has no operation " + operation + "(" + argument + ")");
        }
        return Value.of(Pricing.KEEP_MAXIMUM
                .body()
                .apply(current instanceof Value.Int(long number) ? number : null, candidate));
    }
}
