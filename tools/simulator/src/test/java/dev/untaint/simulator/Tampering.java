package dev.untaint.simulator;

import dev.untaint.model.codec.ByteReader;
import dev.untaint.model.codec.ByteWriter;
import dev.untaint.model.id.Timestamps;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.Value;
import dev.untaint.model.repair.FeedItem;
import dev.untaint.model.repair.Finding;
import dev.untaint.model.repair.TraceCounts;
import dev.untaint.model.replay.RecoveryState;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.simulator.environment.Envelope;
import dev.untaint.simulator.workload.ReconcilerExecution;
import java.time.Instant;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;

/** Rewrites simulated messages. Each method returns a message of any other type unchanged. */
final class Tampering {
    private Tampering() {}

    /** Changes the epoch of a response. */
    static Envelope setEpoch(Envelope envelope, int epoch) {
        return switch (envelope.message()) {
            case CallMessage.Reply reply ->
                envelope.withMessage(new CallMessage.Reply(
                        reply.callId(),
                        reply.outcome(),
                        reply.body(),
                        epoch,
                        reply.underRepair(),
                        reply.confirmed(),
                        reply.callCount(),
                        reply.pausedMillis(),
                        reply.saturated(),
                        reply.mayHaveOutputs(),
                        reply.mayHaveOrphans(),
                        reply.timestamp()));
            case CallMessage.ForwardReply reply ->
                envelope.withMessage(new CallMessage.ForwardReply(
                        reply.callId(), reply.outcome(), reply.requestId(), epoch, reply.underRepair(), reply.body()));
            default -> envelope;
        };
    }

    static Envelope confirmCaller(Envelope envelope) {
        if (!(envelope.message() instanceof CallMessage.Invoke invoke)) {
            return envelope;
        }
        return envelope.withMessage(new CallMessage.Invoke(
                invoke.callId(),
                invoke.request(),
                invoke.epoch(),
                invoke.callPath(),
                invoke.key(),
                invoke.handler(),
                invoke.queryHandler(),
                true,
                invoke.input(),
                invoke.callBudget(),
                invoke.timestamp(),
                invoke.replayable()));
    }

    static Envelope removeFeedItems(Envelope envelope, Class<? extends FeedItem> type) {
        if (!(envelope.message() instanceof StreamMessage.FeedChunk chunk)) {
            return envelope;
        }
        List<FeedItem> items = FeedItem.CHUNK_CODEC.decode(chunk.items()).stream()
                .filter(item -> !type.isInstance(item))
                .toList();
        return envelope.withMessage(
                new StreamMessage.FeedChunk(chunk.feedId(), chunk.index(), FeedItem.CHUNK_CODEC.encode(items)));
    }

    static <R extends StreamRecord> Envelope rewriteRecords(
            Envelope envelope, Class<R> type, UnaryOperator<R> rewrite) {
        if (!(envelope.message() instanceof StreamMessage.Append append)) {
            return envelope;
        }
        ByteWriter records = new ByteWriter();
        for (ByteReader reader = new ByteReader(append.records()); reader.hasRemaining(); ) {
            StreamRecord record = StreamRecord.CODEC.decode(reader.readBytes());
            records.writeBytes(
                    StreamRecord.CODEC.encode(type.isInstance(record) ? rewrite.apply(type.cast(record)) : record));
        }
        return envelope.withMessage(new StreamMessage.Append(
                append.writerEpoch(),
                append.sequence(),
                append.firstPosition(),
                append.recordCount(),
                records.toByteArray(),
                append.idLimitMillis(),
                append.summary(),
                append.release()));
    }

    /** Tells the groups that a repair's history starts a second later than it does. */
    static Envelope shortenRetention(Envelope envelope) {
        return envelope.message() instanceof ControlMessage.GroupDirective directive
                ? envelope.withMessage(new ControlMessage.GroupDirective(
                        directive.stamp(),
                        directive.commit(),
                        directive.runs().stream()
                                .map(Tampering::delayRetainedHistory)
                                .toList(),
                        directive.tracedRepairIds(),
                        directive.expireBeforeMillis(),
                        directive.obsoleteEpoch(),
                        directive.layout(),
                        directive.policy(),
                        directive.workShare()))
                : envelope;
    }

    private static ControlMessage.RunDirective delayRetainedHistory(ControlMessage.RunDirective run) {
        ControlMessage.RunSetup setup = run.setup();
        if (setup == null) {
            return run;
        }
        var changed = new ControlMessage.RunSetup(
                setup.repairId(),
                setup.epoch(),
                setup.selector(),
                setup.retainedFromMillis() + 1_000,
                setup.leaders(),
                setup.scope(),
                setup.pins(),
                setup.declaredTypes(),
                setup.engine());
        return new ControlMessage.RunDirective(
                run.id(), changed, run.round(), run.phase(), run.attempt(), run.cutoverTimestamp(), run.engine());
    }

