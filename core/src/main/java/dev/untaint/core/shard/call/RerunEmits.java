package dev.untaint.core.shard.call;

import dev.untaint.core.history.Terms;
import dev.untaint.core.record.EffectStatus;
import dev.untaint.core.record.Op;
import dev.untaint.core.record.Rerun;
import dev.untaint.core.record.WithheldKind;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a child request that schema version 3 stored with a {@link Rerun} from repeating an effect of the request that
 * it replaces. Thread-safe.
 */
final class RerunEmits {
    private RerunEmits() {}

    /** Returns null if {@code emit} is to be executed: the original had the same effect, and never attempted it. */
    static @Nullable WithheldKind classifyEmit(Rerun rerun, String service, Op.Emit emit) {
        long typeDigest = Terms.ofKey(service, emit.type());
        long payloadDigest = computeDigest(emit.payload());
        boolean typeAttempted = false;
        Set<EffectStatus> equalStatuses = EnumSet.noneOf(EffectStatus.class);
        for (Rerun.PriorEffect prior : rerun.effects()) {
            if (prior.typeDigest() == typeDigest) {
                typeAttempted |= prior.status() != EffectStatus.CANCELLED;
                if (prior.payloadDigest() == payloadDigest) {
                    equalStatuses.add(prior.status());
                }
            }
        }
        boolean cancelled = equalStatuses.remove(EffectStatus.CANCELLED);
        if (cancelled && equalStatuses.isEmpty()) {
            return null;
        } else if (!typeAttempted) {
            return WithheldKind.NEW_EFFECT;
        } else if (equalStatuses.contains(EffectStatus.COMPENSATED)) {
            return WithheldKind.COMPENSATED_EFFECT;
        }
        // Of two equal effects, one cancelled and one attempted, no single call can tell which it repeats.
        return cancelled || equalStatuses.isEmpty() ? WithheldKind.CHANGED_EFFECT : WithheldKind.UNCHANGED_EFFECT;
    }

    /** Returns the digest that {@link Rerun.PriorEffect} holds of {@code payload}. */
    static long computeDigest(byte[] payload) {
        try {
            return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(payload))
                    .getLong();
        } catch (NoSuchAlgorithmException error) {
            throw new IllegalStateException("the JDK lacks SHA-256", error);
        }
    }
}
