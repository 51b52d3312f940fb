package dev.untaint.shard;

import static dev.untaint.shard.FakeService.DONE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.Op;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.TraceId;
import dev.untaint.model.repair.FeedItem;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Emits effects with text payloads, and plays the tracer and the replay engine. */
abstract class PairingFixture extends ShardFixture {
    static final long HOUR_MILLIS = 3_600_000;

    /** A recorded step with emits. */
    record Emitter(StreamRecord.Step step) {
        RequestInfo getRequest() {
            return step.request();
        }

        List<Op.Emit> listEmits() {
            return step.ops().stream()
                    .filter(Op.Emit.class::isInstance)
                    .map(Op.Emit.class::cast)
                    .toList();
        }

        long getEffectId() {
            return listEmits().getFirst().effectId();
        }

        /** Returns the tracer's item for the first emit. */
        FeedItem createMember() {
            Op.Emit emit = listEmits().getFirst();
            return new FeedItem.MemberEffect(step.key(), step.request().id(), emit);
        }

        /** Returns the engine's item for a call that emits {@code payloads} instead. */
        FeedItem.CallEmits createRerun(String... payloads) {
            Op.Emit first = listEmits().getFirst();
            List<FeedItem.CorrectedEmit> emits = Arrays.stream(payloads)
                    .map(payload -> new FeedItem.CorrectedEmit(
                            first.type(), payload.getBytes(UTF_8), first.delayMillis(), step.timestamp(), new byte[0]))
                    .toList();
            return new FeedItem.CallEmits(step.key(), step.request(), "", listEmits(), emits, false, false, null);
        }

        FeedItem.CallEmits createRemoval() {
            return new FeedItem.CallEmits(step.key(), step.request(), "", listEmits(), List.of(), true, false, null);
        }
    }

    int epoch;

    /** Emits effects, and lets them succeed. */
    Emitter execute(String key, String type, String... payloads) {
        return execute(key, type, 0, payloads);
    }

    Emitter execute(String key, String type, long delayMillis, String... payloads) {
        int executionCount = service.executions.size();
        Emitter emitter = emit(key, type, delayMillis, payloads);
        if (delayMillis > 0) {
            advance(delayMillis + 100);
        }
        for (int index = executionCount; index < service.executions.size(); index++) {
            service.executions.get(index).onCompletion().accept(true);
            settle();
        }
        return emitter;
    }

    Emitter emit(String key, String type, long delayMillis, String... payloads) {
        service.define("emit", step -> {
            Arrays.stream(payloads).forEach(payload -> step.emit(type, payload.getBytes(UTF_8), delayMillis));
            return DONE;
        });
        submit(key, "emit");
        return new Emitter(getSteps().getLast());
    }

    PendingResponse submitKeyed(String key, String handler) {
        PendingResponse response = new PendingResponse();
        shard.submit(new IngressRequest(key, handler, "alice", TraceId.NONE, NO_INPUT, "once"), response::complete);
        settle();
        return response;
    }

    /** Applies a repair, and returns its report's rows. */
    List<String> repair(FeedItem... items) {
        commitRepair(items);
        return finishRepair();
    }

    void commitRepair(FeedItem... items) {
        stageAndFence(items);
        group.commit();
        settle();
    }

    void stageAndFence(FeedItem... items) {
        epoch++;
        group.stage(items);
        settle();
        group.fence();
        settle();
    }

    List<String> finishRepair() {
        advance(200);
        assertThat(group.summary.finishedEpoch()).isEqualTo(epoch);
        return formatRows();
    }

    /** Returns the status, the effect's payload and the emit's payload of each row of the current epoch. */
    List<String> formatRows() {
        return streamRows().map(PairingFixture::formatRow).toList();
    }

    Stream<EffectPairing> streamRows() {
        return group.getRecords(StreamRecord.EffectsPaired.class).stream()
                .filter(record -> record.epoch() == epoch)
                .flatMap(record -> record.pairings().stream())
                .filter(EffectPairing::isReported);
    }

    static String formatRow(EffectPairing pairing) {
        EffectPairing.Effect effect = pairing.effect();
        return pairing.status() + " " + formatPayload(effect == null ? null : effect.payload()) + " "
                + formatPayload(pairing.getEmitPayload());
    }

    List<String> listExecutedPayloads() {
        return new ArrayList<>(service.executedPayloads);
    }

    void restartAfter(long millis) {
        advance(50);
        process.skipMillis(millis);
        crashAndRestart();
        advance(200);
    }

    private static String formatPayload(byte @Nullable [] payload) {
        return payload == null ? "-" : new String(payload, UTF_8);
    }
}
