package dev.untaint.core.resubmission;

import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.record.Rerun.PriorEffect;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The effects of an undone request, of its descendants, and of all their earlier runs. Each effect counts once. One
 * that an earlier run withheld for a person counts as attempted, because the person may have executed it.
 */
final class TreeEffects {
    private record Link(long senderId, EffectFootprint.Sent sent) {}

    private record Emitted(long requestId, PriorEffect effect) {}

    private final Map<Long, Link> linksByChild = new LinkedHashMap<>();
    private final Map<Long, Long> sitesByRequest = new HashMap<>();
    private final List<Emitted> emitted = new ArrayList<>();
    private final List<PriorEffect> resolved = new ArrayList<>();
    private final Set<Long> effectIds = new HashSet<>();
    private final Set<Long> partnerIds = new HashSet<>();
    private List<PriorEffect> inheritedEffects = List.of();
    private List<Long> inheritedSites = List.of();
    private long rootSite;

    /** Takes the rerun of the tree's root. That of a descendant describes only requests in the tree. */
    void inheritRerun(Rerun rerun) {
        inheritedEffects = rerun.effects();
        inheritedSites = rerun.emitSites();
        rootSite = rerun.requestSite();
        inheritedEffects.forEach(effect -> effectIds.add(effect.effectId()));
    }

    void addFootprint(long requestId, EffectFootprint footprint) {
        footprint.sent().forEach(sent -> linksByChild.put(sent.childId(), new Link(requestId, sent)));
        footprint.emitted().forEach(effect -> emitted.add(new Emitted(requestId, effect)));
        resolved.addAll(footprint.resolved());
        partnerIds.addAll(footprint.partnerIds());
        Stream.concat(footprint.emitted().stream(), footprint.resolved().stream())
                .forEach(effect -> effectIds.add(effect.effectId()));
    }

    int getEffectCount() {
        return effectIds.size();
    }

    /** Returns the {@link Rerun#requestSite} of a request in the tree. All footprints must have been added. */
    long findRequestSite(long requestId) {
        Link link = linksByChild.get(requestId);
        if (link == null) {
            return rootSite;
        }
        Long site = sitesByRequest.get(requestId);
        if (site == null) {
            site = linksByChild.containsKey(link.sent.replacedId())
                    ? findRequestSite(link.sent.replacedId())
                    : EmitSites.resolveSite(findRequestSite(link.senderId), link.sent.site());
            sitesByRequest.put(requestId, site);
        }
        return site;
    }

    List<Long> listDescendantSites() {
        return Stream.concat(
                        inheritedSites.stream(), linksByChild.keySet().stream().map(this::findRequestSite))
                .distinct()
                .toList();
    }

    /** Omits each cancelled or compensated effect for which a later run has executed or listed another. */
    List<PriorEffect> listEffects() {
        Set<PriorEffect> effects = new LinkedHashSet<>();
        Map<Long, PriorEffect> effectsById = new LinkedHashMap<>();
        Stream.concat(inheritedEffects.stream(), emitted.stream().map(this::resolveSites))
                .forEachOrdered(effect -> {
                    if (effect.effectId() == Ids.NONE) {
                        effects.add(effect);
                    } else {
                        effectsById.merge(effect.effectId(), effect, TreeEffects::mergeEmits);
                    }
                });
        // An effect that was cancelled as an expired request's has a second status, which may be in another group.
        Set<Long> unreversedIds = new HashSet<>();
        for (PriorEffect effect : resolved) {
            if (!effect.status().isReversed()) {
                unreversedIds.add(effect.effectId());
            } else if (unreversedIds.contains(effect.effectId())) {
                continue;
            }
            effectsById.merge(
                    effect.effectId(),
                    effect,
                    (old, next) -> next.withSite(old.site(), old.scope()).withDueMillis(old.dueMillis()));
        }
        effectsById.values().removeIf(effect -> effect.status().isReversed() && partnerIds.contains(effect.effectId()));
        effects.addAll(effectsById.values());
        return List.copyOf(effects);
    }

    private static PriorEffect mergeEmits(PriorEffect old, PriorEffect next) {
        return (old.site() == 0 ? next : old).withDueMillis(Math.max(old.dueMillis(), next.dueMillis()));
    }

    private PriorEffect resolveSites(Emitted entry) {
        long requestSite = findRequestSite(entry.requestId);
        return entry.effect.withSite(
                EmitSites.resolveSite(requestSite, entry.effect.site()),
                EmitSites.resolveSite(requestSite, entry.effect.scope()));
    }
}
