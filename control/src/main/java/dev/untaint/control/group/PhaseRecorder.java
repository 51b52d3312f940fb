package dev.untaint.control.group;

import dev.untaint.control.group.RepairTimeline.Step;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import org.jspecify.annotations.Nullable;

/** Builds one {@link RepairTimeline.Phase} from repeated observations of its steps. It runs on the owner thread. */
final class PhaseRecorder {
    private static final class StepState {
        final Step step;
        final @Nullable String shard;
        boolean hasEnded;
        long changeMillis;
        long pendingMillis;
        long work;

        StepState(Step step, @Nullable String shard, long startMillis) {
            this.step = step;
            this.shard = shard;
            changeMillis = startMillis;
        }

        void setEnded(boolean ended, long nowMillis) {
            if (ended != hasEnded) {
                pendingMillis += ended ? nowMillis - changeMillis : 0;
                changeMillis = nowMillis;
                hasEnded = ended;
            }
        }
    }

    final String key;
    private final String name;
    private final long round;
    private final long startMillis;
    private final Long2ObjectMap<StepState> states = new Long2ObjectLinkedOpenHashMap<>();
    private long nowMillis;
    private Object times = "";

    PhaseRecorder(String key, String name, long round, long startMillis) {
        this.key = key;
        this.name = name;
        this.round = round;
        this.startMillis = startMillis;
        nowMillis = startMillis;
    }

    /** Sets the time of the observations that follow. */
    void setTime(long timeMillis) {
        nowMillis = timeMillis;
    }

    void setTimes(Object nextTimes) {
        times = nextTimes;
    }

    /** {@code session} is null for a step of the group. */
    void recordStep(Step step, @Nullable ShardSession session, boolean hasEnded, long work) {
        StepState state = getState(step, session);
        state.setEnded(hasEnded, nowMillis);
        state.work = work;
    }

    /** Records a step of the group that ends with the last change of {@code count}. */
    void recordCount(Step step, long count) {
        StepState state = getState(step, null);
        if (!state.hasEnded || count != state.work) {
            state.hasEnded = true;
            state.changeMillis = nowMillis;
            state.pendingMillis = nowMillis - startMillis;
            state.work = count;
        }
    }

    RepairTimeline.Phase createPhase() {
        return new RepairTimeline.Phase(
                key,
                name,
                round,
                startMillis,
                times.toString(),
                states.values().stream()
                        .map(state -> new RepairTimeline.Progress(
                                state.step,
                                state.shard,
                                state.hasEnded ? Long.valueOf(state.changeMillis) : null,
                                state.pendingMillis + (state.hasEnded ? 0 : nowMillis - state.changeMillis),
                                state.work))
                        .toList());
    }

    private StepState getState(Step step, @Nullable ShardSession session) {
        long stateKey = (long) (session == null ? 0 : session.getId()) << Integer.SIZE | step.ordinal();
        StepState state = states.get(stateKey);
        if (state == null) {
            state = new StepState(step, session == null ? null : session.getName(), startMillis);
            states.put(stateKey, state);
        }
        return state;
    }
}
