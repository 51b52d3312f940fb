package dev.untaint.core.resubmission;

import dev.untaint.core.history.Terms;
import dev.untaint.core.record.EffectStatus;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.record.Rerun.PriorEffect;
import dev.untaint.core.record.StepDetails.PairedEmit;
import dev.untaint.core.record.StreamRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Collects the {@link EffectFootprint} of one request from its steps, in offset order. */
final class EffectFootprintBuilder {
    private final List<PriorEffect> resolved;
    private final Map<String, EmitSites> sitesByCall = new HashMap<>();
    private final Set<PriorEffect> emitted = new LinkedHashSet<>();
    private final List<Long> partnerIds = new ArrayList<>();
    private final List<EffectFootprint.Sent> sent = new ArrayList<>();

    EffectFootprintBuilder(List<PriorEffect> resolved) {
        this.resolved = List.copyOf(resolved);
    }

    void addStep(String service, StreamRecord.Step step) {
        EmitSites sites = sitesByCall.computeIfAbsent(
                step.callPath(), path -> new EmitSites(service, step.key(), step.handler(), path));
        Rerun rerun = step.request().rerun();
        var withheld = new ArrayDeque<PairedEmit>();
        for (PairedEmit paired : step.details().pairedEmits()) {
            addPartner(service, paired, sites, rerun == null);
            if (paired.withheld()) {
                withheld.add(paired);
            }
        }
        var outputs = new ArrayDeque<>(step.ops().stream()
                .filter(op -> op instanceof Op.Send || op instanceof Op.Emit)
                .toList());
        for (int index = 0; !outputs.isEmpty() || !withheld.isEmpty(); index++) {
            if (outputs.isEmpty() || (!withheld.isEmpty() && withheld.getFirst().outputIndex() == index)) {
                addWithheld(service, withheld.removeFirst(), sites);
                continue;
            }
            Op output = outputs.removeFirst();
            if (output instanceof Op.Emit emit) {
                long digest = PriorEffect.computeDigest(emit.payload());
                PriorEffect effect = createEffect(service, emit.type(), digest, emit.effectId(), sites)
                        .withDueMillis(emit.getDueMillis());
                // A deferred emit has its site in the step of its handler.
                emitted.add(step.hasHandlerRun() ? effect : effect.withSite(0, 0));
            } else if (output instanceof Op.Send send) {
                sent.add(new EffectFootprint.Sent(
                        send.childId(),
                        sites.createNextSendSite(send.service(), send.key(), send.handler()),
                        rerun != null && rerun.requestId() == send.childId() ? rerun.originalId() : Ids.NONE));
            }
        }
    }

    /** The footprint does not reach the aborted runs of a command, so a new run records what it knew of them. */
    private void addPartner(String service, PairedEmit paired, EmitSites sites, boolean isNewRun) {
        PairedEmit.Pairing pairing = paired.pairing();
        if (pairing == null) {
            return;
        }
        long typeDigest = Terms.ofKey(service, pairing.type());
        if (pairing.partnerId() != Ids.NONE) {
            partnerIds.add(pairing.partnerId());
            if (isNewRun && paired.isListed() && !paired.samePayload()) {
                emitted.add(new PriorEffect(
                        typeDigest,
                        pairing.partnerPayloadDigest(),
                        EffectStatus.UNKNOWN,
                        pairing.partnerId(),
                        0,
                        sites.getScope()));
            }
        }
        if (pairing.hasOtherAttempts()) {
            addUnidentifiedEffect(typeDigest, 0);
        }
    }

    private void addWithheld(String service, PairedEmit paired, EmitSites sites) {
        PairedEmit.Pairing pairing = paired.pairing();
        if (pairing == null) {
            addUnidentifiedEffect(EffectRule.ANY_TYPE, sites.getScope());
        } else {
            emitted.add(createEffect(service, pairing.type(), pairing.payloadDigest(), paired.effectId(), sites));
        }
    }

    private static PriorEffect createEffect(
            String service, String type, long payloadDigest, long effectId, EmitSites sites) {
        return new PriorEffect(
                Terms.ofKey(service, type),
                payloadDigest,
                EffectStatus.UNKNOWN,
                effectId,
                sites.createNextSite(type),
                sites.getScope());
    }

    /** No emit can be paired with this effect, so all changed payloads of its type go on the worklist. */
    private void addUnidentifiedEffect(long typeDigest, long scope) {
        emitted.add(new PriorEffect(typeDigest, 0, EffectStatus.UNKNOWN, Ids.NONE, 0, scope));
    }

    int getEffectCount() {
        return Math.max(resolved.size(), emitted.size());
    }

    EffectFootprint build() {
        return new EffectFootprint(resolved, List.copyOf(emitted), partnerIds, sent);
    }
}
