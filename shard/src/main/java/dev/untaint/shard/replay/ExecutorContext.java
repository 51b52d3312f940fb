package dev.untaint.shard.replay;

import dev.untaint.model.step.CallTarget;
import dev.untaint.model.step.HandlerCode;
import dev.untaint.model.step.Limits;
import dev.untaint.model.step.ServiceCode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** See the constructor of {@link ReplayExecutor}. */
record ExecutorContext(
        ServiceCode code, Limits limits, Consumer<CallTarget> checkTarget, LongFunction<String> getVersionAt) {
    /** Returns the versions that have {@code handler}: the present one, and then the earlier ones from the newest. */
    List<HandlerCode> listVersions(String handler) {
        List<HandlerCode> versions = new ArrayList<>(List.of(code));
        versions.addAll(code.listEarlierVersions().reversed());
        versions.removeIf(version -> version.findHandler(handler) == null);
        return versions;
    }
}
