package dev.untaint.oracle.replay;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** Gives the sends and emits of one execution of a call the ids of the corresponding ones, or else derived ids. */
final class OutputIds {
    private record SendSite(Target target, long delayMillis) {}

    private final Application application;
    private final CallSite call;
    /** By {@link SendSite} or effect type. */
    private final Map<Object, LongArrayList> originalIds = new HashMap<>();

    private final Object2IntOpenHashMap<Object> counts = new Object2IntOpenHashMap<>(0);

    OutputIds(Application application, CallSite call, @Nullable CallTrace original) {
        this.application = application;
        this.call = call;
        for (StepTrace step : original == null ? List.<StepTrace>of() : original.steps) {
            for (Action action : step.actions()) {
                if (action instanceof Action.Send send) {
                    getOriginalIds(new SendSite(send.target(), send.delayMillis()))
                            .add(send.childId());
                } else if (action instanceof Action.Emit emit) {
                    getOriginalIds(emit.type()).add(emit.effectId());
                }
            }
        }
    }

    boolean hasCorrespondingSend(Target target, long delayMillis) {
        SendSite site = new SendSite(target, delayMillis);
        return counts.getInt(site) < getOriginalIds(site).size();
    }

    long takeChildId(Target target, long delayMillis) {
        return takeId(
                new SendSite(target, delayMillis),
                occurrence -> application.deriveChildId(call, target, delayMillis, occurrence));
    }

    long takeEffectId(String type) {
        return takeId(type, occurrence -> application.deriveEffectId(call, type, occurrence));
    }

    private long takeId(Object site, IntToLongFunction deriveId) {
        int occurrence = counts.addTo(site, 1);
        LongArrayList ids = getOriginalIds(site);
        return occurrence < ids.size() ? ids.getLong(occurrence) : deriveId.applyAsLong(occurrence);
    }

    private LongArrayList getOriginalIds(Object site) {
        return originalIds.computeIfAbsent(site, _ -> new LongArrayList());
    }
}
