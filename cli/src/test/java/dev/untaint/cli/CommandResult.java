package dev.untaint.cli;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Arrays;

/** The outcome of one {@code untaint} command, run inside the test's JVM. */
record CommandResult(int exitStatus, String out, String err) {
    static CommandResult runCommand(Object... arguments) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        int exitStatus = Main.createCommandLine()
                .setOut(new PrintWriter(out, true))
                .setErr(new PrintWriter(err, true))
                .execute(Arrays.stream(arguments).map(String::valueOf).toArray(String[]::new));
        return new CommandResult(exitStatus, out.toString(), err.toString());
    }

    /** Returns the standard output, or fails the test if the command failed. */
    String requireSuccess() {
        if (exitStatus != 0) {
            throw new AssertionError("expected exit status 0: " + this);
        }
        return out;
    }

    /** Returns the standard error, or fails the test if the command succeeded or printed a stack trace. */
    String requireFailure() {
        if (exitStatus == 0 || err.contains("\tat dev.untaint.cli")) {
            throw new AssertionError("expected a failure with a plain message: " + this);
        }
        return err;
    }
}
