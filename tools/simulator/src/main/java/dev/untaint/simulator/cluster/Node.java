package dev.untaint.simulator.cluster;

import dev.untaint.simulator.environment.MachineClock;
import dev.untaint.simulator.environment.SimulatedProcess;
import dev.untaint.simulator.environment.SimulatedStore;

/** A machine that runs a process of the cluster. */
public sealed interface Node permits LogNode, ShardNode {
    int getNodeId();

    MachineClock getClock();

    /** Returns the newest process, which may have crashed. */
    SimulatedProcess getProcess();

    /** Starts a new process if the newest one has crashed. */
    void restart(SimulatedStore.Recovery recovery);
}
