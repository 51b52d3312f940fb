package dev.untaint.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.faults.ExpectedFailure;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.record.Outcome;
import dev.untaint.model.record.QueryRead;
import dev.untaint.model.record.QueryReads;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.step.StepResult;
import dev.untaint.protocol.message.CallMessage;
import dev.untaint.protocol.message.InspectionMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The records from which the exposed queries are computed. */
class QueryRecordsTest extends ShardFixture {
    @BeforeEach
    void defineRelay() {
        service.define(
                "query-relay",
                step -> {
                    step.get("n");
                    return FakeService.createCall("remote", "r", "query");
                },
                step -> FakeService.createReturn(step.get("n")));
    }

    @Test
    void attemptThatWillRestartIsDiscardedBeforeTheRepairFinishes() {
        submit("k", "query");
        var response = submit("k", "query-relay");
        long requestId = takeMessage(CallMessage.Invoke.class).request().id();
        fenceAndCommit();
        advance(500);

        assertThat(response.isDone()).isFalse();
        assertThat(group.getRecords(StreamRecord.QueryDiscarded.class))
                .containsExactly(new StreamRecord.QueryDiscarded(1, requestId));
        assertThat(group.records)
                .<Class<?>>map(Object::getClass)
                .containsSubsequence(StreamRecord.QueryDiscarded.class, StreamRecord.RepairFinished.class);
    }

    @Test
    void attemptThatACalleeRestartsIsDiscardedBeforeItsOwnActivation() {
        submit("k", "query-relay");
        CallMessage.Invoke invoke = takeMessage(CallMessage.Invoke.class);
        reply(invoke, Outcome.REQUEST_UNDONE, 1, true);
        advance(100);

        assertThat(group.getRecords(StreamRecord.QueryDiscarded.class))
                .containsExactly(
                        new StreamRecord.QueryDiscarded(1, invoke.request().id()));
    }

    @Test
    void attemptThatTimesOutIsDiscarded() {
        service.define(
                "query-stuck",
                step -> {
                    step.get("n");
                    return new StepResult.Sleep(1);
                },
                _ -> null);
        var response = submit("k", "query-stuck");
        advance(options.timeoutMillis() + 500);

        assertThat(getOutcome(response)).isEqualTo(Outcome.UNAVAILABLE);
        assertThat(group.getRecords(StreamRecord.QueryDiscarded.class))
                .containsExactly(
                        new StreamRecord.QueryDiscarded(1, getResponse(response).requestId()));
    }

    @Test
    void busyBackgroundThreadsLoseNoRead() {
        List<Long> requestIds = new ArrayList<>();
        List<Runnable> delayedTasks = new ArrayList<>();
        for (int batch = 0; batch < 8; batch++) {
            requestIds.add(getResponse(submit("k", "query")).requestId());
            for (int elapsedMillis = 0; elapsedMillis < 600; elapsedMillis++) {
                process.advanceOneMillisecond();
                while (process.runDueTimer()) {
                    delayedTasks.addAll(process.backgroundTasks);
                    process.backgroundTasks.clear();
                }
            }
        }
        process.backgroundTasks.addAll(delayedTasks.reversed());
        advance(600);

        assertThat(listRecordedIds()).isEqualTo(requestIds);
        assertThat(group.getRecords(StreamRecord.QueryBatch.class)).allMatch(batch -> batch.lostCount() == 0);
    }

    @Test
    void stopWhoseDrainTimesOutKeepsTheLastReads() {
        service.define("query-slow", _ -> new StepResult.Sleep(60_000));
        submit("k", "query-slow");
        AtomicBoolean isStopped = new AtomicBoolean();
        shard.stop(() -> isStopped.set(true));
        List<Long> servedIds = new ArrayList<>();
        for (int elapsedMillis = 0; elapsedMillis < 50_000 && !isStopped.get(); elapsedMillis += 10) {
            RequestInfo request = createRemoteRequest(true);
            invoke(request, 0, "k", "query");
            if (takeMessages(CallMessage.Reply.class).stream().anyMatch(reply -> reply.outcome() == Outcome.OK)) {
                servedIds.add(request.id());
            }
            advance(10);
        }

        assertThat(isStopped).isTrue();
        assertThat(listRecordedIds()).isNotEmpty().isEqualTo(servedIds);
    }

    @Test
    void keysAreNotEvaluatedOnAStoreThatLacksTheFlushedWrites() {
        store.full = true;
        submit("k", "increment");
        var keys = List.of(new InspectionMessage.KeyPreview("k", List.of()));

        assertThat(hasResponse(new InspectionMessage.Inspect(1, true, List.of(), List.of())))
                .isTrue();
        assertThat(hasResponse(new InspectionMessage.Inspect(2, false, keys, List.of())))
                .isFalse();
        store.full = false;
        assertThat(hasResponse(new InspectionMessage.Inspect(3, false, keys, List.of())))
                .isTrue();
        crashAndRestart();
        assertThat(hasResponse(new InspectionMessage.Inspect(4, true, keys, List.of())))
                .isTrue();
    }

    @Test
    @ExpectedFailure(message = "the discarded queries")
    void attemptWhoseShardCrashesBeforeItRespondsIsDiscarded() {
        var response = submit("k", "query-relay");
        long requestId = takeMessage(CallMessage.Invoke.class).request().id();
        advance(1_000);
        crashAndRestart();
        fenceAndCommit();
        advance(1_000);

        assertThat(response.isDone()).isFalse();
        assertThat(listRecordedIds()).containsExactly(requestId);
        assertThat(group.getRecords(StreamRecord.QueryDiscarded.class))
                .as("the discarded queries")
                .extracting(StreamRecord.QueryDiscarded::requestId)
                .contains(requestId);
    }

    private boolean hasResponse(InspectionMessage.Inspect query) {
        receive(NodeIds.ofLogNode(0, 0), query);
        advance(6_000);
        return group.inspectionIds.contains(query.inspectionId());
    }

    private List<Long> listRecordedIds() {
        return group.getRecords(StreamRecord.QueryBatch.class).stream()
                .flatMap(batch -> QueryReads.decode(batch.compressedReads()).stream())
                .map(QueryRead::requestId)
                .toList();
    }
}
