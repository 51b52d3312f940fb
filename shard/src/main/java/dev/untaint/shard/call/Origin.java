package dev.untaint.shard.call;

import dev.untaint.model.step.CallOutput;

/** Who waits for a call. */
public interface Origin {
    /** Called once, when the output may leave the process. */
    void respond(Call call, CallOutput output);

    /** Called periodically while a call takes long. */
    void keepAlive();

    /** Called in place of {@link #respond} for a call that has not started, and whose key has another owner now. */
    void redirect(Call call, int ownerId);
}
