package dev.untaint.faults;

/** The kinds of system call that a {@link FaultyDisk} can fail, each with the message of its usual error. */
public enum FileOperation {
    OPEN("Too many open files"),
    STAT("Input/output error"),
    LIST("Input/output error"),
    READ("Input/output error"),
    MAP("Cannot allocate memory"),
    WRITE("No space left on device"),
    SYNC("Input/output error"),
    /** Creates a directory or a link, renames, or deletes. */
    CHANGE_DIRECTORY("No space left on device");

    final String errorMessage;

    FileOperation(String errorMessage) {
        this.errorMessage = errorMessage;
    }
}
