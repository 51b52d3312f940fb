package dev.untaint.shard.call;

import dev.untaint.shard.stream.SessionScope;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a key unchanged for a step that has read it and written, but whose record must wait for confirmations. Owner
 * thread only.
 *
 * <p>Command handlers wait until the step is recorded or aborted. Query handlers run meanwhile: the step's writes are
 * still kept aside, so they precede it in the key's order. The confirmations need no further step of any request, so
 * reservations cannot deadlock. {@link Admission} lets only confirmed command handlers wait here, so no waiter reserves
 * the key in turn.
 */
final class KeyReservation {
    private final SessionScope session;
    private final KeyContention contention;
    private final ActiveStep step;
    private final List<Call> waiters = new ArrayList<>();
    private @Nullable Runnable onUnlocked;

    KeyReservation(SessionScope session, KeyContention contention, ActiveStep step) {
        this.contention = contention;
        this.session = session;
        this.step = step;
    }

    boolean isDelayingCalls(ActiveStep reservingStep) {
        return belongsTo(reservingStep) && !waiters.isEmpty();
    }

    boolean excludesCall(Call call) {
        return !call.queryHandler || onUnlocked != null;
    }

    void addWaiter(Call call) {
        waiters.add(call);
    }

    /** Runs {@code action} once no query handler holds the key's lock, unless the reservation has ended by then. */
    void runWhenUnlocked(Runnable action) {
        if (step.key.locked) {
            onUnlocked = action;
        } else {
            action.run();
        }
    }

    /** {@code endedStep} is the reserving step, or a query handler's step that held the lock. */
    void onStepEnded(ActiveStep endedStep) {
        if (belongsTo(endedStep)) {
            contention.removeReservation(step.key);
            for (Call waiter : waiters.reversed()) {
                contention.addFirstWaiter(step.key, waiter);
            }
            return;
        }
        step.key.locked = false;
        Runnable action = onUnlocked;
        if (action != null) {
            session.execute(() -> {
                if (!step.call.hasEnded()) {
                    action.run();
                }
            });
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private boolean belongsTo(ActiveStep other) {
        return step == other;
    }
}
