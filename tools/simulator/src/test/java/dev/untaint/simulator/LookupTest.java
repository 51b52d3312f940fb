package dev.untaint.simulator;

import static dev.untaint.simulator.Scenario.A;
import static dev.untaint.simulator.Scenario.FORGER;
import static dev.untaint.simulator.Scenario.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.id.Ids;
import dev.untaint.model.record.RequestInfo;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.record.TraceId;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.simulator.environment.Envelope;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A shard in epoch 1 asks its group whether a request of epoch 0 is undone. */
class LookupTest {
    private final Scenario scenario = new Scenario();

    /** The shard would take a result without the request as permission to continue it. */
    @Test
    void groupRespondsOnlyOnceItHasTheShardsEpoch() {
        scenario.runCommand(FORGER, A, set(1));
        RequestInfo forged = scenario.listDurableRecords(A, StreamRecord.Step.class)
                .getFirst()
                .request();
        var results = scenario.holdMessages(envelope -> envelope.message() instanceof StreamMessage.LookupResult);

        sendLookup(1, forged);
        scenario.runFor(1_000);
        scenario.startRepair();
        scenario.waitForDone();
        sendLookup(2, forged);

        var firstResult = (StreamMessage.LookupResult) results.waitForMessage().message();
        assertThat(firstResult.lookupId()).isEqualTo(2);
        assertThat(firstResult.undoneRequestIds()).containsExactly(forged.id());
    }

    /** A request without a durable step is in no closure. */
    @Test
    void markedRequestIsUndoneEvenIfTheHistoryLacksIt() {
        scenario.runCommand(FORGER, A, set(1));
        long forgedId = scenario.listDurableRecords(A, StreamRecord.Step.class)
                .getFirst()
                .request()
                .id();
        var unrecorded = new RequestInfo(forgedId + 1, Ids.NONE, FORGER, TraceId.NONE);
        scenario.startRepair();
        scenario.waitForDone();
        var results = scenario.holdMessages(envelope -> envelope.message() instanceof StreamMessage.LookupResult);

        sendLookup(1, unrecorded);

        var result = (StreamMessage.LookupResult) results.waitForMessage().message();
        assertThat(result.undoneRequestIds()).containsExactly(unrecorded.id());
    }

    private void sendLookup(long lookupId, RequestInfo request) {
        var appends = scenario.holdMessages(envelope -> envelope.message() instanceof StreamMessage.Append
                && envelope.sender() == scenario.getShard(A).getInfo().id());
        Envelope append = appends.waitForMessage();
        appends.release();
        scenario.getCluster()
                .getNetwork()
                .inject(append.withMessage(
                        new StreamMessage.Lookup(lookupId, 1, List.of(new StreamMessage.LookupItem(request, 0)))));
    }
}
