package dev.untaint.commands;

import dev.untaint.benchmarks.BenchmarkResult;
import dev.untaint.benchmarks.BenchmarkResult.RepairResult;
import dev.untaint.benchmarks.RunResult;
import dev.untaint.benchmarks.metrics.BaselineMetrics;
import dev.untaint.benchmarks.metrics.RepairImpact;
import dev.untaint.benchmarks.ordinary.OrdinaryResult;
import dev.untaint.benchmarks.verification.SellerMoney;
import dev.untaint.cli.terminal.Table;
import dev.untaint.cli.terminal.TerminalText;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Prints the progress and the result of a benchmark run for a terminal. Thread-safe. */
final class BenchmarkPrinter {
    private final PrintWriter out;
    private final long startNanos = System.nanoTime();

    BenchmarkPrinter(PrintWriter out) {
        this.out = out;
    }

    void printProgress(String message) {
        out.printf("[%5.1f s] %s%n", (System.nanoTime() - startNanos) / 1e9, TerminalText.escape(message));
    }

    void printText(String text) {
        out.println();
        text.lines().map(TerminalText::escape).forEach(out::println);
        out.println();
    }

    void printResult(BenchmarkResult result) {
        RepairResult repair = result.repair();
        if (repair != null) {
            printUndoneWork(repair);
            printEffects(repair.requireFindings().effects());
            printTraffic(result.baseline(), repair);
            if (repair.requireFindings().sellerMoney() != null) {
                printSellerMoney(repair.requireFindings().sellerMoney());
            }
        }
        out.println();
        if (!result.verified()) {
            printViolations(result);
        } else if (repair == null) {
            out.println("VERIFIED: the ledger balances. Without tracking there is no history for the oracle.");
        } else {
            out.printf(
                    "VERIFIED: the oracle replayed %,d steps and agrees with every field. The ledger balances.%n",
                    repair.requireFindings().historySteps());
        }
    }

    void printOrdinaryResult(OrdinaryResult result) {
        out.printf(
                "%nUndid %,d forged requests among %,d orders in %.2f s. The honest requests that depended on them:%n",
                result.markedRequests(), result.orders(), result.repairSeconds());
        printHonestRequests(result.honestRequests());
        printEffects(result.effects());
        out.println();
        var table = new Table("CHECK", "ERRORS");
        result.errors().forEach((check, count) -> table.addRow(check, "%,d".formatted(count)));
        table.print(out);
        out.println();
        if (result.verified()) {
            out.println("VERIFIED: all records agree with those of the clients and of the effect sink, to the cent.");
        } else {
            printViolations(result);
        }
    }

    private void printViolations(RunResult result) {
        out.println("NOT VERIFIED:");
        result.violations().forEach(violation -> out.println("  " + TerminalText.escape(violation)));
    }

    private void printHonestRequests(BenchmarkResult.HonestRequests counts) {
        out.printf(
                "%,d kept, of which %,d corrected, and %,d removed.%n",
                counts.kept(), counts.corrected(), counts.removed());
    }

    private void printUndoneWork(RepairResult repair) {
        if (repair.requireFindings().taintDepth() == null) {
            out.printf(
                    "%nUndid %,d forged requests in %.2f s, and replayed the honest ones that depended on them:%n",
                    repair.markedRequests(), repair.repairSeconds());
            printHonestRequests(Objects.requireNonNull(repair.honestRequests()));
        } else {
            out.printf(
                    "%nUndid %,d forged requests and %,d that depended on them, up to %d requests deep, in %.2f s.%n",
                    repair.markedRequests(),
                    repair.taintedRequests() - repair.markedRequests(),
                    repair.requireFindings().taintDepth(),
                    repair.repairSeconds());
        }
        if (repair.requireFindings().keyLevelSuspects() != null) {
            out.printf(
                    "Tracking whole keys instead of fields would have undone %,d.%n",
                    repair.requireFindings().keyLevelSuspects());
        }
        out.println();
        var table = new Table("SERVICE", "FIELDS RESTORED");
        var countsByService = new TreeMap<String, Long>();
        // The generated services are numbered, and share one row.
        repair.requireFindings()
                .changedFieldsByService()
                .forEach((service, count) ->
                        countsByService.merge(service.replaceFirst("\\d+$", "*"), count, Long::sum));
        countsByService.forEach((service, count) -> table.addRow(service, "%,d".formatted(count)));
        table.print(out);
    }

    private void printEffects(Map<String, Map<String, Long>> effects) {
        out.printf("%nEffects of these requests. Changed, held and irreversible ones need a follow-up:%n%n");
        var table = new Table("EFFECT", "STATUS", "COUNT");
        effects.forEach((type, counts) ->
                counts.forEach((status, count) -> table.addRow(type, status, "%,d".formatted(count))));
        table.print(out);
    }

    private void printTraffic(BaselineMetrics baseline, RepairResult repair) {
        RepairImpact impact = repair.impact();
        out.printf(
                "%nDuring the repair, %.1f%% of untainted requests succeeded within 1 s (worst second: %.1f%%),%n",
                100 * impact.untaintedThroughputRatio(), 100 * impact.worstWindowRatio());
        out.printf(
                "at %,.0f requests/s. The longest hold was %,d ms.%n%n",
                baseline.offeredRate(), repair.longestHoldMillis());
        var table = new Table("P99 LATENCY", "BEFORE", "DURING");
        table.addRow(
                "queries", formatMillis(baseline.queryP99Millis()), formatMillis(impact.queryP99MillisDuringRepair()));
        table.addRow(
                "commands",
                formatMillis(baseline.commandP99Millis()),
                formatMillis(impact.commandP99MillisDuringRepair()));
        table.print(out);
    }

    private void printSellerMoney(SellerMoney money) {
        out.println();
        var table = new Table("SELLERS' MONEY", "PAID + PAYABLE", "ERROR", "WRONG SELLERS");
        addMoneyRow(table, "without the attack", new SellerMoney.Total(money.attackFreeCents(), 0, 0));
        addMoneyRow(table, "without a repair", money.withoutRepair());
        addMoneyRow(table, "after the repair", money.afterRepair());
        table.print(out);
    }

    private static void addMoneyRow(Table table, String label, SellerMoney.Total total) {
        table.addRow(
                label,
                formatCents(total.cents()),
                formatCents(total.errorCents()),
                "%,d".formatted(total.wrongSellers()));
    }

    private static String formatCents(long cents) {
        return "%,.2f".formatted(BigDecimal.valueOf(cents, 2));
    }

    private static String formatMillis(double millis) {
        return "%.1f ms".formatted(millis);
    }
}
