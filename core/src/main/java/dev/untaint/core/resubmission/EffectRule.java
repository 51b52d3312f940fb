package dev.untaint.core.resubmission;

import dev.untaint.core.history.Terms;
import dev.untaint.core.record.EffectStatus;
import dev.untaint.core.record.Ids;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.record.WithheldKind;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Decides whether a resubmitted request may emit an effect. Thread-safe. */
public final class EffectRule {
    private EffectRule() {}

    static Rerun.PriorEffect describeEffect(String service, String type, byte[] payload, EffectStatus status) {
        return new Rerun.PriorEffect(Terms.ofKey(service, type), computeDigest(payload), status);
    }

    /**
     * Returns null if the effect is to be executed: the original had an emit with this {@link EmitSites site}, and
     * either no effect of its type may have reached the outside world, or this very effect was never attempted.
     */
    public static @Nullable WithheldKind classify(Rerun rerun, String service, long site, String type, byte[] payload) {
        Rerun.PriorEffect next = describeEffect(service, type, payload, EffectStatus.CANCELLED);
        boolean typeAttempted = false;
        Set<EffectStatus> equalStatuses = new TreeSet<>();
        for (Rerun.PriorEffect prior : rerun.effects()) {
            if (prior.typeDigest() == next.typeDigest()) {
                typeAttempted |= prior.status() != EffectStatus.CANCELLED;
                if (prior.payloadDigest() == next.payloadDigest()) {
                    equalStatuses.add(prior.status());
                }
            }
        }
        boolean cancelled = equalStatuses.remove(EffectStatus.CANCELLED);
        if (!typeAttempted || (cancelled && equalStatuses.isEmpty())) {
            // Schema version 3 has neither a sender id nor sites.
            boolean emitted =
                    rerun.senderId() == Ids.NONE ? cancelled : rerun.emitSites().contains(site);
            return emitted ? null : WithheldKind.NEW_EFFECT;
        }
        if (equalStatuses.contains(EffectStatus.COMPENSATED)) {
            return WithheldKind.COMPENSATED_EFFECT;
        }
        // Of two equal effects, one cancelled and one attempted, no single call can tell which it repeats.
        return cancelled || equalStatuses.isEmpty() ? WithheldKind.CHANGED_EFFECT : WithheldKind.UNCHANGED_EFFECT;
    }

    /** Payloads are attacker-controlled, so the digest is cryptographic. */
    private static long computeDigest(byte[] payload) {
        try {
            return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(payload))
                    .getLong();
        } catch (NoSuchAlgorithmException error) {
            throw new IllegalStateException("the JDK lacks SHA-256", error);
        }
    }
}
