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
import dev.untaint.oracle.replay.Key;
import dev.untaint.oracle.replay.RepairClaim;
import dev.untaint.oracle.replay.RepairResult;
import dev.untaint.oracle.replay.Request;
import dev.untaint.oracle.replay.ScopedReplayOracle;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Verifies a replay, as the first repair of an idle cluster. This process runs {@link ScopedReplayOracle}, and a
 * {@link ReplaySliceVerifier} checks the keys of each slice. Owned by one thread.
 */
final class ReplayVerifier {
    private final List<GroupClient> groups;
    private final Slices slices;
    private final KeyReader reader;
    private final ServiceApplication application;
    private final StageTimer timer;
    private final Violations violations = new Violations();
    private final MoneyAudit audit = new MoneyAudit();
    private final List<Queue<MoneyRecords.RateHistory>> ratesByLedgerSlice;

    ReplayVerifier(
            List<GroupClient> groups,
            Slices slices,
            KeyReader reader,
            ServiceApplication application,
            Consumer<String> progress) {
        this.groups = groups;
        this.slices = slices;
        this.reader = reader;
        this.application = application;
        timer = new StageTimer(progress);
        ratesByLedgerSlice = Stream.<Queue<MoneyRecords.RateHistory>>generate(ConcurrentLinkedQueue::new)
                .limit(slices.getCount())
                .toList();
    }

    static boolean isMarked(Request request) {
        return request.principal().equals(Workload.ATTACKER);
    }

    RepairVerifier.Outcome verify(RepairStatus status, Closure closure, Collection<SampleLog> samples, Profile profile)
            throws InterruptedException {
        try (var tasks = new Tasks()) {
            var lists = new ReplayLists(groups, status.getId(), tasks);
            List<String> sellers = new Workload(profile).getSellerIds();
            Future<List<Audit.KeyExport>> books = tasks.start(() -> reader.readKeys(Ledger.NAME, sellers));
            ScopedReplayOracle oracle = openSlices(closure, lists);
            RepairResult expected = oracle.applyRepair();
            finishStage("ran %,d requests again and stopped %,d, with %,d queries of slices,"
                    .formatted(
                            expected.countRerunOriginals(),
                            expected.stopCauses().size(),
                            slices.getQueryCount()));
            Future<Long> changeCount = tasks.start(() -> finishSlices(oracle.encodeCorrections()));
            ReportChecks.forEachAcknowledgement(
                    samples,
                    sample -> oracle.checkAcknowledgement(sample.requestId(), sample.callCount(), sample.epoch()));
            lists.checkResponses(expected, violations);
            Map<String, Map<String, Long>> effectCounts = lists.checkEffects(expected, oracle::isAdopted, violations);
            finishStage("checked the acknowledgements, responses and effects");
            List<String> messages = checkStatus(status, closure, expected, Tasks.getResult(changeCount));
            if (status.getStoppedRequests() < oracle.getLostCount()) {
                messages.add("the repair's status has stopped_requests %d, expected at least %d"
                        .formatted(status.getStoppedRequests(), oracle.getLostCount()));
            }
            finishStage(
                    "checked all other steps, the changes and %,d keys of the shards".formatted(slices.getKeyCount()));
            expected.effects().held().forEach(audit::addHeldEmit);
            if (profile.repair().reconcilePayouts()) {
                checkTransfers(sellers, Tasks.getResult(books), samples);
            }
            SellerMoney money = audit.computeMoney(sellers, Tasks.getResult(books));
            // No request of Tamberlo affects the sales or the rate of more than one seller.
            if (money.afterRepair().wrongSellers() > expected.stopCauses().size()) {
                violations.add(
                        Check.FINAL_VALUES,
                        "%d requests have stopped, but more sellers' money is not attack-free: %s"
                                .formatted(expected.stopCauses().size(), money));
            }
            finishStage("checked the sellers' money");
            Verdict verdict = oracle.finish();
            messages.addAll(0, ReportChecks.listViolations(verdict));
            messages.addAll(slices.getViolations());
            return new RepairVerifier.Outcome(
                    new RepairFindings(
                            null, null, null, verdict.stepCount(), slices.getChangeCounts(), effectCounts, money),
                    messages);
        }
    }

