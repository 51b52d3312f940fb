package dev.untaint.transport;

/** Input that no file descriptor signals, so the event loop polls it in each turn. Confined to the event loop. */
interface PolledInput {
    /** Handles the input that is ready, and returns the number of its sources. */
    int poll();

    /** Arranges that further input wakes the loop, until the next {@link #poll}. Returns false if input is ready. */
    boolean prepareToBlock();
}
