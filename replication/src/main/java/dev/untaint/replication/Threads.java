package dev.untaint.replication;

/** Waits that an interrupt must not cut short, because files are deleted or reopened after them. */
final class Threads {
    private Threads() {}

    static void joinThread(Thread thread) {
        boolean wasInterrupted = false;
        while (thread.isAlive()) {
            try {
                thread.join();
            } catch (InterruptedException e) {
                wasInterrupted = true;
            }
        }
        if (wasInterrupted) {
            Thread.currentThread().interrupt();
        }
    }
}
