package dev.untaint.benchmarks.verification;

import dev.untaint.benchmarks.load.SampleLog;
import dev.untaint.benchmarks.profile.Profile;
import dev.untaint.benchmarks.workload.RequestKind;
import dev.untaint.benchmarks.workload.Workload;
import dev.untaint.client.ApplyOption;
import dev.untaint.client.RepairStatus;
import dev.untaint.examples.tamberlo.Audit;
import dev.untaint.examples.tamberlo.Ledger;
import dev.untaint.oracle.Check;
import dev.untaint.oracle.Verdict;
import dev.untaint.oracle.Violations;
import dev.untaint.oracle.replay.DetailedPageParser;
import dev.untaint.oracle.replay.RepairClaim;
import dev.untaint.oracle.replay.RepairResult;
import dev.untaint.oracle.replay.ScopedReplayOracle;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Verifies a replay, as the first repair of an idle cluster, with {@link ScopedReplayOracle}. Owned by one thread. */
final class ReplayVerifier {
    private final List<GroupClient> groups;
    private final KeyReader reader;
    private final ServiceApplication application;
    private final StageTimer timer;
    private final Violations violations = new Violations();
    private final MoneyAudit audit = new MoneyAudit();

    ReplayVerifier(
            List<GroupClient> groups, KeyReader reader, ServiceApplication application, Consumer<String> progress) {
        this.groups = groups;
        this.reader = reader;
        this.application = application;
        timer = new StageTimer(progress);
    }

    RepairVerifier.Outcome verify(RepairStatus status, Closure closure, Collection<SampleLog> samples, Profile profile)
            throws InterruptedException {
        try (var tasks = new Tasks();
                var storedValues = new StoredValues(reader)) {
            var lists = new ReplayLists(groups, status.getId(), tasks);
            var claim = new RepairClaim(
                    RepairClaim.Kind.REPLAY,
                    0,
                    Long.MAX_VALUE, // Tamberlo's sends have no delay, so every new child is due.
                    request -> request.principal().equals(Workload.ATTACKER),
                    (_, _) -> false,
                    application,
                    new LongOpenHashSet(closure.toRepair(Workload.ATTACKER).members()),
                    lists.parseStops());
            var oracle = new ScopedReplayOracle(
                    ReportChecks::evaluateOperation, claim, lists.parseScopeIds(), storedValues::addKey, violations);
            timer.finishStage("read the lists");
            timer.finishStage("exported the history, %,d MiB,".formatted(exportHistory(oracle, tasks) >> 20));
            RepairResult expected = oracle.applyRepair();
            timer.finishStage("ran %,d requests again and stopped %,d"
                    .formatted(expected.rerunIds().size(), expected.stopCauses().size()));
            ReportChecks.forEachAcknowledgement(
                    samples,
                    sample -> oracle.checkAcknowledgement(sample.requestId(), sample.callCount(), sample.epoch()));
            Map<String, Long> changeCounts = lists.checkChanges(expected, violations);
            lists.checkResponses(expected, violations);
            Map<String, Map<String, Long>> effectCounts =
                    lists.checkEffects(expected.effects(), oracle::isAdopted, violations);
            timer.finishStage("checked the acknowledgements, changes, responses and effects");
            timer.finishStage("checked %,d keys of the shards".formatted(storedValues.check(oracle::checkFinalValues)));
            SellerMoney money = checkMoney(profile, oracle, expected, samples);

            Verdict verdict = oracle.finish();
            List<String> messages = ReportChecks.listViolations(verdict);
            ReportChecks.checkCount(messages, "marked_requests", status.getMarkedRequests(), closure.getMarkedCount());
            ReportChecks.checkCount(
                    messages,
                    "changed_fields",
                    status.getChangedFields(),
                    expected.changes().size());
            ReportChecks.checkCount(
                    messages,
                    "rerun_requests",
                    status.getRerunRequests(),
                    expected.rerunIds().size());
            checkConfirmations(messages, status, expected);
            return new RepairVerifier.Outcome(
                    new RepairFindings(null, null, null, verdict.stepCount(), changeCounts, effectCounts, money),
                    messages);
        }
    }

    private static void checkConfirmations(List<String> messages, RepairStatus status, RepairResult expected) {
        Set<ApplyOption> expectedOptions = expected.listRisks().stream()
                .map(risk -> switch (risk) {
                    case KEEPS_PINNED_WRITE -> ApplyOption.KEEP_PINNED_WRITES;
                    case COMPENSATES_EFFECT -> ApplyOption.ALLOW_COMPENSATIONS;
                    case MOVES_REQUEST -> ApplyOption.ALLOW_MOVED_REQUESTS;
                })
                .collect(Collectors.toSet());
        if (!expectedOptions.equals(Set.copyOf(status.listRequiredConfirmations()))) {
            messages.add("the repair's status has required_confirmations %s, expected %s"
                    .formatted(status.listRequiredConfirmations(), expectedOptions));
        }
    }

    /** Returns the number of bytes received. */
    private long exportHistory(ScopedReplayOracle oracle, Tasks tasks) throws InterruptedException {
        List<Future<Long>> exports = tasks.startAll(
                groups,
                group -> HistoryExport.readDetailedPages(
                        group, page -> DetailedPageParser.parse(page, oracle, audit::addStep)));
        return Tasks.getResults(exports).stream().mapToLong(count -> count).sum();
    }

    private SellerMoney checkMoney(
            Profile profile, ScopedReplayOracle oracle, RepairResult expected, Collection<SampleLog> samples)
            throws InterruptedException {
        List<String> sellers = new Workload(profile).getSellerIds();
        List<Audit.KeyExport> books = reader.readKeys(Ledger.NAME, sellers);
        // A payout that fails between its withdrawal and its transfer leaves more paid out than transferred.
        boolean hasFailedPayout = samples.stream()
                .flatMap(SampleLog::stream)
                .anyMatch(sample -> sample.kind() == RequestKind.REQUEST_PAYOUT && !sample.isSuccessful());
        for (int index = 0; index < sellers.size() && profile.repair().reconcilePayouts(); index++) {
            long paidCents = LedgerCheck.getCents(books.get(index), Ledger.PAID_OUT);
            long transferredCents = audit.sumTransfers(sellers.get(index), oracle::isAttempted, expected.effects());
            if (hasFailedPayout ? transferredCents > paidCents : transferredCents != paidCents) {
                violations.add(
                        Check.EFFECTS,
                        "%s has paid_out %d, but transfers of %d cents"
                                .formatted(sellers.get(index), paidCents, transferredCents));
            }
        }
        SellerMoney money = audit.computeMoney(sellers, books);
        if (expected.stopCauses().isEmpty() && money.afterRepair().wrongSellers() > 0) {
            violations.add(
                    Check.FINAL_VALUES, "no request has stopped, but sellers' money is not attack-free: " + money);
        }
        return money;
    }
}
