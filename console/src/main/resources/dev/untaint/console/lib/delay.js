/** Resolves after the delay, and rejects if the signal is aborted by then. @param {number} millis @param {AbortSignal} signal */
export async function waitMillis(millis, signal) {
  await new Promise((resolve) => setTimeout(resolve, millis));
  signal.throwIfAborted();
}
