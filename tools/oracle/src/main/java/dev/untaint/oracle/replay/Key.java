package dev.untaint.oracle.replay;

/** A key of a service. */
public record Key(String service, String name) {
    @Override
    public String toString() {
        return service + "/" + name;
    }
}
