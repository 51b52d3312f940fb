package dev.untaint.simulator.workload;

/** A key of a service. */
public record ServiceKey(String service, String key) {
    @Override
    public String toString() {
        return service + "/" + key;
    }
}
