package dev.untaint.launcher;

import java.nio.file.Path;

/** The entry point of a node's process. */
public final class NodeMain {
    private NodeMain() {}

    /** Takes the path of the cluster file and the name of the node. */
    public static void main(String[] arguments) {
        throw new UnsupportedOperationException("no node implementation for " + Path.of(arguments[0]));
    }
}