    /** Makes each shard report that it runs no request. */
    static Envelope hideRunningRequests(Envelope envelope) {
        return envelope.message() instanceof StreamMessage.RunningRequests running
                ? envelope.withMessage(
                        new StreamMessage.RunningRequests(running.clearance(), running.writerEpoch(), new long[0]))
                : envelope;
    }

    static Envelope hideFindings(Envelope envelope) {
        return rewriteRunReports(
                envelope,
                counts -> new TraceCounts(
                        counts.markedRequests(),
                        counts.taintedRequests(),
                        counts.dirtyFields(),
                        counts.effects(),
                        counts.replay()),
                timestamp -> timestamp);
    }

    static Envelope addOfflineShard(Envelope envelope) {
        return rewriteRunReports(
                envelope,
                counts -> counts.plusFindings(List.of(new Finding(Finding.Kind.OFFLINE_SHARDS, "", 1))),
                timestamp -> timestamp);
    }

    /** Makes each group refuse a run as if it lacked a record, although the history covers all times of the run. */
    static Envelope refuseCoveredRuns(Envelope envelope) {
        return rewriteRunReports(
                envelope,
                counts -> counts,
                timestamp -> timestamp,
                _ -> "the repair reaches back past retention: the oldest time that the history covers is "
                        + Instant.EPOCH);
    }

    /** Makes each group report no timestamp of its steps. */
    static Envelope hideTimestamps(Envelope envelope) {
        return rewriteRunReports(envelope, counts -> counts, _ -> Timestamps.NONE);
    }

    private static Envelope rewriteRunReports(
            Envelope envelope, UnaryOperator<TraceCounts> rewriteCounts, LongUnaryOperator rewriteTimestamp) {
        return rewriteRunReports(envelope, rewriteCounts, rewriteTimestamp, refusal -> refusal);
    }

    private static Envelope rewriteRunReports(
            Envelope envelope,
            UnaryOperator<TraceCounts> rewriteCounts,
            LongUnaryOperator rewriteTimestamp,
            UnaryOperator<String> rewriteRefusal) {
        return mapRunReports(
                envelope,
                run -> new ControlMessage.RunReport(
                        run.id(),
                        run.repairId(),
                        run.settledRound(),
                        run.batchCounts(),
                        rewriteCounts.apply(run.counts()),
                        run.oldestMemberMillis(),
                        rewriteRefusal.apply(run.refusal()),
                        run.unresponsiveMillis(),
                        rewriteTimestamp.applyAsLong(run.maxTimestamp()),
                        run.activity(),
                        run.engine(),
                        run.computing()));
    }

    static Envelope setRecoveryState(Envelope envelope, RecoveryState state) {
        return mapRunReports(envelope, run -> {
            ControlMessage.EngineReport engine = run.engine();
            return engine == null
                    ? run
                    : new ControlMessage.RunReport(
                            run.id(),
                            run.repairId(),
                            run.settledRound(),
                            run.batchCounts(),
                            run.counts(),
                            run.oldestMemberMillis(),
                            run.refusal(),
                            run.unresponsiveMillis(),
                            run.maxTimestamp(),
                            run.activity(),
                            new ControlMessage.EngineReport(
                                    engine.idleRound(),
                                    engine.decisionSequence(),
                                    engine.cutTimestamp(),
                                    engine.sentCounts(),
                                    engine.receivedCounts(),
                                    engine.pass(),
                                    engine.hasShardFailed(),
                                    engine.codeStops(),
                                    engine.progress(),
                                    engine.throttling(),
                                    engine.engineId(),
                                    state,
                                    engine.position()),
                            run.computing());
        });
    }

    private static Envelope mapRunReports(Envelope envelope, UnaryOperator<ControlMessage.RunReport> rewrite) {
        if (!(envelope.message() instanceof ControlMessage.GroupReport report)) {
            return envelope;
        }
        List<ControlMessage.RunReport> runs =
                report.runs().stream().map(rewrite).toList();
        return envelope.withMessage(new ControlMessage.GroupReport(
                report.stamp(),
                runs,
                report.prepared(),
                report.finish(),
                report.layout(),
                report.policy(),
                report.load(),
                report.vacantShardIds()));
    }

    /** Makes each reconciler book nothing. */
    static Envelope removeReconcilerOps(Envelope envelope) {
        return rewriteRecords(
                envelope,
                StreamRecord.Step.class,
                step -> step.request().isReconciler()
                        ? copyStep(
                                step, step.callPath(), List.of(new Op.Add(ReconcilerExecution.FIELD, Value.ABSENT, 0)))
                        : step);
    }

    static StreamRecord.Step copyStep(StreamRecord.Step step, String callPath, List<Op> ops) {
        return new StreamRecord.Step(
                step.request(),
                callPath,
                step.key(),
                step.handler(),
                step.timeMillis(),
                step.epoch(),
                ops,
                step.input(),
                step.childDueMillis(),
                step.outcome(),
                step.timestamp(),
                step.details());
    }
}
