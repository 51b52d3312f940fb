package dev.untaint.simulator.fault;

import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.CopyPage;
import dev.untaint.protocol.message.Message;
import dev.untaint.protocol.message.StreamMessage;
import dev.untaint.simulator.environment.Envelope;
import dev.untaint.simulator.environment.SimulatedNetwork;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Watches the network for the first message of each step of a repair. A fence lasts milliseconds, so faults and
 * requests at uniformly random times would hardly ever meet one.
 */
public final class MilestoneDetector implements SimulatedNetwork.Filter {
    private final Set<List<Object>> seenMilestones = new HashSet<>();
    private final Consumer<Envelope> onMilestone;

    public MilestoneDetector(Consumer<Envelope> onMilestone) {
        this.onMilestone = onMilestone;
    }

    @Override
    public Envelope apply(Envelope envelope) {
        List<Object> milestone = identifyMilestone(envelope.message());
        if (milestone != null && seenMilestones.add(milestone)) {
            onMilestone.accept(envelope);
        }
        return envelope;
    }

    private static @Nullable List<Object> identifyMilestone(Message message) {
        return switch (message) {
            case ControlMessage.GroupDirective directive
            when directive.layout().isHandingOver() ->
                List.of("handover", directive.layout().sequence());
            case ControlMessage.GroupDirective directive -> {
                List<Object> milestone = new ArrayList<>();
                milestone.add(directive.commit());
                directive.runs().forEach(run -> milestone.add(Arrays.asList(run.id(), run.phase(), run.attempt())));
                yield directive.commit() == null && directive.runs().isEmpty() ? null : milestone;
            }
            case ControlMessage.GroupReport report
            when report.prepared() != null -> List.of("prepared", report.prepared());
            case ControlMessage.Members members -> List.of("members", members.runId());
            case StreamMessage.ShardStatus status when status.fence() != null -> List.of("fenced", status.fence());
            case StreamMessage.ShardStatus status
            when status.loadedEpoch() > 0 -> List.of("loaded", status.loadedEpoch());
            case StreamMessage.ShardDirective directive
            when directive.epoch() > 0 -> List.of("activating", directive.epoch());
            case ControlMessage.CopyReply reply
            when reply.page() instanceof CopyPage.Records page ->
                List.of("copy", reply.transferId(), page.cursor().phase(), page.handover() != null);
            case StreamMessage.KeysDrained drained -> List.of("drained", drained.sequence());
            case StreamMessage.LayoutUpdate update
            when update.received() -> List.of("layout", update.changes().size());
            case StreamMessage.Lookup lookup -> List.of("lookup", lookup.epoch());
            default -> null;
        };
    }
}