    /** Returns an oracle with the exports of all slices. */
    private ScopedReplayOracle openSlices(Closure closure, ReplayLists lists) throws InterruptedException {
        long[] removedIds = closure.toRepair(Workload.ATTACKER).members();
        LongSet rerunIds = lists.parseScopeIds();
        var claim = new RepairClaim(
                RepairClaim.Kind.REPLAY,
                0,
                Long.MAX_VALUE, // Tamberlo's sends have no delay, so every new child is due.
                ReplayVerifier::isMarked,
                (_, _) -> false,
                application,
                new LongOpenHashSet(removedIds),
                lists.parseStops());
        var oracle = new ScopedReplayOracle(ReportChecks::evaluateOperation, claim, rerunIds, slices, violations);
        byte[] ids = IdLists.encode(
                List.of(removedIds, rerunIds.longStream().sorted().toArray()));
        timer.finishStage("read the lists, with %,d stops in %d passes,"
                .formatted(
                        claim.stops().size(),
                        claim.stops().values().stream()
                                .map(RepairClaim.Stop::pass)
                                .distinct()
                                .count()));
        var byteCount = new LongAdder();
        slices.runStage(SliceTask.Stage.OPEN_REPLAY, _ -> ids, message -> {
            byteCount.add(message.length);
            var export = ReplaySliceVerifier.decode(ReplaySliceVerifier.Export.class, message);
            oracle.addSlice(export.oracleExport());
            for (MoneyRecords.RateHistory rates : export.rates()) {
                ratesByLedgerSlice
                        .get(slices.findSlice(new Key(Ledger.NAME, rates.seller())))
                        .add(rates);
            }
        });
        finishStage("read the scope from %d slices, %,d MiB,".formatted(slices.getCount(), byteCount.sum() >> 20));
        return oracle;
    }

    /** Returns the number of changed fields. */
    private long finishSlices(List<byte[]> corrections) throws InterruptedException {
        var changeCount = new LongAdder();
        slices.runStage(
                SliceTask.Stage.FINISH_REPLAY,
                slice -> ReplaySliceVerifier.encode(
                        ReplaySliceVerifier.Corrections.class,
                        new ReplaySliceVerifier.Corrections(
                                corrections.get(slice), List.copyOf(ratesByLedgerSlice.get(slice)))),
                message -> {
                    var findings = ReplaySliceVerifier.decode(ReplaySliceVerifier.Findings.class, message);
                    violations.mergeFrom(new DataInputStream(new ByteArrayInputStream(findings.violations())));
                    changeCount.add(findings.changeCount());
                    findings.totals().forEach(audit::addTotals);
                });
        return changeCount.sum();
    }

    private void finishStage(String description) {
        timer.finishCheck(
                description, violations.getCount() + slices.getViolations().size());
    }

    private static List<String> checkStatus(
            RepairStatus status, Closure closure, RepairResult expected, long changeCount) {
        List<String> messages = new ArrayList<>();
        ReportChecks.checkCount(messages, "marked_requests", status.getMarkedRequests(), closure.getMarkedCount());
        ReportChecks.checkCount(messages, "changed_fields", status.getChangedFields(), changeCount);
        ReportChecks.checkCount(messages, "rerun_requests", status.getRerunRequests(), expected.countRerunOriginals());
        Set<ApplyOption> expectedOptions = expected.listRisks().stream()
                .map(risk -> switch (risk) {
                    case KEEPS_PINNED_WRITE -> ApplyOption.KEEP_PINNED_WRITES;
                    case COMPENSATES_EFFECT -> ApplyOption.ALLOW_COMPENSATIONS;
                    case MOVES_REQUEST -> ApplyOption.ALLOW_MOVED_REQUESTS;
                    case RUNS_OTHER_CODE -> ApplyOption.ALLOW_OTHER_CODE;
                })
                .collect(Collectors.toSet());
        if (!expectedOptions.equals(Set.copyOf(status.listRequiredConfirmations()))) {
            messages.add("the repair's status has required_confirmations %s, expected %s"
                    .formatted(status.listRequiredConfirmations(), expectedOptions));
        }
        return messages;
    }

    private void checkTransfers(List<String> sellers, List<Audit.KeyExport> books, Collection<SampleLog> samples) {
        // A payout that fails between its withdrawal and its transfer leaves more paid out than transferred.
        boolean hasFailedPayout = samples.stream()
                .flatMap(SampleLog::stream)
                .anyMatch(sample -> sample.kind() == RequestKind.REQUEST_PAYOUT && !sample.isSuccessful());
        for (int index = 0; index < sellers.size(); index++) {
            long paidCents = LedgerCheck.getCents(books.get(index), Ledger.PAID_OUT);
            long transferredCents = audit.getTransferredCents(sellers.get(index));
            if (hasFailedPayout ? transferredCents > paidCents : transferredCents != paidCents) {
                violations.add(
                        Check.EFFECTS,
                        "%s has paid_out %d, but transfers of %d cents"
                                .formatted(sellers.get(index), paidCents, transferredCents));
            }
        }
    }
}
