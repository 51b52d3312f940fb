package dev.untaint.oracle.replay;

/** What a call runs, and on which key. */
public record Target(Key key, String handler) {
    public static Target of(String service, String key, String handler) {
        return new Target(new Key(service, key), handler);
    }

    @Override
    public String toString() {
        return key + "/" + handler;
    }
}
