package dev.untaint.shard.replay;

import dev.untaint.model.step.CallTarget;
import dev.untaint.model.step.DeploymentHistory;
import dev.untaint.model.step.HandlerCode;
import dev.untaint.model.step.Limits;
import dev.untaint.model.step.ServiceCode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** What one task runs with. See the constructor of {@link ReplayExecutor}. */
record ExecutorContext(
        ServiceCode code, Limits limits, Consumer<CallTarget> checkTarget, DeploymentHistory deployments) {
    /** Returns the earlier versions in the order of their registration, and then the present one. */
    List<HandlerCode> listRegisteredVersions() {
        List<HandlerCode> versions = new ArrayList<>(code.listEarlierVersions());
        versions.add(code);
        return versions;
    }

    /** Returns the versions that have {@code handler}: the present one, and then the earlier ones from the newest. */
    List<HandlerCode> listVersions(String handler) {
        List<HandlerCode> versions = new ArrayList<>(listRegisteredVersions().reversed());
        versions.removeIf(version -> version.findHandler(handler) == null);
        return versions;
    }
}
