package dev.untaint.shard.call;

import dev.untaint.model.id.Stamp;
import dev.untaint.protocol.message.StreamMessage.ReplayDirective;
import dev.untaint.protocol.message.StreamMessage.ReplayStatus;
import dev.untaint.shard.stream.SessionScope;
import org.jspecify.annotations.Nullable;

/**
 * What the rounds of the replay engine need of a shard's live calls. None of it affects safety: the fence does that. A
 * crash loses the state, and the next directive restores it. Owner thread only.
 *
 * <ul>
 *   <li>A <b>cut</b> gives every further step a later timestamp, so that a round knows all steps up to it.
 *   <li>A <b>drain</b> holds new commands and child requests, so that the fence finds few running ones to abort.
 *   <li>A <b>throttle</b> limits the requests that arrive faster than they are replayed.
 * </ul>
 */
public final class ReplayGate {
    private static final long POLL_MILLIS = 1;

    public final CommandThrottles throttles = new CommandThrottles();
    private final CallComponents parts;
    private final SessionScope session;
    private ReplayDirective directive = ReplayDirective.NONE;
    private long cutTimestamp;
    private long cutPosition;
    private @Nullable Stamp drainedAttempt;
    private boolean polling;

    ReplayGate(CallComponents parts) {
        this.parts = parts;
        session = parts.session;
    }

    public void onDirective(ReplayDirective next) {
        if (next.cutTimestamp() > cutTimestamp) {
            session.clock.observeTimestamp(next.cutTimestamp());
            cutTimestamp = next.cutTimestamp();
            cutPosition = session.stream.getLastPosition();
            session.stream.flush();
        }
        if (!next.throttles().equals(directive.throttles())) {
            throttles.setThrottles(next.throttles());
        }
        if ((directive.drain() != null && next.drain() == null)
                || !next.throttles().equals(directive.throttles())) {
            session.execute(parts.admission::retryParkedCalls);
        }
        directive = next;
        if (!polling) {
            pollDrain();
        }
    }

    public ReplayStatus createStatus() {
        return new ReplayStatus(
                cutTimestamp,
                cutPosition,
                session.clock.getTimestamp(),
                drainedAttempt,
                directive.drain() != null || !directive.throttles().isEmpty());
    }

    /** Returns whether the next step of {@code call} would start a request during a drain. */
    boolean holdsCall(Call call) {
        return directive.drain() != null && startsRequest(call);
    }

    /** Returns whether the next step of {@code call} would start a command or a child request. */
    static boolean startsRequest(Call call) {
        return isCommandRoot(call) && call.stepCount == 0 && (call.attempt == null || call.attempt.entry == null);
    }

    private static boolean isCommandRoot(Call call) {
        return call.isRoot() && !call.query;
    }

    private void pollDrain() {
        polling = false;
        Stamp attempt = directive.drain();
        if (attempt == null || attempt.equals(drainedAttempt)) {
            return;
        }
        for (Call call : parts.runner.getCalls()) {
            if (isCommandRoot(call) && (call.step != null || (call.stepCount > 0 && !call.executionEnded))) {
                polling = true;
                session.schedule(POLL_MILLIS, this::pollDrain);
                return;
            }
        }
        drainedAttempt = attempt;
        parts.repair.scheduleStatus();
    }
}
