package dev.untaint.simulator.workload;

import dev.untaint.model.id.NodeIds;
import dev.untaint.model.record.EffectPairing;
import dev.untaint.model.record.EffectStatus;
import dev.untaint.model.record.HeldChild;
import dev.untaint.model.record.StreamRecord;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.protocol.message.InspectionMessage;
import dev.untaint.simulator.cluster.Cluster;
import dev.untaint.simulator.environment.Envelope;
import java.util.List;
import java.util.function.IntFunction;

/**
 * An operator's request to release one held effect or child request of {@code key}.
 *
 * @param createRequest gets the epoch of the last finished repair
 */
public record Release(String key, IntFunction<InspectionMessage> createRequest) {
    /** Returns one for each effect and child request that {@code record} holds. */
    public static List<Release> listReleases(StreamRecord record) {
        return switch (record) {
            case StreamRecord.EffectsPaired paired ->
                paired.pairings().stream()
                        .filter(pairing -> pairing.status() == EffectStatus.HELD
                                && (pairing.isListed() || pairing.source().isLate()))
                        .map(pairing -> createEffectRelease(pairing, 0))
                        .toList();
            case StreamRecord.EmitHeld(EffectPairing pairing) -> List.of(createEffectRelease(pairing, 0));
            case StreamRecord.SendHeld(HeldChild child) ->
                List.of(new Release(
                        child.key(),
                        epoch -> new InspectionMessage.ReleaseChildren(
                                child.getId(),
                                epoch,
                                List.of(new InspectionMessage.HeldChildId(child.key(), child.getId())))));
            default -> List.of();
        };
    }

    /** Returns one for the corrected payload of each effect that {@code record} lists as changed. */
    public static List<Release> listCorrections(StreamRecord record) {
        List<EffectPairing> pairings =
                record instanceof StreamRecord.EffectsPaired paired ? paired.pairings() : List.of();
        return pairings.stream()
                .filter(pairing -> pairing.status() == EffectStatus.CHANGED)
                .map(pairing -> createEffectRelease(pairing, pairing.source().epoch()))
                .toList();
    }

    /** Returns the release of an unchanged effect whose outcome is unknown. */
    public static Release createResumption(EffectPairing pairing) {
        return createEffectRelease(pairing, 0);
    }

    /** Returns what the sign-off of an effect with an unknown outcome sends. */
    public static Release createOutcome(EffectPairing pairing, boolean isExecuted) {
        return new Release(
                pairing.key(),
                epoch -> new InspectionMessage.RecordOutcomes(
                        pairing.getEffectId(),
                        epoch,
                        pairing.source().epoch(),
                        isExecuted,
                        List.of(new InspectionMessage.HeldEffect(pairing.key(), pairing.getEffectId()))));
    }

    private static Release createEffectRelease(EffectPairing pairing, int changedEpoch) {
        return new Release(
                pairing.key(),
                epoch -> new InspectionMessage.ReleaseEffects(
                        pairing.getEffectId(),
                        epoch,
                        List.of(new InspectionMessage.HeldEffect(pairing.key(), pairing.getEffectId(), changedEpoch))));
    }

    /** Sends the request once, to the key's home machine, so it may have no effect. */
    public void send(Cluster cluster, String service) {
        ShardInfo shard = cluster.getOwner(service, key).getInfo();
        cluster.getNetwork()
                .inject(new Envelope(
                        NodeIds.ofLogNode(shard.group(), 0),
                        shard.id(),
                        createRequest.apply(cluster.getDurableState().getDoneEpoch())));
    }
}
